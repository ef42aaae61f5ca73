package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/check/load"
	"github.com/shardline/shardline/internal/api/admin"
)

func (s *strike) setRetention() error {
	args := []string{"admin", "retention", "--keep", "10y", "--match", load.AgingSelector}
	if !s.Client.Earlier.Load() {
		args = append(args, "--yes")
	}
	return s.operate(s.ctx, s.spared[0], args...)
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

// awaitStatus returns once `shardline status` shows something.
func (s *strike) awaitStatus(wanted func(*admin.Status) bool) error {
	ctx, cancel := context.WithTimeout(s.ctx, 2*recovery)
	defer cancel()
	var last []byte
	for ; ctx.Err() == nil; s.sleep(200 * time.Millisecond) {
		// It exits with 1 if it finds problems.
		out, _ := s.shardline(ctx, "status", "--json", "--url", s.nodes[s.spared[0]].url).Output()
		var status admin.Status
		if json.Unmarshal(out, &status) != nil {
			continue
		}
		last = out
		if wanted(&status) {
			return nil
		}
	}
	return fmt.Errorf("the cluster did not settle: %s", last)
}

func settled(st *admin.Status) bool { return len(st.Problems) == 0 && st.Moving == 0 }

// rebuilt reports whether everything has all its copies without one node. It stays a control voter if all others are voters too.
func rebuilt(st *admin.Status, without string) bool {
	return st.Moving == 0 && !slices.ContainsFunc(st.Replicas, func(g admin.GroupStatus) bool {
		return g.Running < 3 || g.ShortFiles > 0 || len(g.Leaving) > 0 || slices.Contains(g.Replicas, without) && len(g.Replicas) < len(st.Nodes)
	})
}

// rebalance waits until every node, such as one that has just joined, has replicas, leads and files.
func (s *strike) rebalance() error {
	return s.awaitStatus(func(st *admin.Status) bool {
		return settled(st) && !slices.ContainsFunc(st.Nodes, func(n admin.NodeStatus) bool { return n.Replicas == 0 || n.Leads == 0 || n.Bytes == 0 })
	})
}

// override loses two nodes for good, at a moment when every write has all its copies. So no write may be lost.
// The two then join again with empty disks.
func (s *strike) override() error {
	if err := s.awaitStatus(settled); err != nil {
		return err
	}
	resume := s.Client.HoldWrites()
	s.sleep(time.Second)
	err := s.awaitStatus(func(st *admin.Status) bool {
		return settled(st) && !slices.ContainsFunc(st.Nodes, func(n admin.NodeStatus) bool { return n.Lag > 0 })
	})
	s.From = s.Client.Record.Now()
	s.kill(s.Nodes...)
	resume()
	if err != nil {
		return err
	}
	s.sleep(3 * time.Second)
	s.Client.Overridden.Store(true)
	if err := s.operate(s.ctx, s.spared[0], "admin", "override", s.victim().name, s.nodes[s.Nodes[1]].name, "--accept-data-loss"); err != nil {
		return err
	}
	if !s.Client.Earlier.Load() {
		if err := s.operate(s.ctx, s.spared[0], "token", "resume"); err != nil {
			return err
		}
	}
	s.sleep(3 * time.Second)
	if err := errors.Join(s.eachVictim(func(n *node) error { return os.RemoveAll(n.dir) }), s.start(s.Nodes...)); err != nil {
		return err
	}
	return errors.Join(s.await(s.ctx, s.Nodes...), s.awaitStatus(settled))
}

// upgrade stops all the nodes, and starts the program that is to be checked on their directories.
func (s *strike) upgrade() error {
	s.end(syscall.SIGTERM, s.Nodes...)
	s.binary = s.opts.Binary
	s.Client.Earlier.Store(false)
	return s.start(s.Nodes...)
}
