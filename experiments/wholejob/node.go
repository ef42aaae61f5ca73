//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/tools/bench"
)

// address returns a node's port for clients (0) or for other nodes (1).
func (m *Machine) address(node, which int) string {
	return net.JoinHostPort(m.Machines[node], strconv.Itoa(m.Port+2*node+which))
}

func (m *Machine) token() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(m.Secret))) }

func (m *Machine) operator(node int) *admin.Client {
	return &admin.Client{URL: "http://" + m.address(node, 0), Token: m.token(), HTTP: &http.Client{Timeout: time.Minute}}
}

func (m *Machine) nodeDir(stage string) string {
	return filepath.Join(m.Dir, stage, fmt.Sprint("node-", m.Index))
}

// command returns one that runs on this machine's cores, and ends with this program.
func (m *Machine) command(ctx context.Context, argv ...string) *exec.Cmd {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(m.cores), "[]"), " ", ",")
	argv = append([]string{"taskset", "--cpu-list", list}, argv...)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "SHARDLINE_SECRET="+m.Secret, "SHARDLINE_ADMIN_TOKEN="+m.token(),
		"SHARDLINE_WRITE_TOKEN="+m.token()[:32], "SHARDLINE_PLAIN_HTTP=true")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// node is this machine's process of the cluster.
type node struct {
	*Machine
	dir   string
	log   *os.File
	fail  context.CancelCauseFunc
	pid   atomic.Int64
	ended chan struct{}
	meant atomic.Bool // to end
}

// withNode runs this machine's node during do, whose context ends if the node does so by itself.
func (m *Machine) withNode(ctx context.Context, stage string, do func(context.Context, *node) error) error {
	log, err := os.Create(filepath.Join(m.Out, fmt.Sprintf("%s-%d.log", stage, m.Index)))
	if err != nil {
		return err
	}
	defer log.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	n := &node{Machine: m, dir: m.nodeDir(stage), log: log, fail: fail}
	if err := n.start(ctx); err != nil {
		return err
	}
	defer n.stop(syscall.SIGTERM)
	return do(ctx, n)
}

// start gives the node memory and cache in proportion to its cores. It logs every chart.
func (n *node) start(ctx context.Context) error {
	name := fmt.Sprint("node-", n.Index)
	domain := name
	if zones := n.target().zones; zones > 0 {
		domain = fmt.Sprint("zone-", n.Index%zones)
	}
	cmd := n.command(context.WithoutCancel(ctx), append([]string{
		n.Binary, "node", "--dir", n.dir, "--name", name, "--failure-domain", domain, "--http", n.address(n.Index, 0), "--listen", n.address(n.Index, 1),
		"--seed", n.address(0, 1) + "," + n.address(1, 1), "--slow-query=1ms", "--log-format=json",
		fmt.Sprint("--cores=", n.Cores), fmt.Sprintf("--memory=%dGiB", 2*n.Cores), fmt.Sprintf("--cache=%dMiB", 64*n.Cores),
	}, n.NodeFlag...)...)
	cmd.Stdout, cmd.Stderr = n.log, n.log
	if err := cmd.Start(); err != nil {
		return err
	}
	n.pid.Store(int64(cmd.Process.Pid))
	n.meant.Store(false)
	n.ended = make(chan struct{})
	go func() {
		defer close(n.ended)
		err := cmd.Wait()
		n.pid.Store(0)
		if !n.meant.Load() {
			n.fail(errors.Join(fmt.Errorf("%s has ended; see %s", name, n.log.Name()), err))
		}
	}()
	return nil
}

func (n *node) processID() int { return int(n.pid.Load()) }

func (n *node) signal(signal syscall.Signal) {
	if pid := n.processID(); pid != 0 {
		_ = syscall.Kill(pid, signal) // start reports a node that has ended
	}
}

func (n *node) stop(signal syscall.Signal) {
	n.meant.Store(true)
	n.signal(signal)
	<-n.ended
}

// suffer takes the node down and brings it back, when the script says so.
func (n *node) suffer(ctx context.Context, script *bench.Script) error {
	for i, p := range script.Periods {
		from, to := script.Downtime(i)
		if !slices.Contains(p.Down, n.Index) || !sleepUntil(ctx, from) {
			continue
		}
		if p.Killed {
			n.stop(syscall.SIGKILL)
		} else {
			n.signal(syscall.SIGSTOP)
		}
		switch {
		case !sleepUntil(ctx, to):
		case !p.Killed:
			n.signal(syscall.SIGCONT)
		default:
			if err := n.start(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// profile saves two CPU profiles for each period: of its burst, and of its second half. A node that is down has none.
func (n *node) profile(ctx context.Context, script *bench.Script) {
	take := func(name string, from time.Time, length time.Duration) {
		if time.Since(from) > time.Second || !sleepUntil(ctx, from) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, length+2*time.Second)
		defer cancel()
		body, err := n.get(ctx, fmt.Sprintf("/api/v1/admin/debug/pprof/profile?seconds=%.0f", length.Seconds()))
		if err != nil {
			return
		}
		defer body.Close()
		if profile, err := io.ReadAll(body); err == nil {
			_ = os.WriteFile(filepath.Join(n.Out, fmt.Sprintf("%s-%d.prof", name, n.Index)), profile, 0o600) // the record's write reports a bad disk
		}
	}
	for i, p := range script.Periods[1:] {
		name, begins := fmt.Sprintf("%d-%s", i+1, kindOf(p)), script.Begins(i+1)
		take(name+"-burst", begins, burstLasts)
		take(name+"-calm", begins.Add(p.Length/2), p.Length/2-time.Second)
	}
}

// keepCold drops the history from the page cache every few seconds, as a real fleet's other files would push it out.
func (n *node) keepCold(ctx context.Context) {
	for sleepUntil(ctx, time.Now().Add(2*time.Second)) {
		_ = filepath.WalkDir(n.nodeDir(loadStage), func(path string, _ fs.DirEntry, _ error) error { // it never fails
			if !neverChanges(path) {
				return nil
			}
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // the report has what was really read
				_ = file.Close()
			}
			return nil
		})
	}
}

func neverChanges(path string) bool {
	return filepath.Ext(path) == ".slice" || filepath.Ext(path) == ".side"
}

// copyNode copies a stopped node's directory. Files that never change are only linked.
func copyNode(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		twin := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(twin, 0o700)
		case neverChanges(path):
			return os.Link(path, twin)
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(twin, content, 0o600)
	})
}
