package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/node/machine"
)

// stopGrace is how long a node has to finish its requests before it is killed.
const stopGrace = 10 * time.Second

func (c *Cluster) node(i int) (Node, *Child) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i], c.procs[i]
}

// LogFile is where the node's log goes.
func (n Node) LogFile() string { return n.Dir + ".log" }

// StartNode runs the argv of a stopped node. WaitReady tells when it has caught up.
func (c *Cluster) StartNode(i int) error {
	n, _ := c.node(i)
	cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
	// The environment may describe a real machine's node. These nodes speak plain HTTP on loopback.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		name, ours := strings.CutPrefix(name, "SHARDLINE_")
		return ours && (strings.HasPrefix(name, "TLS_") || name == "ADVERTISE" || c.opts.Token == "" && strings.Contains(name, "TOKEN"))
	})
	cmd.SysProcAttr = child.DieWithParent()
	if c.opts.Outlive { // when its shell exits, a group with a paused member may be hung up as a whole
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	}
	p, err := StartChild(cmd, n.LogFile())
	if err != nil {
		return fmt.Errorf("start node %d: %w", i, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[i].PID, c.procs[i] = p.Pid, p
	return nil
}

// Signal sends a signal to a node, such as SIGSTOP to pause it.
func (c *Cluster) Signal(i int, sig os.Signal) error {
	_, p := c.node(i)
	return p.Signal(sig)
}

// KillNode ends a node as a crash would, and waits for it.
func (c *Cluster) KillNode(i int) {
	if _, p := c.node(i); p.Running() {
		_ = p.Kill() // fails only if it has just ended
		<-p.Ended()
	}
}

// StopNode asks a node to end, and waits for it.
func (c *Cluster) StopNode(i int) {
	n, p := c.node(i)
	if p.Running() {
		terminate(p.Process, p.Running)
	}
	// A node that was started from its argv, or by a launcher since killed, is known only by its lock.
	lock := filepath.Join(n.Dir, machine.LockFile)
	if pid := machine.LockHolder(lock); pid > 0 {
		if other, err := os.FindProcess(pid); err == nil {
			terminate(other, func() bool { return machine.LockHolder(lock) == pid })
		}
	}
}

func terminate(p *os.Process, running func() bool) {
	for _, sig := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		if errors.Is(p.Signal(sig), os.ErrProcessDone) {
			return
		}
		_ = p.Signal(syscall.SIGCONT) // in case it is paused
		for end := time.Now().Add(stopGrace); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if !running() {
				return
			}
		}
	}
}

// died explains the end of a node that should be running, or returns nil.
func (c *Cluster) died(i int) error {
	n, p := c.node(i)
	if p.Running() {
		return nil
	}
	reason := lastWords(n.LogFile())
	if strings.HasSuffix(reason, node.ErrRemoved.Error()) {
		return fmt.Errorf("node %d ended: %w", i, node.ErrRemoved)
	}
	return fmt.Errorf("node %d ended; %s says: %s", i, n.LogFile(), reason)
}

// lastWords is the error with which a log's latest process ended, or else its last line. Its goroutines may log after the error.
func lastWords(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(data))
	if at := strings.LastIndex(text, "\nshardline: error: "); at > strings.LastIndex(text, " msg=started ") {
		line, _, _ := strings.Cut(text[at+1:], "\n")
		return line
	}
	return text[strings.LastIndexByte(text, '\n')+1:]
}
