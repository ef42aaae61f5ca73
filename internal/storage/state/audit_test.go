package state

import (
	"testing"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

func TestAnAuditFindsAReplicaThatDiffers(t *testing.T) {
	for name, harm := range map[string]func(*State){
		"":           func(s *State) { _ = s.Restore(s.Applied, s.Snapshot()) },
		"a value":    func(s *State) { data := s.index.series[3].head.Own(); data[len(data)-1]++ },
		"a cut-off":  func(s *State) { s.index.series[0].keepFrom = 0 },
		"a counter":  func(s *State) { s.Floor++ },
		"an old job": func(s *State) { s.jobs = append(s.jobs, 1) },
	} {
		leader, follower := script{New(0)}, script{New(0)}
		both := func(e Entry, rest []byte) *Result {
			follower.apply(e, rest)
			return leader.apply(e, rest)
		}
		audit := func() {
			both(&Audit{}, nil)
			for leader.Hash() {
			}
			hash, _ := leader.HashAt(leader.Applied)
			both(&Compare{Index: leader.Applied, Hash: hash}, nil)
			for follower.Hash() {
			}
		}
		both(&Write{ID: WriteID{Low: 1}}, fleetPart(3, 2, 5).Data)
		harm(follower.State)
		audit()
		if differs := follower.DiffersAt() == 2; differs != (name != "") || leader.DiffersAt() != 0 || leader.LastChange != 1 {
			t.Errorf("%q: the follower differs at %d, the leader at %d", name, follower.DiffersAt(), leader.DiffersAt())
		}
		if err := follower.Restore(leader.Applied, leader.Snapshot()); err != nil {
			t.Fatal(err)
		}
		if audit(); follower.DiffersAt() != 0 {
			t.Errorf("%q: a rebuilt follower still differs", name)
		}
	}
}

// A later release may read a selector otherwise, or not at all.
func TestParsedRulesIgnoreTheirText(t *testing.T) {
	s := script{New(0)}
	s.apply(&Write{}, fleetPart(1, 2, 5).Data)
	conditions := []selector.Condition{{Label: series.NameLabel, Values: []string{s.index.series[1].name}}}
	s.apply(&Retain{Rules: []Rule{{Selector: "{unreadable", KeepFrom: 9, Parsed: true, Conditions: conditions}}}, nil)
	for range 2 {
		if first, second := s.index.series[0], s.index.series[1]; first.keepFrom == 9 || second.keepFrom != 9 || second.rule != 0 {
			t.Errorf("the series are kept from %d and %d, want only the second from 9", first.keepFrom, second.keepFrom)
		}
		if err := s.Restore(s.Applied, s.Snapshot()); err != nil {
			t.Fatal(err)
		}
	}
}
