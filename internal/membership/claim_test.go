package membership

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

// In each case a, b and c were at the addresses of their names, in site 5, and the process wants the place of a.
func TestClaims(t *testing.T) {
	const home, later, fresh, process = 5, 6, 1000, 50
	last := run{Node: 1, Addr: "a", Seat: 10, Started: 10}
	since := func(addr string, seat uint64) run { return run{Node: 1, Addr: addr, Seat: seat, Started: 20} }
	settled := func(addr string, id cluster.NodeID, site uint64, highest run) greeting {
		return greeting{addr: addr, welcome: &welcome{ClusterID: 7, Process: 99, ID: id, Site: site, Highest: highest}}
	}
	moving := func(addr string, process uint64) greeting {
		return greeting{addr: addr, welcome: &welcome{ClusterID: 7, Process: process, Site: home, Moving: true}}
	}
	starting := greeting{addr: "b", welcome: &welcome{ClusterID: 7, Process: 99, Site: home}}
	self, b, c := moving("x", process), settled("b", 2, home, last), settled("c", 3, home, last)
	type outcome struct {
		site         uint64 // zero if it does not run
		holder, heir string
	}
	for name, test := range map[string]struct {
		addr    string
		seeds   []string
		answers []greeting
		want    outcome
	}{
		"where it was, with nobody up":      {"a", []string{"b"}, nil, outcome{site: home}},
		"a move with nobody up":             {"x", []string{"b"}, nil, outcome{}},
		"a move that a seed lets in":        {"x", []string{"b"}, []greeting{b}, outcome{site: home}},
		"a move while its seeds are down":   {"x", []string{"b"}, []greeting{c}, outcome{site: home}},
		"a move beside a seed that starts":  {"x", []string{"x", "b"}, []greeting{self, starting}, outcome{}},
		"a move beside an older release":    {"x", []string{"b"}, []greeting{settled("b", 2, 0, last)}, outcome{site: home}},
		"a move of the only seed":           {"x", []string{"x"}, []greeting{self, b, c}, outcome{site: home}},
		"a copy of the only seed":           {"x", []string{"x"}, []greeting{self, c}, outcome{site: fresh}},
		"a move of all":                     {"x", []string{"x", "y", "z"}, []greeting{self, moving("y", 60)}, outcome{site: fresh}},
		"a move of all that another founds": {"x", []string{"x", "y", "z"}, []greeting{self, moving("y", 40)}, outcome{}},
		"a move of all, with few seeds up":  {"x", []string{"x", "y"}, []greeting{self}, outcome{}},
		"a move after the others":           {"x", []string{"y"}, []greeting{settled("y", 2, later, last)}, outcome{site: later}},
		"a copy with the original's seeds":  {"x", []string{"y"}, []greeting{settled("y", 2, firstSite, last)}, outcome{}},
		"a later site that is no seed":      {"x", []string{"b"}, []greeting{settled("c", 3, later, last)}, outcome{}},
		"a clone of a member that answers":  {"x", []string{"b"}, []greeting{b, settled("a", 1, home, last)}, outcome{holder: "a"}},
		"a copy beside its original":        {"x", []string{"y"}, []greeting{settled("y", 2, later, last), settled("a", 1, home, last)}, outcome{site: later}},
		"a successor beside the one before": {"a", nil, []greeting{settled("w", 1, home, since("w", 9))}, outcome{site: home}},
		"an old clone and one node":         {"x", []string{"b"}, []greeting{settled("b", 2, home, since("a", 10))}, outcome{}},
		"an old clone and two nodes":        {"x", []string{"b"}, []greeting{settled("b", 2, home, since("a", 10)), c}, outcome{site: home}},
		"a directory that was replaced":     {"x", []string{"b"}, []greeting{settled("b", 2, home, since("w", 11))}, outcome{heir: "w"}},
		"an old disk where the member is":   {"w", []string{"b"}, []greeting{settled("b", 2, home, since("w", 11))}, outcome{site: home}},
	} {
		topology := &cluster.Topology{
			ClusterID: 7, Nodes: []cluster.Node{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}},
			Control: cluster.Group{Replicas: []cluster.NodeID{1, 2, 3}},
		}
		v := (&claim{
			self: run{Node: 1, Addr: test.addr, Started: fresh, Process: process}, last: last, site: home,
			topology: topology, saved: true, seeds: test.seeds, answers: test.answers,
		}).judge()
		if got := (outcome{v.site, v.holder, v.heir.Addr}); got != test.want || (v.waitFor != "") != (got == outcome{}) {
			t.Errorf("%s: got %+v, want %+v", name, v, test.want)
		}
	}
}

// The copy has begun a run at another address, and was stopped before the cluster had recorded that.
func TestACopyThatRanBeforeGivesWayToItsRunningOriginal(t *testing.T) {
	c := &claim{
		self: run{Node: 1, Addr: "x", Started: 30, Process: 1}, last: run{Node: 1, Addr: "x", Moved: 10, Started: 10}, site: firstSite,
		topology: &cluster.Topology{ClusterID: 7, Nodes: []cluster.Node{{ID: 1, Addr: "a"}}}, saved: true,
		answers: []greeting{{addr: "a", welcome: &welcome{ClusterID: 7, Process: 2, ID: 1, Site: firstSite, Highest: run{Node: 1, Addr: "a", Started: 20}}}},
	}
	if v := c.judge(); v.holder != "a" {
		t.Errorf("got %+v", v)
	}
}
