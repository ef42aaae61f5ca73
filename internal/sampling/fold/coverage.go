package fold

import (
	"math/big"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Coverage is the share of a window, as cut to the range, in which a value holds. For a group it is the mean of its series' shares,
// which is all their held time over that many windows. A series that holds no value in a window has a share of 0 there.

var coverage = Op(chart.Coverage.String())

// HasCoverage reports whether a reducer is that. It needs cluster.Version7, and only Collector.Table gives it.
func (p *Plan) HasCoverage() bool { return slices.Contains(p.Reducers, Reducer{Op: coverage}) }

// SetMembers tells how many series the groups have. It is needed for the coverage of a plan that is not Apart.
func (c *Collector) SetMembers(byGroup map[series.Series]int64) { c.members = byGroup }

// appendCoverage takes how long values hold in each of a group's windows, which are the last of an answer.
func (c *Collector) appendCoverage(out *chart.Aggregates, group series.Series, held []exact.Int128) {
	members := max(1, c.members[group])
	for i, start := range out.T[len(out.T)-len(held):] {
		_, last := c.plan.Of(start)
		length := uint64(min(last, out.End-1)-start) + 1
		out.Values[chart.Coverage] = append(out.Values[chart.Coverage], share(held[i], length, members))
	}
}

// share returns held / (length * members), rounded once.
func share(held exact.Int128, length uint64, members int64) float64 {
	const exactUpTo = 1 << 53
	if length <= exactUpTo/uint64(members) { // both are float64s, as held is no more
		return float64(held.Lo) / float64(length*uint64(members))
	}
	whole := new(big.Int).SetUint64(length)
	return quotient(held.Big(new(big.Int)), 0, whole.Mul(whole, big.NewInt(members)))
}
