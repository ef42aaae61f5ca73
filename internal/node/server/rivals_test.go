package server

import (
	"context"
	"errors"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// hearing is a member, d, that is not at work, and a caller that claims the place of a. The control group is a, b and c, which are at
// work under the process of b. All but d are stand-ins, which say what the fields hold.
type hearing struct {
	topology *cluster.Topology
	holders  [3]roster.Run
	fellows  [3]welcome
	accepted roster.Run // by c
	caller   welcome
	own      roster.Run
	relayed  []roster.Run
}

func (h *hearing) verdict(t *testing.T, arrange func(*hearing)) error {
	var nodes []cluster.Node
	peers, d, caller := []*server{listening(t), listening(t), listening(t)}, listening(t), listening(t)
	for i, s := range append(peers, d) {
		nodes = append(nodes, cluster.Node{Name: "abcd"[i : i+1], Addr: s.self.Addr})
	}
	h.topology = placement.NewTopology(7, nodes, 1, 1)
	h.topology.ClusterVersion, h.topology.Control.Replicas = cluster.Release5, []cluster.NodeID{1, 2, 3}
	for i, s := range peers {
		h.holders[i] = roster.Run{Node: cluster.NodeID(i + 1), Addr: s.self.Addr, Started: 1, Process: uint64(i + 1)}
		h.fellows[i] = welcome{ClusterID: 7, ID: cluster.NodeID(i + 1), Process: uint64(i + 1), AtWork: true, Leader: 2}
	}
	h.own = roster.Run{Node: 1, Moved: 1, Addr: caller.self.Addr, Started: 2, Process: 9}
	h.caller = welcome{ClusterID: 7, Name: "a", Process: 9, Control: []roster.Run{h.own, h.holders[1], h.holders[2]}}
	arrange(h)
	methodHello.Handle(caller.transport, func(context.Context, *hello) (*welcome, error) { return &h.caller, nil })
	for i, s := range peers {
		methodHello.Handle(s.transport, func(_ context.Context, asked *hello) (*welcome, error) {
			w := h.fellows[i]
			if i == 2 && asked.About == h.accepted.Node {
				w.Highest = h.accepted
			} else if int(asked.About) <= len(h.holders) {
				w.Highest = h.holders[asked.About-1]
			}
			return &w, nil
		})
	}
	d.mustStartAs(t, 4, h.topology)
	d.runs().Learn(h.holders[:]...)
	return d.lobby.vet(caller.self.Addr, h.own, h.relayed...)
}

func (h *hearing) callerWorksUnder(leader uint64) { h.caller.AtWork, h.caller.Leader = true, leader }

func (h *hearing) callerIsNew() { h.own.Node, h.caller.Name, h.caller.Control = 5, "x", nil }

// callerHasOthersElsewhere leaves only the addresses to go by, since a is down and the caller is not at work.
func (h *hearing) callerHasOthersElsewhere() {
	h.fellows[0].AtWork, h.fellows[0].Leader = false, 0
	h.caller.Control[1].Addr, h.caller.Control[1].Moved = "127.0.0.1:b", 1
	h.caller.Control[2].Addr, h.caller.Control[2].Moved = "127.0.0.1:c", 1
}

func TestWhoIsTakenForACopy(t *testing.T) {
	for name, c := range map[string]struct {
		refused bool
		arrange func(*hearing)
	}{
		"a clone of a member at work":     {true, func(*hearing) {}},
		"the successor of one cut off":    {false, func(h *hearing) { h.fellows[0].AtWork = false }},
		"a successor that c has accepted": {false, func(h *hearing) { h.accepted = h.own }},
		"a successor under their leader":  {false, func(h *hearing) { h.callerWorksUnder(2) }},
		"b, which has restarted and relays a successor": {false, func(h *hearing) {
			h.own, h.relayed = h.holders[1], []roster.Run{h.own}
			h.own.Started++
		}},
		"a copy of one node": {true, func(h *hearing) {
			h.callerWorksUnder(9)
			h.caller.Control, h.fellows[0].AtWork, h.fellows[0].Leader = []roster.Run{h.own}, false, 0
		}},
		"a copy that is starting": {true, (*hearing).callerHasOthersElsewhere},
		"a copy that has a lower run": {true, func(h *hearing) {
			h.callerHasOthersElsewhere()
			h.caller.Control[0].Moved = -1
			h.caller.Control[2] = h.holders[2]
		}},
		"a copy's new node":             {true, func(h *hearing) { h.callerIsNew(); h.callerWorksUnder(9) }},
		"a copy's new node that starts": {true, (*hearing).callerIsNew},
		"a new node":                    {false, func(h *hearing) { h.callerIsNew(); h.callerWorksUnder(2) }},
		"a new node that c lists":       {false, func(h *hearing) { h.callerIsNew(); h.fellows[2].Listed = "x" }},
		"a new node after a has overridden b and c": {false, func(h *hearing) {
			h.callerIsNew()
			h.callerWorksUnder(1)
			h.fellows[0].Leader = 1
		}},
		"a new node while no fellow works": {false, func(h *hearing) {
			h.callerIsNew()
			h.callerWorksUnder(9)
			for i := range h.fellows {
				h.fellows[i].AtWork, h.fellows[i].Leader = false, 0
			}
		}},
		"a copy while the version is held": {true, func(h *hearing) { h.callerWorksUnder(9); h.topology.ClusterVersion = cluster.Release4 }},
	} {
		t.Run(name, func(t *testing.T) {
			if err := new(hearing).verdict(t, c.arrange); (err != nil) != c.refused {
				t.Errorf("got %v", err)
			}
		})
	}
}

// A refusal beside an older release would let both processes of a member be heard.
func TestACopyBesideAnOlderRelease(t *testing.T) {
	var broken error
	if new(hearing).verdict(t, func(h *hearing) {
		h.callerWorksUnder(9)
		h.topology.ClusterVersion, h.topology.Nodes[2].Newest = cluster.Release4, cluster.Release4
	}) == nil {
		broken = errors.New("the copy was accepted, though the original is at work")
	}
	knownbug.Expect(t, "copy_in_held_upgrade_ends_original", broken)
}
