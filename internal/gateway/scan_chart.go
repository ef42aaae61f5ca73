package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// derivedChart is the part of a chart that has its derived series.
type derivedChart struct {
	*scanning
	spec stitch.Spec
	cost admission.Cost
}

// planDerived adds the bytes of a chart's derived series to the bill of its stored ones, or refuses the chart.
func (q *query) planDerived(ctx context.Context, bill *wire.Bill) (*derivedChart, error) {
	s, err := q.planScan(ctx, q.derivedItems(), q.spec.Last())
	if err != nil {
		return nil, err
	}
	d := &derivedChart{scanning: s, spec: q.spec, cost: admission.Cost{Bytes: s.bytes}}
	if d.spec.GapNanos > 0 {
		d.spec.MaxGaps = mostGaps(bill.Series+int64(len(s.lines)), q.spec.Points)
	}
	var shown int64
	for _, l := range s.lines {
		var points int64
		for _, span := range l.spans {
			points += span.Most()
		}
		d.cost.Bytes += wire.SeriesBytes + d.spec.WholeBytes(points, len(l.spans)) + d.spec.GapBytes(points, len(l.spans))
		shown += min(points, int64(q.spec.Points))
	}
	d.cost.Cores = time.Duration(shown)*pointTime + wire.WorkTime(s.work)
	if d.counts() {
		d.cost.Cores += wire.WorkTime(s.work)
	}
	what := fmt.Sprintf("%d derived and %d stored series with points=%d", len(s.lines), bill.Series, q.spec.Points)
	if bill.Bytes += d.cost.Bytes; bill.Bytes > chart.BudgetBytes {
		return nil, wire.OverBudget(bill.Bytes, "%s need %.1f MiB, and a request may use %d MiB; about %s of the series would fit, or fewer points or a shorter range",
			what, float64(bill.Bytes)/(1<<20), chart.BudgetBytes>>20, share(chart.BudgetBytes, bill.Bytes))
	}
	q.resolved = slices.Concat(q.resolved, s.groups)
	return d, q.checkTime(what, d.cost)
}

// counts reports whether a pass must count the points before another can pick from them.
func (d *derivedChart) counts() bool { return d.spec.Method != chart.M4 || d.spec.GapNanos > 0 }

// addLines adds the derived series to sorted lines.
func (d *derivedChart) addLines(ctx context.Context, out *lineBuffers) error {
	lines, err := d.sample(ctx)
	if err == nil && d.q.neighbours {
		err = d.addNeighbours(ctx, lines)
	}
	if err != nil {
		return err
	}
	for i := range lines {
		if line := &lines[i]; line.RawPoints > 0 || line.Before != nil {
			out.add(line)
			out.bytes += wire.SeriesBytes + int64(len(line.T))*stitch.PointBytes
		}
	}
	out.lines = withExact(out.lines, nil)
	return nil
}

// sample returns a chart for each of d.lines.
func (d *derivedChart) sample(ctx context.Context) ([]chart.Line, error) {
	if err := d.carry(ctx, d.spans()); err != nil {
		return nil, err
	}
	censuses, charts := make([]*stitch.Census, len(d.lines)), make([]*stitch.Chart, len(d.lines))
	for i, l := range d.lines {
		censuses[i] = stitch.NewCensus(&d.spec, len(l.spans))
		for k := 0; k < len(l.spans) && !d.counts(); k++ {
			censuses[i].Pieces[k] = stitch.Piece{First: l.spans[k].First, Last: l.spans[k].Last, Count: l.spans[k].Most()}
		}
	}
	if d.counts() {
		if err := d.runJobs(ctx, censuses, func(i int) stitch.Job { return censuses[i] }); err != nil {
			return nil, err
		}
	}
	for i := range d.lines {
		charts[i] = stitch.NewChart(&d.spec, censuses[i].Pieces, stitch.Strategy{Way: stitch.WayFor(len(d.lines[i].spans), len(d.lines), len(d.q.topo.Nodes))})
	}
	if err := d.runJobs(ctx, censuses, func(i int) stitch.Job { return charts[i] }); err != nil {
		return nil, err
	}
	lines := make([]chart.Line, len(d.lines))
	for i, l := range d.lines {
		line, n := &lines[i], charts[i].Len()
		line.Series, line.RawPoints = l.Series, charts[i].RawPoints()
		line.T, line.V = charts[i].Result(make([]int64, 0, n), make([]float64, 0, n))
		if d.spec.GapNanos == 0 {
			continue
		}
		var ok bool
		if line.Gaps, ok = censuses[i].Gaps(); !ok {
			return nil, tooManyGaps(l.Series, &d.spec)
		}
	}
	return lines, nil
}

// runJobs runs a job for each line to its end, all in the same rounds.
func (d *derivedChart) runJobs(ctx context.Context, censuses []*stitch.Census, jobOf func(line int) stitch.Job) error {
	for {
		var round stitch.Round
		var steps []scanStep
		var askers []stitch.Job
		for i, l := range d.lines {
			jobOf(i).Ask(&round)
			for _, step := range round.Steps[len(steps):] {
				span, piece := l.spans[step.Piece], censuses[i].Pieces[step.Piece]
				task := wire.ScanTask{Work: span.Work(), Question: step.Question, Count: piece.Count, LastPoint: piece.Last}
				if !step.ReadsAll() {
					task.Work = min(task.Work, 200+4*task.Work*int64(len(l.spans))/int64(d.spec.Points))
				}
				steps, askers = append(steps, scanStep{span, task}), append(askers, jobOf(i))
			}
		}
		err := d.run(ctx, &wire.ScanRequest{Op: wire.ScanChart, Spec: wire.SpecOf(&d.spec)}, steps, func(i int, result *wire.Scanned) error {
			return round.Steps[i].Accept(askers[i], result.Data)
		})
		if err != nil || len(steps) == 0 {
			return err
		}
	}
}

func (d *derivedChart) addNeighbours(ctx context.Context, lines []chart.Line) error {
	before, err := d.lookBack(ctx, d.spec.Start)
	if err != nil {
		return err
	}
	var shown []*scan.Line
	for i, l := range d.lines {
		if found := before[l.Line]; found.Has {
			lines[i].Before = &found.Point
		}
		if lines[i].Before != nil || lines[i].RawPoints > 0 {
			shown = append(shown, l.Line)
		}
	}
	after, err := d.lookAhead(ctx, shown, d.spec.End)
	for i, l := range d.lines {
		if found := after[l.Line]; found.Has {
			lines[i].After = &found.Point
		}
	}
	return err
}
