package query

import (
	"fmt"
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	seriesBytes  = 1 << 10 // what a series costs with no points, beyond its name
	maxSeries    = chart.BudgetBytes / seriesBytes
	scratchBytes = 32        // for each chart point of the series that a core is working on
	gapAllowance = 256 << 10 // gaps in one answer, though each series may have as many as it has points
)

// class is a kind of query. Each waits in queues of its own.
type class uint8

const (
	planning  class = iota // not known yet
	panel                  // a few series
	dashboard              // up to a few hundred
	history                // the same, over very many raw points
	huge
	listing
	export
	sending // an answer that waits for its client
)

var classNames = [...]string{"planning", "panel", "dashboard", "history", "huge", "listing", "export", "sending"}

func (c class) String() string { return classNames[c] }

func classOf(b bill, points int) class {
	switch shown := min(float64(b.Series)*float64(points), float64(b.RawPoints)); {
	case shown > 400e3 || b.Series > 2000 || shown > 50e3*float64(b.Series):
		return huge
	case shown <= 50e3:
		return panel
	case b.RawPoints > 300e6:
		return history
	}
	return dashboard
}

func (b *bill) add(o bill) {
	*b = bill{b.Series + o.Series, b.RawPoints + o.RawPoints, b.Bytes + o.Bytes, b.FixedBytes + o.FixedBytes}
}

func (p *seriesPlan) size() (rawPoints int64, slices int) {
	for _, s := range p.Segments {
		rawPoints, slices = rawPoints+s.Count, slices+max(1, int(s.Runs))
	}
	return rawPoints, slices
}

// billFor charges a series by its slices, so that a refusal does not depend on which nodes are up.
func billFor(spec *stitch.Spec, p *seriesPlan) bill {
	raw, slices := p.size()
	if spec.Method == "" {
		return bill{Series: 1, RawPoints: raw}
	}
	fixed := int64(seriesBytes + 2*(len(p.Series.Name)+len(p.Series.Device)+len(p.Loose)))
	least := *spec
	least.Points = 0
	return bill{Series: 1, RawPoints: raw, Bytes: fixed + spec.Bytes(raw, slices), FixedBytes: fixed + least.Bytes(raw, slices)}
}

// price completes the groups' bills and the spec's gap limit, and refuses a chart that is over budget.
func (q *query) price(groups []*group) (bill, error) {
	var total bill
	for _, g := range groups {
		total.add(g.Bill)
	}
	if q.spec.GapNanos > 0 {
		q.spec.MaxGaps = max(min(q.spec.Points, math.MaxInt32), gapAllowance/int(max(1, total.Series)))
	}
	var gaps, longest int64
	for _, g := range groups {
		for i := range g.Series {
			raw, slices := g.Series[i].size()
			gaps, longest = gaps+q.spec.GapBytes(raw, slices), max(longest, raw)
		}
	}
	absent := seriesBytes * max(0, int64(len(q.scope.Exact))-total.Series)
	total.add(bill{Bytes: gaps + absent + scratchBytes*min(longest, int64(q.spec.Points)), FixedBytes: gaps + absent})
	if total.Bytes <= chart.BudgetBytes {
		return total, nil
	}
	advice := "a shorter range"
	if fit := total.Series * chart.BudgetBytes / total.Bytes; fit > 0 {
		advice = fmt.Sprintf("about %d of the series at a time", fit)
	}
	perPoint := total.Series*q.spec.BytesPerPoint() + scratchBytes
	if fit := (chart.BudgetBytes - total.FixedBytes) / perPoint; fit >= int64(q.spec.Method.MinPoints()) {
		advice += fmt.Sprintf(", or points=%d,", fit)
	}
	return total, overBudget(total.Bytes, "%d series with points=%d need %.1f MiB, and a request may use %d MiB; %s would fit",
		total.Series, q.spec.Points, float64(total.Bytes)/(1<<20), chart.BudgetBytes>>20, advice)
}

// spareBytes returns what a chart of many slices may reserve beyond its bill, to save rounds by guessing longer.
func spareBytes(b bill, method chart.Method) int64 {
	if method == chart.M4 || b.FixedBytes < 16<<10*b.Series {
		return 0
	}
	return min(8*b.FixedBytes, chart.BudgetBytes-b.Bytes, 16<<20)
}

func overBudget(needed int64, format string, args ...any) *cluster.Error {
	err := cluster.Errorf(cluster.OverBudget, format, args...)
	err.NeededBytes, err.LimitBytes = needed, chart.BudgetBytes
	return err
}

func tooManySeries() error {
	return overBudget((maxSeries+1)*seriesBytes, "the request names more than %d series; a few hundred at a time would fit", maxSeries)
}
