package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/load"
)

const (
	// outage outlasts a request's timeout, so that a request which merely waits for the fault to end fails.
	outage = 6 * time.Second
	// settling is the time that the other nodes get to take over before a fault counts as steady.
	settling  = 1500 * time.Millisecond
	everyNode = -1
)

type fault struct {
	name    string
	victims int
	inflict func(*strike) error
}

// faults lists what can be done to a cluster. Each ends with every node running and connected.
var faults = []fault{
	{"flood", 0, overload((*load.Flood).Ordinary)},
	{"crowd", 0, overload((*load.Flood).Crowd)},
	{"huge", 0, overload((*load.Flood).Huge)},
	{"abandoned", 0, overload((*load.Flood).Abandoned)},
	{"slow-readers", 0, overload((*load.Flood).SlowReaders)},
	{"backfill", 0, overload((*load.Flood).Backfill)},
	{"kill", 1, (*strike).crash},
	{"pause", 1, (*strike).pause},
	{"cut-off", 1, (*strike).split},
	{"old-disk", 1, (*strike).oldDisk},
	{"damaged-slices", 1, (*strike).damageSlices},
	{"kill-all", everyNode, (*strike).crashAll},
	{"retention", 0, (*strike).setRetention},
	{"stutter", 1, (*strike).stutter},
	{"empty-disk", 1, (*strike).emptyDisk},
	{"old-majority", 3, (*strike).oldMajority},
	{"deaf", 1, (*strike).deaf},
	{"torn-log", 1, (*strike).tearLog},
	{"kill-two", 2, (*strike).crashMany},
	{"mute", 1, (*strike).mute},
	{"deleted-slices", 1, (*strike).deleteSlices},
	{"damaged-log", 1, (*strike).damageLog},
	{"split", 2, (*strike).split},
	{"one-link", 1, (*strike).cutLink},
	{"restart", 1, (*strike).restart},
	{"full-disk", 1, (*strike).fullDisk},
	{"kill-three", 3, (*strike).crashMany},
	{"full-disks", everyNode, (*strike).fullDisk},
	{"join", 0, (*strike).join},
	{"remove", 0, (*strike).remove},
	{"dead", 1, (*strike).dead},
}

// Faults names the faults that are possible with these options on this system.
func (o Options) Faults() []string {
	var names []string
	for _, f := range faults {
		switch f.name {
		case "cut-off", "deaf", "mute", "split", "one-link":
			if !canCut() {
				continue
			}
		case "flood", "crowd", "huge", "abandoned", "slow-readers", "backfill":
			if runtime.GOOS != "linux" {
				continue
			}
		case "full-disk", "full-disks":
			if !o.Tmpfs {
				continue
			}
		}
		names = append(names, f.name)
	}
	return names
}

// strike is one fault in progress.
type strike struct {
	*Cluster
	*history.Fault
	ctx    context.Context
	random *rand.Rand
	spared []int
}

// Inflict causes a fault on random nodes, ends it, waits until they are ready, and records all that.
func (c *Cluster) Inflict(ctx context.Context, name string, random *rand.Rand) error {
	if !slices.Contains(c.opts.Faults(), name) {
		return fmt.Errorf("fault %s is not possible here; these are: %v", name, c.opts.Faults())
	}
	f := faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
	order := slices.Clone(c.members)
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	if f.victims == everyNode {
		f.victims = len(order)
	}
	record := c.Client.Record
	s := &strike{c, &history.Fault{Kind: name, Nodes: order[:f.victims], From: record.Now()}, ctx, random, order[f.victims:]}
	err := f.inflict(s)
	if err == nil {
		err = c.await(ctx, c.members...)
	}
	s.To = record.Now()
	record.Fault(s.Fault)
	if err != nil {
		return fmt.Errorf("fault %s on nodes %v: %w", name, s.Nodes, err)
	}
	return nil
}

func (s *strike) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
	}
}

// hold leaves the fault as it is for a while.
func (s *strike) hold(d time.Duration) {
	s.SteadyFrom = s.Client.Record.Now() + int64(settling)
	s.sleep(d)
	s.SteadyTo = s.Client.Record.Now()
}

func (s *strike) victim() *node { return s.nodes[s.Nodes[0]] }

// down kills the victims, waits, harms what they left, and starts them again.
func (s *strike) down(d time.Duration, harm func() error) error {
	s.kill(s.Nodes...)
	s.hold(d)
	if harm != nil {
		if err := harm(); err != nil {
			return err
		}
	}
	return s.start(s.Nodes...)
}

func (s *strike) crash() error    { return s.down(outage, nil) }
func (s *strike) crashAll() error { return s.down(0, nil) }

// crashMany lasts long enough for a read to time out, and for its probe to do so too.
func (s *strike) crashMany() error { return s.down(3*outage, nil) }

// dead lasts until the node's copies have been rebuilt elsewhere.
func (s *strike) dead() error { return s.down(45*time.Second, nil) }

func (s *strike) restart() error {
	s.end(syscall.SIGTERM, s.Nodes...)
	return s.start(s.Nodes...)
}

func (s *strike) freeze(d time.Duration) {
	s.signal(syscall.SIGSTOP, s.Nodes...)
	s.sleep(d)
	s.signal(syscall.SIGCONT, s.Nodes...)
}

func (s *strike) pause() error {
	s.freeze(outage)
	return nil
}

func (s *strike) stutter() error {
	for range 14 {
		s.freeze(time.Duration(50+s.random.IntN(500)) * time.Millisecond)
		s.sleep(time.Duration(10+s.random.IntN(200)) * time.Millisecond)
	}
	return nil
}

func (s *strike) cut(these links) error {
	s.network.cut.Store(&these)
	s.hold(outage)
	s.network.cut.Store(nil)
	return nil
}

func (s *strike) hit(node int) bool { return slices.Contains(s.Nodes, node) }

func (s *strike) split() error {
	return s.cut(func(from, to int) bool { return s.hit(from) != s.hit(to) })
}
func (s *strike) deaf() error { return s.cut(func(_, to int) bool { return s.hit(to) }) }
func (s *strike) mute() error { return s.cut(func(from, _ int) bool { return s.hit(from) }) }

// cutLink parts the victim from one other node, through which requests must still succeed.
func (s *strike) cutLink() error {
	a, b := s.Nodes[0], s.spared[0]
	return s.cut(func(from, to int) bool { return from == a && to == b || from == b && to == a })
}

func (s *strike) emptyDisk() error {
	return s.down(0, func() error { return os.RemoveAll(s.victim().dir) })
}

// copyDisk copies the victim's disk as a crash would leave it.
func (s *strike) copyDisk() error {
	s.signal(syscall.SIGSTOP, s.Nodes[0])
	defer s.signal(syscall.SIGCONT, s.Nodes[0])
	s.sleep(100 * time.Millisecond) // for its system calls to end
	return s.victim().backUp()
}

func (s *strike) oldDisk() error {
	if err := s.copyDisk(); err != nil {
		return err
	}
	s.sleep(3 * time.Second)
	return s.down(0, s.victim().restore)
}

// oldMajority leaves acknowledged writes on one node only, which is down. Of the other two, one was down
// during the writes and one has an old disk. Together they are a majority that must not act.
func (s *strike) oldMajority() error {
	forgetful, absent, keeper := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	if err := s.copyDisk(); err != nil {
		return err
	}
	s.kill(absent)
	s.sleep(2 * time.Second)
	s.kill(forgetful, keeper)
	if err := errors.Join(s.victim().restore(), s.start(forgetful, absent)); err != nil {
		return err
	}
	s.sleep(3 * time.Second)
	return s.start(keeper)
}

// eachFile harms the victim's files of one kind.
func (s *strike) eachFile(pattern string, harm func(path string) error) error {
	paths, err := s.victim().files(pattern)
	for _, path := range paths {
		err = errors.Join(err, harm(path))
	}
	return err
}

// damageSlices flips a bit in every slice file of a running node, and later restarts it, so that nothing
// in its memory hides the damage.
func (s *strike) damageSlices() error {
	err := s.eachFile(sliceFiles, func(path string) error { return edit(path, flipBit(s.random)) })
	s.sleep(3 * time.Second)
	return errors.Join(err, s.down(0, nil))
}

func (s *strike) deleteSlices() error {
	err := s.eachFile(sliceFiles, os.RemoveAll)
	s.sleep(3 * time.Second)
	return errors.Join(err, s.down(0, nil))
}

func (s *strike) damageLog() error {
	return s.down(0, func() error {
		return s.eachFile(logFiles, func(path string) error { return edit(path, flipBit(s.random)) })
	})
}

func (s *strike) tearLog() error {
	return s.down(0, func() error {
		paths, err := s.victim().files(logFiles)
		if err != nil {
			return err
		}
		return edit(paths[len(paths)-1], tear(s.random))
	})
}

func (s *strike) fullDisk() error {
	var err error
	for end := time.Now().Add(outage); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, i := range s.Nodes {
			err = errors.Join(err, s.nodes[i].fill())
		}
	}
	for _, i := range s.Nodes {
		err = errors.Join(err, os.Remove(s.nodes[i].ballast()))
	}
	s.sleep(settling) // a node may call itself ready throughout
	return err
}

func (s *strike) setRetention() error {
	return s.operate(s.ctx, s.spared[0], "admin", "retention", "--keep", "10y", "--match", load.AgingSelector)
}

// join adds a node. Only requests through that node may fail, until it is ready.
func (s *strike) join() error {
	i := len(s.nodes)
	s.Nodes = []int{i}
	port, err := s.ports(i)
	if err != nil {
		return err
	}
	if err := s.add(port); err != nil {
		return err
	}
	return s.await(s.ctx, i)
}

// remove drains a node and deletes its disk.
func (s *strike) remove() error {
	if len(s.members) <= 3 {
		return errors.New("three nodes must stay")
	}
	i := s.spared[0]
	s.Nodes = []int{i}
	ctx, cancel := context.WithTimeout(s.ctx, 2*recovery)
	defer cancel()
	if err := s.operate(ctx, s.spared[1], "admin", "remove", s.nodes[i].name); err != nil {
		return err
	}
	s.Client.Retire(i)
	s.kill(i)
	s.members = slices.DeleteFunc(s.members, func(member int) bool { return member == i })
	s.sleep(100 * time.Millisecond) // for the requests that had picked it
	return os.RemoveAll(s.nodes[i].dir)
}
