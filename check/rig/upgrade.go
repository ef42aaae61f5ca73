package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

// sealing is long enough for the load to ask for a seal, so that each mix of releases writes files.
const sealing = 2500 * time.Millisecond

// rollingUpgrade takes all nodes to the new release under a hold, back to the previous one, and forward for good.
// It has no victims, so no failed request is excused.
func (s *strike) rollingUpgrade() error {
	first, err := s.version()
	if err != nil {
		return err
	}
	if err := s.operate(s.ctx, s.members[0], "admin", "upgrade", "--hold"); err != nil {
		return err
	}
	for _, binary := range []string{s.opts.Binary, s.opts.Previous, s.opts.Binary} {
		if err := s.roll(binary); err != nil {
			return err
		}
	}
	held, err := s.version()
	if err != nil || held.InUse != first.InUse || held.Newest <= held.InUse {
		return errors.Join(err, fmt.Errorf("want a cluster that is held at version %d and knows a newer one, got %+v", first.InUse, held))
	}
	if err := s.operate(s.ctx, s.members[0], "admin", "upgrade", "--release"); err != nil {
		return err
	}
	s.sleep(2 * sealing)
	if last, err := s.version(); err != nil || last.InUse != held.Newest {
		return errors.Join(err, fmt.Errorf("want version %d, got %+v", held.Newest, last))
	}
	if err := s.nameDeviceLabels(s.ctx, s.members[0]); err != nil {
		return err
	}
	s.Client.Grid.Store(true)
	return s.replace(s.spared[0], s.wantPreviousRefused)
}

func (s *strike) roll(binary string) error {
	s.binary = binary
	for _, i := range s.spared {
		if err := s.replace(i, func(*node) error { return nil }); err != nil {
			return err
		}
		s.sleep(sealing)
	}
	return nil
}

// replace restarts a node as one does behind a load balancer, which sends it nothing until it is ready.
func (s *strike) replace(i int, meanwhile func(*node) error) error {
	defer s.Client.Withdraw(i)()
	s.end(syscall.SIGTERM, i)
	if err := errors.Join(meanwhile(s.nodes[i]), s.start(i)); err != nil {
		return err
	}
	return s.await(s.ctx, i)
}

func (s *strike) wantPreviousRefused(n *node) error {
	ctx, cancel := context.WithTimeout(s.ctx, recovery)
	defer cancel()
	s.binary = s.opts.Previous
	out, err := s.shardline(ctx, n.argv...).CombinedOutput()
	s.binary = s.opts.Binary
	if err == nil || !strings.Contains(string(out), "this release cannot run in this cluster") {
		return fmt.Errorf("the previous release did not refuse to start: %s", out)
	}
	return nil
}

func (s *strike) version() (admin.ClusterVersion, error) {
	var status admin.Status
	out, exit := s.shardline(s.ctx, "status", "--json", "--url", s.nodes[s.members[0]].url).Output() // it exits with 1 on any problem
	if err := json.Unmarshal(out, &status); err != nil {
		return admin.ClusterVersion{}, errors.Join(exit, err)
	}
	return status.ClusterVersion, nil
}
