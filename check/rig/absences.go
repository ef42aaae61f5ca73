package rig

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/check/history"
)

// In these faults the victim stays down while others restart. It alone excuses no request through another node, so
// service must be back within comeback of each restart.

const comeback = 5 * time.Second

func fiveMachines(o Options) bool { return o.Nodes >= 5 }

// interrupt stops some nodes and starts them again. It excuses requests only until comeback after that.
func (s *strike) interrupt(kind string, nodes []int, stop func(*strike) error) error {
	record, second := s.Client.Record, *s
	second.Fault = &history.Fault{Nodes: nodes}
	from := record.Now()
	err := errors.Join(stop(&second), s.start(nodes...))
	record.Fault(&history.Fault{Kind: kind, Nodes: slices.Concat(s.Nodes, nodes), From: from, To: record.Now() + int64(comeback)})
	s.sleep(comeback + 2*time.Second)
	return err
}

// unplug kills the victims. Those that have disks of their own lose what they had not synced.
func (s *strike) unplug() error {
	s.kill(s.Nodes...)
	if !s.opts.Tmpfs {
		return nil
	}
	return errors.Join(s.eachVictim((*node).cutPower), s.eachVictim((*node).remount))
}

// powerCut strikes all nodes at once, and the victim does not boot.
func (s *strike) powerCut() error {
	err := s.interrupt("power-cut, the others", s.spared, func(others *strike) error {
		s.signal(syscall.SIGKILL, s.members...)
		return errors.Join(others.unplug(), s.unplug())
	})
	return errors.Join(err, s.start(s.Nodes...))
}

// restartBesideDead restarts two nodes in turn while the victim is down. With fewer than five machines, only a clean stop
// is sure to work.
func (s *strike) restartBesideDead() error {
	err := s.unplug()
	s.sleep(settling)
	for _, i := range s.spared[:2] {
		err = errors.Join(err, s.interrupt("restart-beside-dead, another", []int{i}, func(other *strike) error {
			if fiveMachines(s.opts) {
				return other.unplug()
			}
			s.end(syscall.SIGTERM, i)
			return nil
		}))
	}
	return errors.Join(err, s.start(s.Nodes...))
}

// oldDiskInPowerCut also puts back the disk of the first victim, while the second does not boot. Groups may then wait,
// and must lose nothing.
func (s *strike) oldDiskInPowerCut() error {
	if err := s.copyDisk(); err != nil {
		return err
	}
	s.sleep(time.Duration(s.random.IntN(2000)) * time.Millisecond)
	all := *s
	all.Fault = &history.Fault{Nodes: s.members}
	if err := errors.Join(all.unplug(), s.restoreDisk(), s.start(s.Nodes[0]), s.start(s.spared...)); err != nil {
		return err
	}
	s.sleep(outage)
	return s.start(s.Nodes[1])
}
