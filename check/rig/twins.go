package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
)

// twinNumber is what the network calls a process that runs beside a node's own.
const twinNumber = 1 << 20

func (n *node) set(flag, value string) { n.argv[slices.Index(n.argv, flag)+1] = value }

// place gives a stopped node the addresses for nodes among the three ports at port. Clients find it where they did.
func (c *Cluster) place(n *node, port int) {
	n.port = port
	n.set("--listen", loopback(port+1))
	n.set("--advertise", c.advertised(port))
	var seeds []string
	for _, i := range c.members {
		seeds = append(seeds, c.advertised(c.nodes[i].port))
	}
	c.settings.Lock()
	defer c.settings.Unlock()
	c.env = append(slices.Clip(c.env), "SHARDLINE_SEED="+strings.Join(seeds, ","))
}

func (c *Cluster) sparePorts() (int, error) {
	port, err := c.ports(len(c.nodes))
	c.spent++
	return port, err
}

// move restarts a node at a new address.
func (s *strike) move() error {
	port, err := s.sparePorts()
	if err != nil {
		return err
	}
	return s.down(0, func() error { s.place(s.victim(), port); return nil })
}

// swap restarts all nodes, each at the address of another.
func (s *strike) swap() error {
	return s.down(0, func() error {
		port := s.victim().port
		for _, i := range slices.Backward(s.Nodes) {
			next := s.nodes[i].port
			s.place(s.nodes[i], port)
			port = next
		}
		return nil
	})
}

// twin is the machine that a node has left behind, with its disk and its address. No client uses it.
type twin struct {
	*node
	cluster *Cluster
}

// leave kills the victim, and moves it away from a twin.
func (s *strike) leave() (*twin, error) {
	port, err := s.sparePorts()
	if err != nil {
		return nil, err
	}
	s.kill(s.Nodes...)
	n := s.victim()
	old := &node{name: n.name, disk: fmt.Sprintf("%s-twin-%d", n.disk, s.spent), port: n.port, argv: slices.Clone(n.argv)}
	old.dir = old.disk
	old.set("--dir", old.dir)
	old.set("--http", loopback(port))
	s.place(n, port)
	return &twin{old, s.Cluster}, os.CopyFS(old.dir, os.DirFS(n.dir))
}

func (t *twin) start() error { return t.cluster.launch(twinNumber, t.node) }

func (t *twin) stop() error {
	if t.process != nil {
		_ = t.process.Signal(syscall.SIGKILL) // it should have ended
		<-t.process.Ended()
		t.cluster.network.detach(twinNumber)
	}
	return os.RemoveAll(t.dir)
}

// replacedWakes replaces a hung node with an empty one elsewhere, and then lets it go on.
func (s *strike) replacedWakes() error {
	return s.withTwin(func(old *twin) error {
		if err := old.start(); err != nil {
			return err
		}
		err := s.awaitStatus(settled)
		s.sleep(settling)
		return errors.Join(err, old.process.Signal(syscall.SIGSTOP), os.RemoveAll(s.victim().dir))
	}, func(old *twin) error { return old.process.Signal(syscall.SIGCONT) })
}

// replacedReturns replaces a dead node with an empty one elsewhere, and then starts it again.
func (s *strike) replacedReturns() error {
	return s.withTwin(func(*twin) error { return os.RemoveAll(s.victim().dir) }, (*twin).start)
}

// cloned runs a copy of a node's directory elsewhere, and then the original too.
func (s *strike) cloned() error {
	return s.withTwin(func(*twin) error { return nil }, (*twin).start)
}

// withTwin brings a twin to life between restarts of other nodes, which would each choose one of the two to talk with.
// The twin must end by itself, and say why.
func (s *strike) withTwin(prepare, revive func(*twin) error) (err error) {
	old, err := s.leave()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, old.stop()) }()
	restart := func(turn int) func() error {
		return func() error { return s.aside(s.Kind+", restart", s.spared[turn:turn+1], (*strike).restart) }
	}
	for _, step := range []func() error{
		func() error { return prepare(old) },
		func() error { return s.start(s.Nodes...) },
		func() error { return s.await(s.ctx, s.Nodes...) },
		restart(0),
		func() error { return revive(old) },
		restart(1), restart(0), restart(1),
	} {
		if err := step(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, recovery)
	defer cancel()
	select {
	case <-old.process.Ended():
	case <-ctx.Done():
	}
	if log, err := os.ReadFile(old.disk + ".log"); old.process.Running() || !strings.Contains(string(log), "only one process may run as a member") {
		return errors.Join(err, fmt.Errorf("a second process ran as %s, and did not stop for that reason; see %s.log", old.name, old.disk))
	}
	return nil
}
