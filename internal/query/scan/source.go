package scan

import (
	"cmp"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// Group is a home group, as one plan of it has it.
type Group struct {
	At       wire.GroupAt
	Files    []cluster.FileRef
	Replicas []cluster.NodeID
}

// Source is a segment of a stored series.
type Source struct {
	*wire.Segment
	Plan  *wire.SeriesPlan
	group *Group
	runs  []uint32
	loose stitch.Points
}

// anywhere reports whether all its points have come with the plan.
func (s *Source) anywhere() bool { return len(s.runs) == 0 && !s.AtHome }

// likely returns about how many points it has in [first, last], which it overlaps.
func (s *Source) likely(first, last int64) int64 {
	share := (float64(uint64(min(s.Last, last)-max(s.First, first))) + 1) / (float64(uint64(s.Last-s.First)) + 1)
	return min(s.Count, int64(float64(s.Count-s.Excess)*share)+2)
}

// Sources has what the plans say of each series.
type Sources map[series.Series]Stored

// Stored is one series' sources, in time order, and the values that retention has spared of it.
type Stored struct {
	Sources []*Source
	spared  []derive.Carry
	ends    []int64 // see AddEnds
}

// sparedIn returns those of some ascending values whose times lie in [first, last].
func sparedIn(values []derive.Carry, first, last int64) []derive.Carry {
	values = values[sort.Search(len(values), func(i int) bool { return values[i].T >= first }):]
	return values[:sort.Search(len(values), func(i int) bool { return values[i].T > last })]
}

// ofInput returns what an input of a line reads. One that takes only a point at a row's very time has no spared value, which is no point.
func (all Sources) ofInput(l *Line, input int) Stored {
	stored := all[l.Inputs[input]]
	if l.Item.origins[input].sameTime {
		stored.spared = nil
	}
	return stored
}

// AddSpared takes a group's spared values, which must be for a later range than any added before.
func (all Sources) AddSpared(values []retention.Spared) {
	for _, one := range values {
		stored := all[one.Series]
		stored.spared = append(stored.spared, derive.Carry{Point: chart.Point{T: one.Value.T, V: one.Value.V}, Has: true})
		all[one.Series] = stored
	}
}

// SparesAt reports whether any input of a line has a spared value at a time.
func (all Sources) SparesAt(l *Line, t int64) bool {
	return slices.ContainsFunc(l.Inputs, func(name series.Series) bool { return len(sparedIn(all[name].spared, t, t)) > 0 })
}

// Add takes a group's plans, which must be for a later range than any added before.
func (all Sources) Add(g *Group, plans []wire.SeriesPlan) {
	for i := range plans {
		p := &plans[i]
		runs, loose, stored := p.Runs, p.Loose, all[p.Series]
		for k := range p.Segments {
			s := &p.Segments[k]
			size := int(s.Loose) * stitch.PointBytes
			stored.Sources = append(stored.Sources, &Source{s, p, g, runs[:s.Runs], loose[:size]})
			runs, loose = runs[s.Runs:], loose[size:]
		}
		all[p.Series] = stored
	}
}

// within returns those of a series' sources that overlap [first, last].
func within(sources []*Source, first, last int64) []*Source {
	sources = sources[sort.Search(len(sources), func(i int) bool { return sources[i].Last >= first }):]
	return sources[:sort.Search(len(sources), func(i int) bool { return sources[i].First > last })]
}

// sitesOf returns where some sources can be read together. The near nodes are those that have most of the points. No nodes
// means anywhere.
func sitesOf(inputs [][]*Source) (at scatter.Sites) {
	const mostNodes = 64
	held := map[cluster.NodeID]int64{}
	var home []cluster.NodeID
	var all int64
	for _, sources := range inputs {
		for _, s := range sources {
			if s.AtHome {
				home = s.group.Replicas
			}
			for _, run := range s.runs {
				all += 1 + s.Count/int64(len(s.runs))
				for _, id := range s.group.Files[run].Holders {
					if held[id] == 0 {
						at.Nodes = append(at.Nodes, id)
					}
					held[id] += 1 + s.Count/int64(len(s.runs))
				}
			}
		}
	}
	if home != nil {
		at.Nodes = slices.Clone(home)
	}
	slices.SortFunc(at.Nodes, func(a, b cluster.NodeID) int { return cmp.Or(cmp.Compare(held[b], held[a]), cmp.Compare(a, b)) })
	// Borrowing a short run costs less than leaving the work to one node, but not less than leaving it to two.
	shared := len(at.Nodes) > 1 && held[at.Nodes[1]] == all
	near := func(id cluster.NodeID) bool { return held[id] == all || !shared && 8*held[id] >= 7*held[at.Nodes[0]] }
	for at.Nodes = at.Nodes[:min(len(at.Nodes), mostNodes)]; at.Near < len(at.Nodes) && near(at.Nodes[at.Near]); {
		at.Near++
	}
	at.Copies = at.Near > 0 && 8*held[at.Nodes[0]] < 7*all
	return at
}
