// Package local runs a cluster of node processes on this machine.
package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/machine"
)

// Options says what to start.
type Options struct {
	Binary string // the shardline program; by default, the running one
	Nodes  int
	Voters int // how many of the last nodes are small voters, if they are new
	Dir    string
	Port   int           // node i serves HTTP on Port+i; zero picks free ports
	Slice  time.Duration // zero is the default, or what Dir already has
	Groups int           // likewise

	PlaceBy string // the label by which devices are placed; empty leaves that as it is

	Memory int64    // bytes for each node; zero divides the machine
	Args   []string // more flags for every node
	Token  string   // the admin token that Args or the environment give the nodes; without it they take none from the environment
	// Outlive lets the nodes run on if this process is killed. The next Start in Dir replaces them.
	Outlive bool
}

// Node is one process, as cluster.json lists it.
type Node struct {
	HTTP string   `json:"http"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
}

// URL is the base of the node's HTTP API.
func (n Node) URL() string { return "http://" + n.HTTP }

// Cluster is a set of node processes. It restarts none by itself.
type Cluster struct {
	// Uncopied lists the problems of a cluster that has just grown, and could not make all its copies.
	Uncopied []string
	// First is the first node that was not removed.
	First int

	opts Options
	lock io.Closer

	mu    sync.Mutex
	nodes []Node
	procs []*Child
}

// shape is what a directory remembers of its cluster. Once it is saved, no cluster is created there again.
type shape struct {
	Nodes  int           `json:"nodes"`
	Slice  time.Duration `json:"slice_ns"`
	Groups int           `json:"groups"`
	// Copying says that the cluster has grown, and that no start has yet waited for the new copies.
	Copying bool `json:"copying,omitempty"`
}

const (
	listFile  = "cluster.json"
	shapeFile = "shape.json"
	maxSeeds  = 5
)

// Start creates or reopens the cluster in opts.Dir, and returns once it takes writes. ctx limits only the start.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	if err := opts.complete(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(opts.Dir, 0o750); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(opts.Dir, machine.LockFile))
	if err != nil {
		return nil, fmt.Errorf("another cluster is running in %s: %w", opts.Dir, err)
	}
	c := &Cluster{opts: opts, lock: lock, procs: make([]*Child, opts.Nodes)}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (o *Options) complete() (err error) {
	if o.Nodes < 1 {
		return errors.New("a cluster needs at least one node")
	}
	if o.Voters != 0 && (o.Voters < 0 || o.Nodes-o.Voters < cluster.Copies) {
		return fmt.Errorf("--voters %d must leave at least %d of the %d nodes to hold points", o.Voters, cluster.Copies, o.Nodes)
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	o.Binary, err = filepath.Abs(o.Binary)
	if err != nil {
		return err
	}
	o.Dir, err = filepath.Abs(o.Dir)
	if err != nil {
		return err
	}
	if o.Memory == 0 {
		o.Memory = machine.MemoryShare(o.Nodes)
	}
	if o.Port == 0 {
		o.Port, err = child.FreePorts(2 * o.Nodes)
	}
	if o.Port < 0 || o.Port+2*o.Nodes > 1<<16 {
		return fmt.Errorf("%d nodes need the ports %d to %d, and the last port is 65535", o.Nodes, o.Port, o.Port+2*o.Nodes-1)
	}
	return err
}

func (c *Cluster) start(ctx context.Context) error {
	old, err := c.readShape()
	if err != nil {
		return err
	}
	for i := range c.opts.Nodes {
		c.nodes = append(c.nodes, c.describe(i))
	}
	c.stopAll()
	// Whoever has them would answer in place of this cluster's nodes.
	if err := child.CheckFree(c.opts.Port, 2*c.opts.Nodes); err != nil {
		return fmt.Errorf("--port: %w", err)
	}
	if err := os.Remove(filepath.Join(c.opts.Dir, listFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A new node may be a member from its first moment.
	copying := old != nil && (old.Copying || old.Nodes < min(c.opts.Nodes, cluster.Copies))
	if old != nil && old.Nodes < c.opts.Nodes {
		if err := c.save(shapeFile, shape{Nodes: c.opts.Nodes, Slice: old.Slice, Groups: old.Groups, Copying: copying}); err != nil {
			return err
		}
	}
	for i := range c.nodes {
		if err := c.StartNode(i); err != nil {
			return err
		}
	}
	now, err := c.form(ctx, old == nil)
	if err != nil {
		return err
	}
	if copying {
		if c.Uncopied, err = c.awaitCopies(ctx); err != nil {
			return err
		}
	}
	if err := c.save(shapeFile, now); err != nil {
		return err
	}
	return c.save(listFile, map[string]any{"nodes": c.nodes})
}

// readShape returns nil for a new directory, and an error if the options contradict an old one.
func (c *Cluster) readShape() (*shape, error) {
	data, err := os.ReadFile(filepath.Join(c.opts.Dir, shapeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var s shape
	if err := json.Unmarshal(data, &s); err != nil {
		return nil, fmt.Errorf("read %s: %w", shapeFile, err)
	}
	switch o := c.opts; {
	case o.Nodes < s.Nodes:
		return nil, fmt.Errorf("%s holds a cluster of %d nodes, which cannot run on %d", o.Dir, s.Nodes, o.Nodes)
	case o.Slice != 0 && o.Slice != s.Slice:
		return nil, fmt.Errorf("%s holds a cluster with --slice %s, which cannot change", o.Dir, s.Slice)
	case o.Groups != 0 && o.Groups != s.Groups:
		return nil, fmt.Errorf("%s holds a cluster with --groups %d, which cannot change", o.Dir, s.Groups)
	}
	return &s, nil
}

func (c *Cluster) save(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, filepath.Join(c.opts.Dir, name), append(data, '\n'))
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func (c *Cluster) describe(i int) Node {
	o := c.opts
	name := "node-" + strconv.Itoa(i)
	var seeds []string
	for s := range min(o.Nodes, maxSeeds) {
		seeds = append(seeds, loopback(o.Port+o.Nodes+s))
	}
	// A few nodes may each use the whole machine. Hundreds would pay for idle threads.
	cores := min(runtime.GOMAXPROCS(0), max(2, 8*runtime.GOMAXPROCS(0)/o.Nodes))
	n := Node{HTTP: loopback(o.Port + i), Dir: filepath.Join(o.Dir, name)}
	n.Argv = append([]string{
		o.Binary, "node", "--dir", n.Dir, "--name", name, "--failure-domain", name,
		"--http", n.HTTP, "--listen", loopback(o.Port + o.Nodes + i), "--seed", strings.Join(seeds, ","),
		"--memory", strconv.FormatInt(o.Memory, 10), "--cores", strconv.Itoa(cores),
	}, o.Args...)
	if i >= o.Nodes-o.Voters {
		n.Argv = append(n.Argv, "--voter-only")
	}
	return n
}

// Nodes lists the nodes, each with the ID of its latest process.
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// URLs lists the base of each node's HTTP API.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, n := range c.Nodes() {
		urls = append(urls, n.URL())
	}
	return urls
}

// Stop ends the nodes, also those that were started again from their argv, and waits for them.
func (c *Cluster) Stop() {
	c.stopAll()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lock != nil {
		_ = c.lock.Close() // the lock goes with the descriptor
		c.lock = nil
	}
}

func (c *Cluster) stopAll() {
	var wg sync.WaitGroup
	for i := range c.Nodes() {
		wg.Go(func() { c.StopNode(i) })
	}
	wg.Wait()
}
