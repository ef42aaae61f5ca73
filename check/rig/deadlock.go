package rig

import (
	"bytes"
	"debug/buildinfo"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

// exitLimit is how long a deadlocked node may take to end, by itself or when told to.
const exitLimit = time.Minute

// lockWait matches a frame that waits for a lock of the kind that is jammed, to write or to read.
var lockWait = regexp.MustCompile(`locks\.\(\*(RW)?Mutex\[\.\.\.\]\)\.R?Lock`)

// canJam reports whether the nodes were built with the tag checked, with which a signal deadlocks them.
func canJam(o Options) bool {
	info, err := buildinfo.ReadFile(o.Binary)
	return err == nil && o.From == "" && o.Previous == "" && slices.ContainsFunc(info.Settings, func(s debug.BuildSetting) bool {
		return s.Key == "-tags" && slices.Contains(strings.Split(s.Value, ","), "checked")
	})
}

func (s *strike) deadlockState() error   { return s.deadlock(syscall.SIGUSR1, false) }
func (s *strike) deadlockRaft() error    { return s.deadlock(syscall.SIGUSR2, false) }
func (s *strike) deadlockAndStop() error { return s.deadlock(syscall.SIGUSR1, true) }

// deadlock requires that the victim shows that it is stuck, loses its leads, logs its stacks and ends.
func (s *strike) deadlock(jam syscall.Signal, stop bool) error {
	n := s.victim()
	logged, err := os.Stat(n.disk + ".log")
	if err != nil {
		return err
	}
	s.signal(jam, s.Nodes...)
	if err := s.awaitStuck(); err != nil {
		return err
	}
	if stop {
		s.signal(syscall.SIGTERM, s.Nodes...)
	}
	select {
	case <-n.process.Ended():
	case <-time.After(exitLimit):
		return errors.New("the deadlocked node does not end")
	}
	log, err := os.ReadFile(n.disk + ".log")
	if err != nil {
		return err
	}
	if log = log[logged.Size():]; !lockWait.Match(log) {
		return errors.New("the node has logged no stack that waits for a lock")
	}
	if stop && !bytes.Contains(log, []byte("stopped")) {
		return errors.New("the node has ended, but not because it was told to")
	}
	return s.down(0, nil)
}

func (s *strike) awaitStuck() error {
	i, n := s.Nodes[0], s.victim()
	for deadline := time.Now().Add(2 * outage); s.Client.Readiness(s.ctx, i) != http.StatusServiceUnavailable; s.sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.New("the deadlocked node's /ready does not say so")
		}
	}
	err := s.awaitStatus(func(st *admin.Status) bool {
		return slices.ContainsFunc(st.Problems, func(p string) bool { return strings.HasPrefix(p, n.name+" is stuck") }) &&
			!slices.ContainsFunc(st.Replicas, func(g admin.GroupStatus) bool { return g.Leader == "" || g.Leader == n.name })
	})
	if err != nil {
		return err
	}
	if stuck, err := s.Client.Metric(s.ctx, i, "shardline_node_stuck"); stuck != 1 {
		return fmt.Errorf("the deadlocked node's metrics do not say so: %v", err)
	}
	return nil
}
