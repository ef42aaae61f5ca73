package rig

import (
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/api/admin"
)

// At growthNodes a cluster that was born small doubles its groups, to grownGroups.
const growthNodes, grownGroups = 12, 32

// harms are done to single nodes in the middle of a long change.
var harms = []struct {
	name    string
	inflict func(*strike) error
}{
	{"kill", func(s *strike) error { return s.down(time.Second, nil) }},
	{"pause", func(s *strike) error { s.freeze(time.Second); return nil }},
	{"empty disk", (*strike).emptyDisk},
}

// grow adds nodes until the groups split. After every few splits it harms one of the nodes that have just had one.
func (s *strike) grow() error {
	for len(s.members) < growthNodes {
		if err := s.aside("grow, join", nil, (*strike).join); err != nil {
			return err
		}
	}
	for groups, turn := grownGroups/2, s.random.IntN(len(harms)); groups < grownGroups; turn++ {
		var replicas []string
		err := s.awaitStatus(func(st *admin.Status) bool {
			grown := st.Groups > groups
			groups, replicas = st.Groups, st.Replicas[len(st.Replicas)-1].Replicas
			return grown
		})
		if err != nil {
			return err
		}
		if err := s.harmOne("grow", replicas, turn); err != nil {
			return err
		}
	}
	return s.awaitStatus(settled)
}

// harmOne does the harm whose turn it is to one of the named nodes.
func (s *strike) harmOne(during string, names []string, turn int) error {
	name, harm := names[s.random.IntN(len(names))], harms[turn%len(harms)]
	victim := slices.IndexFunc(s.nodes, func(n *node) bool { return n.name == name })
	return s.aside(during+", "+harm.name, []int{victim}, harm.inflict)
}

// aside causes a fault of its own in the middle of this one, and returns once its nodes are ready.
func (s *strike) aside(kind string, nodes []int, inflict func(*strike) error) error {
	record, second := s.Client.Record, *s
	second.Fault = &history.Fault{Kind: kind, Nodes: nodes, From: record.Now()}
	err := inflict(&second)
	err = errors.Join(err, s.await(s.ctx, second.Nodes...))
	second.To = record.Now()
	record.Fault(second.Fault)
	return err
}
