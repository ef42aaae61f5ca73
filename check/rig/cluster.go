// Package rig runs a cluster on this machine through the shardline command alone, and harms it.
package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/load"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

// recovery is how long a node may take to be ready after its fault has ended.
const recovery = 90 * time.Second

// Options says what to run.
type Options struct {
	Binary   string        `required:"" type:"existingfile" help:"The shardline program."`
	Dir      string        `required:"" type:"path" help:"A new directory for the nodes, their logs and the record."`
	Nodes    int           `default:"5" help:"Number of nodes."`
	Voters   int           `help:"So many of the nodes are small voters, which hold no points."`
	Port     int           `help:"The first of 3 ports a node, counting those that join or move (default: free ones)."`
	Slice    time.Duration `default:"1m" help:"The cluster's slice length."`
	TLS      bool          `help:"Use a cluster secret, tokens and HTTPS."`
	Memory   int64         `default:"512" help:"Each node's --memory, in MiB."`
	Tmpfs    bool          `help:"Give each node an ext4 disk in memory, which can fill up, fail and lose power. Only for root on Linux."`
	Long     bool          `help:"Add series that are long enough for tiers, with deletes, expiry and restores. They need a --slice of 24h or more."`
	Cold     bool          `help:"Give the nodes next to no cache for their slice files."`
	Wide     bool          `help:"Make writes cover dozens of devices. From 32 nodes on, those go by way of hubs."`
	Offload  bool          `help:"Offload all past windows to a MinIO server, which the check starts, behind a proxy that can fail."`
	CoreEach bool          `help:"In overloads, give each node a core of its own, in place of two for all."`
	// DeadAfter, if set, has a dead node's slices rebuilt that soon. By default they wait for longer than a fault may last.
	DeadAfter time.Duration `kong:"-"`
	// Direct leaves out the relay that cuts need. It runs in this process, where a flood would delay heartbeats.
	Direct bool   `kong:"-"`
	From   string `type:"existingfile" xor:"start" help:"An earlier release, which the nodes run until the fault upgrade."`
	// Previous can run in one cluster with Binary, as From need not.
	Previous string `type:"existingfile" xor:"start" help:"A release with an older cluster version, which the nodes run until the fault rolling-upgrade."`
}

// Cluster is a set of node processes, whose traffic passes through a network that can be cut.
type Cluster struct {
	Client *load.Client

	opts     Options
	binary   string
	settings sync.Mutex // held to change env once the load runs, and by the load to read it
	env      []string
	network  network
	nodes    []*node // by number, removed ones included
	members  []int
	spent    int         // triples of ports, for nodes that have moved
	plant    *load.Plant // made by the first overload

	store     *s3test.Proxy // nil unless the cluster offloads
	stopStore func()
}

type node struct {
	name, url string
	disk, dir string // dir lies in disk
	port      int
	argv      []string
	process   *local.Child // the latest, which may have ended

}

// Start creates a cluster. Even if it fails, the caller must call Stop.
func (c *Cluster) Start(ctx context.Context, opts Options, record *history.Recorder) error {
	c.opts, c.Client, c.network.running = opts, &load.Client{Record: record, Wide: opts.Wide}, map[int]attachment{}
	c.Client.Earlier.Store(opts.From != "")
	c.Client.Grid.Store(opts.From == "" && opts.Previous == "")
	c.Client.Upgraded = opts.From != "" || opts.Previous != ""
	c.binary = cmp.Or(opts.From, opts.Previous, opts.Binary)
	c.env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SHARDLINE_") })
	if opts.CoreEach && !opts.CoreEachFits() {
		return errors.New("--core-each needs a core for each node, and two more")
	}
	if opts.Long {
		c.Client.Command, c.Client.Backups = c.loadCommand, "file://"+filepath.Join(opts.Dir, "backups")
	}
	if opts.TLS {
		if err := c.secure(ctx); err != nil {
			return err
		}
	}
	if opts.Offload {
		if err := c.startStore(ctx); err != nil {
			return err
		}
	}
	var seeds []string
	var ports []int
	for i := range opts.Nodes {
		port, err := c.ports(i)
		if err != nil {
			return err
		}
		ports, seeds = append(ports, port), append(seeds, c.advertised(port))
	}
	c.env = append(c.env, "SHARDLINE_SEED="+strings.Join(seeds, ","))
	for _, port := range ports {
		if err := c.add(port); err != nil {
			return err
		}
	}
	if err := c.create(ctx); err != nil {
		return err
	}
	err := c.await(ctx, c.members...)
	if err == nil && c.Client.Grid.Load() {
		err = c.nameDeviceLabels(ctx, 0)
	}
	if err != nil || !opts.Offload {
		return err
	}
	return c.offload(ctx, 0)
}

// nameDeviceLabels says that the load's boards and sheets are separate devices, although they share values of `device`.
func (c *Cluster) nameDeviceLabels(ctx context.Context, through int) error {
	return c.operate(ctx, through, "admin", "device-labels", "--add", "board", "--add", "sheet")
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func (c *Cluster) advertised(port int) string {
	if c.opts.Direct {
		return loopback(port + 1)
	}
	return loopback(port + 2)
}

// ports returns the first of a node's three ports: HTTP, its own for nodes, and the one that others dial.
func (c *Cluster) ports(i int) (int, error) {
	if c.opts.Port == 0 {
		return child.FreePorts(3)
	}
	return c.portsOf(i), nil
}

// portsOf is ports where the first is given. No process has the ports from those of the next node on.
func (c *Cluster) portsOf(i int) int { return c.opts.Port + 3*(i+c.spent) }

func (c *Cluster) secure(ctx context.Context) (err error) {
	if err := c.command(ctx, "secure", "--out", c.keys(), "--host", "127.0.0.1"); err != nil {
		return err
	}
	c.Client.TLS, err = load.Trust(filepath.Join(c.keys(), "cert.pem"))
	return errors.Join(err, c.readKeys())
}

func (c *Cluster) create(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	for c.Client.Readiness(ctx, 0) == 0 && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	return c.operate(ctx, 0, "create", "--nodes", strconv.Itoa(c.opts.Nodes), "--slice", c.opts.Slice.String())
}

// operate runs an operator's command against a node.
func (c *Cluster) operate(ctx context.Context, through int, args ...string) error {
	return c.command(ctx, append(args, "--url", c.nodes[through].url)...)
}

func (c *Cluster) shardline(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	cmd.Env = c.env
	return cmd
}

func (c *Cluster) command(ctx context.Context, args ...string) error {
	return run(c.shardline(ctx, args...))
}

// loadCommand is command for the load, which runs beside the faults.
func (c *Cluster) loadCommand(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, c.opts.Binary, args...)
	c.settings.Lock()
	cmd.Env = c.env
	c.settings.Unlock()
	return run(cmd)
}

func run(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", cmd, err, out)
	}
	return nil
}

// add starts the next node.
func (c *Cluster) add(port int) error {
	i := len(c.nodes)
	n := &node{name: "node-" + strconv.Itoa(i), url: "http://" + loopback(port), port: port}
	if c.opts.TLS {
		n.url = "https://" + loopback(port)
	}
	n.disk = filepath.Join(c.opts.Dir, n.name)
	n.dir = filepath.Join(n.disk, "data")
	n.argv = []string{
		"node", "--dir", n.dir, "--name", n.name, "--failure-domain", n.name, "--memory", fmt.Sprintf("%dMiB", c.opts.Memory), "--cores", c.opts.nodeCores(),
		"--http", loopback(port), "--listen", loopback(port + 1), "--advertise", c.advertised(port),
	}
	if i < c.opts.Nodes && i >= c.opts.Nodes-c.opts.Voters {
		n.argv = append(n.argv, "--voter-only")
	}
	if c.opts.DeadAfter > 0 {
		n.argv = append(n.argv, "--dead-after", c.opts.DeadAfter.String())
	}
	if c.opts.Cold {
		n.argv = append(n.argv, "--cache", "64KiB")
	}
	if c.opts.Offload {
		n.argv = append(n.argv, "--offload-cache", "256KiB")
	}
	if err := os.MkdirAll(n.disk, 0o700); err != nil {
		return err
	}
	if c.opts.Tmpfs {
		if err := n.makeDisk(); err != nil {
			return errors.Join(err, n.removeDisk())
		}
	}
	c.nodes, c.members = append(c.nodes, n), append(c.members, i)
	c.Client.Add(n.url)
	return c.start(i)
}

func (c *Cluster) start(nodes ...int) error {
	for _, i := range nodes {
		if err := c.launch(i, c.nodes[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) launch(number int, n *node) (err error) {
	cmd := exec.Command(c.binary, n.argv...)
	cmd.Env, cmd.SysProcAttr = c.env, cmp.Or(child.DieWithParent(), new(syscall.SysProcAttr))
	cmd.SysProcAttr.Setpgid = true
	n.process, err = local.StartChild(cmd, n.disk+".log")
	if err != nil {
		return err
	}
	return c.network.attach(number, n.process.Pid, loopback(n.port+2), loopback(n.port+1))
}

func (c *Cluster) signal(signal syscall.Signal, nodes ...int) {
	for _, i := range nodes {
		if p := c.nodes[i].process; p.Running() {
			_ = p.Signal(signal) // await reports a node that has ended
		}
	}
}

// end signals nodes, all at once, and waits until they have ended.
func (c *Cluster) end(signal syscall.Signal, nodes ...int) {
	c.signal(signal, nodes...)
	for _, i := range nodes {
		if n := c.nodes[i]; n.process != nil {
			<-n.process.Ended()
			c.network.detach(i)
		}
	}
}

func (c *Cluster) kill(nodes ...int) { c.end(syscall.SIGKILL, nodes...) }

// await returns once the nodes are ready.
func (c *Cluster) await(ctx context.Context, nodes ...int) error {
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	for _, i := range nodes {
		for n := c.nodes[i]; c.Client.Readiness(ctx, i) != http.StatusOK; {
			select {
			case <-n.process.Ended():
				return fmt.Errorf("%s ended by itself; see %s.log", n.name, n.disk)
			case <-ctx.Done():
				return fmt.Errorf("%s is not ready (%s); see %s.log: %w", n.name, c.Client.WhyNotReady(context.WithoutCancel(ctx), i), n.disk, ctx.Err())
			case <-time.After(50 * time.Millisecond):
			}
		}
	}
	return nil
}

// Stop ends the nodes.
func (c *Cluster) Stop() error {
	var err error
	for i, n := range c.nodes {
		c.kill(i)
		if c.opts.Tmpfs {
			err = errors.Join(err, n.removeDisk())
		}
	}
	c.network.cut.Store(nil)
	if c.stopStore != nil {
		c.stopStore()
	}
	return err
}
