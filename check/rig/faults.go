package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/load"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

const (
	// outage outlasts a request's timeout, so that a request which merely waits for the fault to end fails.
	outage = 6 * time.Second
	// settling is the time that the other nodes get to take over before a fault counts as steady.
	settling  = 1500 * time.Millisecond
	everyNode = -1
)

type fault struct {
	name     string
	victims  int
	inflict  func(*strike) error
	possible func(Options) bool
}

func always(Options) bool      { return true }
func direct(o Options) bool    { return o.Direct && runtime.GOOS == "linux" }
func withCuts(o Options) bool  { return !o.Direct && canCut() }
func withDisks(o Options) bool { return o.Tmpfs }
func fromOlder(o Options) bool { return o.From != "" }

// faults lists what can be done to a cluster. Each ends with every node running and connected. The overloads
// come before any node is harmed, so that every election during them is needless.
var faults = []fault{
	{"flood", 0, overload((*load.Flood).Ordinary), direct},
	{"crowd", 0, overload((*load.Flood).Crowd), direct},
	{"huge", 0, overload((*load.Flood).Huge), direct},
	{"abandoned", 0, overload((*load.Flood).Abandoned), direct},
	{"slow-readers", 0, overload((*load.Flood).SlowReaders), direct},
	{"write-flood", 0, overload((*load.Flood).Writes), direct},
	{"backfill", 0, overload((*load.Flood).Backfill), direct},
	{"crowd-and-pause", 1, overloadWithout((*load.Flood).Crowd, syscall.SIGSTOP), direct},
	{"flood-and-kill", 1, overloadWithout((*load.Flood).Ordinary, syscall.SIGKILL), direct},
	{"kill", 1, (*strike).crash, always},
	{"pause", 1, (*strike).pause, always},
	{"cut-off", 1, (*strike).split, withCuts},
	{"old-disk", 1, (*strike).oldDisk, always},
	{"damaged-slices", 1, (*strike).damageSlices, always},
	{"kill-all", everyNode, (*strike).crashAll, always},
	{"retention", 0, (*strike).setRetention, always},
	{"upgrade", everyNode, (*strike).upgrade, fromOlder},
	{"rolling-upgrade", 0, (*strike).rollingUpgrade, func(o Options) bool { return o.Previous != "" }},
	{"deadlock", 1, (*strike).deadlockState, canJam},
	{"deadlock-and-stop", 1, (*strike).deadlockAndStop, canJam},
	{"raft-deadlock", 1, (*strike).deadlockRaft, canJam},
	{"stutter", 1, (*strike).stutter, always},
	{"power", 1, (*strike).powerLoss, withDisks},
	{"empty-disk", 1, (*strike).emptyDisk, always},
	{"old-majority", 3, (*strike).oldMajority, always},
	{"move", 1, (*strike).move, always},
	{"replaced-wakes", 1, (*strike).replacedWakes, always},
	{"swap", everyNode, (*strike).swap, always},
	{"cloned", 1, (*strike).cloned, always},
	{"replaced-returns", 1, (*strike).replacedReturns, always},
	{"deaf", 1, (*strike).deaf, withCuts},
	{"power-all", everyNode, (*strike).powerLoss, withDisks},
	{"power-cut", 1, (*strike).powerCut, fiveMachines},
	{"restart-beside-dead", 1, (*strike).restartBesideDead, always},
	{"old-disk-in-power-cut", 2, (*strike).oldDiskInPowerCut, always},
	{"torn-log", 1, (*strike).tearLog, always},
	{"kill-two", 2, (*strike).crashMany, always},
	{"mute", 1, (*strike).mute, withCuts},
	{"deleted-slices", 1, (*strike).deleteSlices, always},
	{"failed-fsync", 1, (*strike).failFsync, withDisks},
	{"stalled-disk", 1, (*strike).stallDisk, withDisks},
	{"damaged-log", 1, (*strike).damageLog, always},
	{"split", 2, (*strike).split, withCuts},
	{"one-link", 1, (*strike).cutLink, withCuts},
	{"restart", 1, (*strike).restart, always},
	{"full-disk", 1, (*strike).fullDisk, withDisks},
	{"import", 1, (*strike).importAndExport, always},
	{"truncated-slices", 1, (*strike).truncateSlices, always},
	{"lost-disk", 1, (*strike).loseDisk, withDisks},
	{"backup", 1, (*strike).backUpAndRestore, always},
	{"refusals", 0, (*strike).askInVain, func(o Options) bool { return o.From == "" && o.Previous == "" }},
	{"tokens", 0, (*strike).rotateTokens, func(o Options) bool { return o.TLS && o.From == "" }},
	{"kill-three", 3, (*strike).crashMany, always},
	{"full-disks", everyNode, (*strike).fullDisk, withDisks},
	{"missing-slices", everyNode, (*strike).hideSlices, always},
	{"failed-fsyncs", everyNode, (*strike).failFsync, withDisks},
	{"slow-store", 0, harmStore(s3test.Slow), offloads},
	{"store-down", 0, harmStore(s3test.Down), offloads},
	{"hanging-store", 0, harmStore(s3test.Hanging), offloads},
	{"throttling-store", 0, harmStore(s3test.Throttling), offloads},
	{"lying-store", 0, harmStore(s3test.Lying), offloads},
	{"offload-crashes", 0, (*strike).crashWhileOffloading, offloads},
	{"recall", 0, (*strike).recall, offloads},
	{"place-by", 0, (*strike).placeBy, func(o Options) bool { return o.From == "" && o.Previous == "" }},
	{"join", 0, (*strike).join, always},
	{"rebalance", 0, (*strike).rebalance, always},
	{"remove", 0, (*strike).remove, always},
	{"override", 2, (*strike).override, always},
	{"dead", 1, (*strike).dead, always},
	{"grow", 0, (*strike).grow, func(o Options) bool { return o.Nodes <= 8 }},
}

// Faults names the faults that are possible with these options on this system.
func (o Options) Faults() []string {
	var names []string
	for _, f := range faults {
		if f.possible(o) {
			names = append(names, f.name)
		}
	}
	return names
}

// IsOverload reports whether a fault is one of those that need Options.Direct.
func IsOverload(name string) bool {
	return slices.Contains(Options{Direct: true}.Faults(), name) && !slices.Contains(Options{}.Faults(), name)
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

// dead lasts until the node's copies have been rebuilt elsewhere. To show that they have, a second node is
// then killed. That is a fault of its own, so it excuses no request through a third.
func (s *strike) dead() error {
	s.kill(s.Nodes...)
	if len(s.spared) >= 3 {
		if err := s.awaitStatus(func(st *admin.Status) bool { return rebuilt(st, s.victim().name) }); err != nil {
			return err
		}
		if err := s.aside("dead, then kill", s.spared[:1], (*strike).crash); err != nil {
			return err
		}
	}
	return s.start(s.Nodes...)
}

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
	return s.down(0, s.restoreDisk)
}

// restoreDisk syncs the copy, or a later power loss would turn its files into damage that nobody asked for.
func (s *strike) restoreDisk() error {
	if err := s.victim().restore(); err != nil || !s.opts.Tmpfs {
		return err
	}
	return s.victim().sync()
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
	if err := errors.Join(s.restoreDisk(), s.start(forgetful, absent)); err != nil {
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

// hideSlices takes every copy of some slice files away for a while. Reads must then fail, and say where.
func (s *strike) hideSlices() error {
	s.kill(s.Nodes...)
	hidden, salt := map[string]string{}, s.random.Uint64()
	for _, i := range s.Nodes {
		paths, err := s.nodes[i].files(sliceFiles)
		if err != nil {
			return err
		}
		for _, path := range paths {
			if name := filepath.Base(path); (xxhash.Sum64String(name)^salt)%5 == 0 {
				hidden[path] = filepath.Join(s.nodes[i].disk, name)
				if err := os.Rename(path, hidden[path]); err != nil {
					return err
				}
			}
		}
	}
	if err := s.start(s.Nodes...); err != nil {
		return err
	}
	s.sleep(settling)
	s.hold(3 * outage)
	s.kill(s.Nodes...)
	for path, aside := range hidden {
		if err := os.Rename(aside, path); err != nil {
			return err
		}
	}
	return s.start(s.Nodes...)
}

func (s *strike) eachVictim(do func(*node) error) (err error) {
	for _, i := range s.Nodes {
		err = errors.Join(err, do(s.nodes[i]))
	}
	return err
}

// starve keeps a file system of each victim full for a while.
func (s *strike) starve(fileSystem func(*node) string) (err error) {
	ballast := func(n *node) string { return filepath.Join(fileSystem(n), "ballast") }
	for end := time.Now().Add(outage); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		err = errors.Join(err, s.eachVictim(func(n *node) error { return fill(ballast(n)) }))
	}
	err = errors.Join(err, s.eachVictim(func(n *node) error { return os.Remove(ballast(n)) }))
	s.sleep(settling) // a node may call itself ready throughout
	return err
}

func (s *strike) fullDisk() error { return s.starve(func(n *node) string { return n.disk }) }

func (s *strike) stallDisk() error {
	if err := s.victim().freezeDisk(); err != nil {
		return err
	}
	s.sleep(outage)
	err := s.victim().thawDisk()
	s.sleep(settling) // a node may call itself ready throughout
	return err
}

// failFsync leaves the disks no space for new blocks, though their file systems believe that they have some. So
// writes succeed and fsyncs fail. Once the nodes have recovered, they lose what is only in the page cache.
func (s *strike) failFsync() error {
	if err := errors.Join(s.eachVictim((*node).trim), s.starve((*node).store)); err != nil {
		return err
	}
	if s.eachVictim((*node).writable) == nil { // after some errors, ext4 stays read-only
		if err := s.await(s.ctx, s.Nodes...); err != nil {
			return err
		}
	}
	return s.powerLoss()
}

func (s *strike) powerLoss() error {
	s.kill(s.Nodes...)
	if err := s.eachVictim((*node).cutPower); err != nil {
		return err
	}
	s.sleep(time.Second)
	return errors.Join(s.eachVictim((*node).remount), s.start(s.Nodes...))
}
