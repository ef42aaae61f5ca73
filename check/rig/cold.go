package rig

import (
	"context"
	"errors"
	"os"
	"time"
)

// Total returns what the nodes have counted since each last started.
func (c *Cluster) Total(ctx context.Context, counter string) (total int, err error) {
	for _, i := range c.members {
		count, failed := c.Client.Metric(ctx, i, counter)
		total, err = total+int(count), errors.Join(err, failed)
	}
	return total, err
}

// truncateSlices cuts every slice file short under a running node.
func (s *strike) truncateSlices() error {
	err := s.eachFile(sliceFiles, func(path string) error {
		info, err := os.Stat(path)
		if err == nil {
			err = os.Truncate(path, s.random.Int64N(info.Size()+1))
		}
		if errors.Is(err, os.ErrNotExist) {
			return nil
		}
		return err
	})
	s.sleep(3 * time.Second)
	return errors.Join(err, s.stillRunning(), s.down(0, nil))
}

// loseDisk makes every read and write of a running node fail.
func (s *strike) loseDisk() error {
	if err := s.victim().cutPower(); err != nil {
		return err
	}
	s.hold(outage)
	err := s.stillRunning()
	s.kill(s.Nodes...)
	return errors.Join(err, s.victim().remount(), s.start(s.Nodes...))
}

func (s *strike) stillRunning() error {
	if !s.victim().process.Running() {
		return errors.New("the node has ended; see its log")
	}
	return nil
}
