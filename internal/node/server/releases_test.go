package server

import (
	"errors"
	"os"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
)

// reported returns the topology after the second member has told its address and its release.
func reported(t *cluster.Topology, by *server, release cluster.Version) *cluster.Topology {
	t = t.Next()
	t.Nodes[1].Addr, t.Nodes[1].Newest = by.self.Addr, release
	return t
}

func (s *server) mustStartAs(t *testing.T, id cluster.NodeID, topology *cluster.Topology) {
	t.Helper()
	if err := s.startAs(t, id, topology); err != nil {
		t.Fatal(err)
	}
}

func (s *server) runs() *roster.Roster { return s.lobby.member.Load().runs }

// replace starts the process on an empty directory as the second member.
func (s *server) replace(t *testing.T, topology *cluster.Topology) {
	t.Helper()
	var err error
	if s.lobby, err = newLobby(s); err == nil {
		err = s.lobby.become(membership{id: 2, topology: topology})
	}
	if err == nil {
		t.Cleanup(s.lobby.close)
		_, err = s.lobby.takePlace(t.Context(), *s.lobby.member.Load())
	}
	if err != nil {
		t.Fatal(err)
	}
}

// end stops the process, and returns another for its directory, at a new address.
func (s *server) end(t *testing.T) *server {
	s.lobby.close()
	_ = s.transport.Close()
	next := listening(t)
	next.cfg.Dir = s.cfg.Dir
	return next
}

// No peer tells of the trial's run when the member starts, as all have gone back.
func TestAnOlderReleaseEndsTheRunsOfATrial(t *testing.T) {
	for name, returns := range map[string]bool{"in a third directory": false, "in the first directory": true} {
		t.Run(name, func(t *testing.T) {
			a, member, trial := listening(t), listening(t), listening(t)
			topology := topologyOf(cluster.Release4, a, member)
			_ = a.transport.Close()
			if returns {
				member.mustStartAs(t, 2, topology)
				member = member.end(t)
			}
			trial.replace(t, topology)
			topology = reported(topology, trial, cluster.Release5)
			trial.end(t)
			member.mustStartAs(t, 2, reported(topology, member, cluster.Release4))
			if own, dead := member.runs().Own(), trial.runs().Own(); !own.Outranks(dead) {
				t.Errorf("%+v does not outrank %+v", own, dead)
			}
		})
	}
}

func TestACopyFromBeforeTheUpgradeTakesThePlace(t *testing.T) {
	a, original, copied := listening(t), listening(t), listening(t)
	before := topologyOf(cluster.Release4, a, original)
	original.mustStartAs(t, 2, before.Next())
	a.mustStartAs(t, 1, reported(before.Next(), original, cluster.Release5))
	a.runs().Learn(original.runs().Own())
	original.end(t)
	if err := copied.startAs(t, 2, before); err != nil || !copied.runs().Own().Outranks(original.runs().Own()) {
		t.Errorf("got %v", err)
	}
}

func TestADiskIsPutBackWhereAnOlderReleaseMovedItsMember(t *testing.T) {
	a, first, trial := listening(t), listening(t), listening(t)
	before := topologyOf(cluster.Release4, a, first)
	first.mustStartAs(t, 2, before)
	putBack := first.end(t)
	trial.replace(t, before)
	a.mustStartAs(t, 1, reported(reported(before, trial, cluster.Release5), putBack, cluster.Release4))
	a.runs().Learn(trial.runs().Own())
	trial.end(t)
	if err := putBack.startAs(t, 2, before); err != nil || !putBack.runs().Own().Outranks(trial.runs().Own()) {
		t.Errorf("got %v", err)
	}
}

func TestDeletingRunsGivesThePlaceBackBeforeTheVersionRises(t *testing.T) {
	for name, upgraded := range map[string]bool{"an upgraded directory": true, "one from an older release": false} {
		t.Run(name, func(t *testing.T) {
			a, old, heir := listening(t), listening(t), listening(t)
			before := topologyOf(cluster.Release4, a, old)
			if upgraded {
				old.mustStartAs(t, 2, before)
				old = old.end(t)
			}
			a.mustStartAs(t, 1, reported(before, heir, cluster.Release5))
			heir.replace(t, before)
			a.runs().Learn(heir.runs().Own())
			heir.end(t)
			for range 2 { // a supervisor starts it again
				if err := old.startAs(t, 2, before); !errors.Is(err, ErrReplaced) {
					t.Fatalf("the old directory gets %v", err)
				}
				old = old.end(t)
			}
			if err := os.Remove(old.path(roster.File)); err != nil {
				t.Fatal(err)
			}
			if err := old.startAs(t, 2, before); err != nil || !old.runs().Own().Outranks(heir.runs().Own()) {
				t.Errorf("with no runs it gets %v", err)
			}
		})
	}
}

// The seed has a newer topology than the successor began with, and has never met the successor.
func TestAReplacedDirectoryThatMovesUnawaresStaysOutranked(t *testing.T) {
	a, old, heir := listening(t), listening(t), listening(t)
	before := topologyOf(cluster.Release5, a, old)
	a.mustStartAs(t, 1, before)
	old.replace(t, before)
	moved := old.end(t)
	heir.replace(t, before)
	heir.end(t)
	a.lobby.member.Load().topology = reported(before, heir, cluster.Release5)
	moved.mustStartAs(t, 2, before)
	if own, successor := moved.runs().Own(), heir.runs().Own(); !successor.Outranks(own) {
		t.Errorf("%+v has taken the place from %+v", own, successor)
	}
}
