package state

import (
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// A part can reach its leader long after its gateway has given up, and after the sender has deleted whatever it may have
// stored. So a delete begins with a Bar, after which the group takes a part only on word that its gateway still waited then.

func (*Bar) apply(s *State, stated []byte) *Result {
	s.bars.add(s.Applied, s.LastBar, stated)
	s.LastBar = s.Applied
	return &Result{}
}

// Bars reports whether a delete has begun since a part was last known to be awaited. awaited is Write.Awaited.
func (c Counters) Bars(awaited uint64) bool { return awaited != 0 && awaited <= c.LastBar }

// Touches reports whether the target names a point of a part, as a gateway sends it.
func (t *Target) Touches(part []byte) bool {
	exact := make(map[series.Series]bool, len(t.Exact))
	for _, name := range t.Exact {
		exact[name] = true
	}
	reader := batch.Scan(part)
	defer reader.Close()
	for reader.Next() {
		if !slices.ContainsFunc(reader.T, func(at int64) bool { return t.First <= at && at <= t.Last }) {
			continue
		}
		name := series.Series{Name: string(reader.Name), Device: string(reader.Device)}
		if (exact[name] || exact[name.Numbers()] || slices.ContainsFunc(t.Selectors, func(sel selector.Selector) bool { return sel.Matches(name) })) && t.allows(name) {
			return true
		}
	}
	return false
}
