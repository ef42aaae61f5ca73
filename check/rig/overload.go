package rig

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/shardline/shardline/check/affinity"
	"github.com/shardline/shardline/check/load"
)

// overload makes a fault of a flood. It confines all the nodes to half of this program's cores, and at most
// two, or with Options.CoreEach each to a core of its own. It watches their memory and elections.
func overload(flood func(*load.Flood)) func(*strike) error {
	return func(s *strike) (err error) {
		if s.plant == nil {
			s.plant, err = load.NewPlant(s.ctx, s.Client)
			if err != nil {
				return err
			}
		}
		all := affinity.Cores()
		few := min(2, max(1, len(all)/2))
		coresOf := func(int) []int { return all[:few] }
		if s.opts.CoreEach {
			few = len(s.members)
			coresOf = func(k int) []int { return all[k : k+1] }
		}
		defer func() { err = errors.Join(err, s.confine(func(int) []int { return all }, all)) }()
		if err := s.confine(coresOf, all[min(few, len(all)-1):]); err != nil {
			return err
		}
		before, err := s.elections()
		if err != nil {
			return err
		}
		watching, stop := context.WithCancel(s.ctx)
		peak := make(chan int64)
		go func() { peak <- s.peakMemory(watching) }()
		s.From = s.Client.Record.Now()
		s.Overload = s.plant.Overload(s.ctx, flood)
		stop()
		s.Overload.PeakMemory, s.Overload.MemoryLimit = <-peak, s.opts.Memory<<20
		after, err := s.elections()
		s.Overload.Elections = after - before
		return err
	}
}

// overloadWithout is overload with a node that stops in the middle of the flood. Clients keep away from that node, so
// that every request is held to the rules.
func overloadWithout(flood func(*load.Flood), signal syscall.Signal) func(*strike) error {
	const after = 6 * time.Second // half of it measures the capacity
	return func(s *strike) error {
		defer s.Client.Spare(s.Nodes[0])()
		s.sleep(outage) // what an earlier overload left to do would lower the capacity
		err := overload(func(f *load.Flood) {
			timer := time.AfterFunc(after, func() { s.signal(signal, s.Nodes...) })
			defer timer.Stop()
			flood(f)
		})(s)
		if signal == syscall.SIGKILL {
			return errors.Join(err, s.down(0, nil))
		}
		s.signal(syscall.SIGCONT, s.Nodes...)
		return err
	}
}

// CoreEachFits reports whether this program has a core for each node, and two for itself.
func (o *Options) CoreEachFits() bool { return len(affinity.Cores()) >= o.Nodes+2 }

func (o *Options) nodeCores() string {
	if o.CoreEach {
		return "1"
	}
	return "2"
}

// confine gives the kth member some cores, and this program others.
func (c *Cluster) confine(coresOf func(k int) []int, own []int) error {
	err := affinity.Pin(os.Getpid(), own)
	for k, i := range c.members {
		if c.nodes[i].process.Running() {
			err = errors.Join(err, affinity.Pin(c.nodes[i].process.Pid, coresOf(k)))
		}
	}
	return err
}

func (s *strike) elections() (int, error) {
	total := 0
	for _, i := range s.spared {
		won, err := s.Client.Metric(s.ctx, i, "shardline_raft_elections_total")
		if err != nil {
			return 0, err
		}
		total += int(won)
	}
	return total, nil
}

// peakMemory returns the most that any node held until ctx ended.
func (c *Cluster) peakMemory(ctx context.Context) (peak int64) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, i := range c.members {
			peak = max(peak, anonymousBytes(c.nodes[i].process.Pid))
		}
	}
	return peak
}
