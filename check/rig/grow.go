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

// grow adds nodes until the groups split. After every few splits it harms one of the nodes that have just had one.
func (s *strike) grow() error {
	for len(s.members) < growthNodes {
		if err := s.aside("grow, join", nil, (*strike).join); err != nil {
			return err
		}
	}
	harms := []struct {
		name    string
		inflict func(*strike) error
	}{
		{"grow, kill", func(s *strike) error { return s.down(time.Second, nil) }},
		{"grow, pause", func(s *strike) error { s.freeze(time.Second); return nil }},
		{"grow, empty disk", (*strike).emptyDisk},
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
		name, harm := replicas[s.random.IntN(len(replicas))], harms[turn%len(harms)]
		victim := slices.IndexFunc(s.nodes, func(n *node) bool { return n.name == name })
		if err := s.aside(harm.name, []int{victim}, harm.inflict); err != nil {
			return err
		}
	}
	return s.awaitStatus(settled)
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
