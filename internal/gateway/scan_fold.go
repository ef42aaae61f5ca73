package gateway

import (
	"context"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// scannedSeries is added to a line's place, to give the number by which the collector knows it.
const scannedSeries = 1 << 63

// scanFold is the part of a fold that is scanned: its derived series, and its stored ones too if the plan Carries.
type scanFold struct {
	*scanning
	plan    *fold.Plan
	names   []series.Series // of each line's group
	groups  []fold.Group    // the same
	lone    []bool          // of each line
	gave    []bool          // whether it has a point in the range, or holds a value there
	carried map[*scan.Line]derive.Carry
}

// planScanFold returns nil if nothing is to be scanned.
func (q *query) planScanFold(ctx context.Context, plan *fold.Plan) (*scanFold, error) {
	items, last := q.derivedItems(), q.spec.Last()
	if plan.Carries() && len(q.scope.Selectors)+len(q.scope.Exact) > 0 {
		items = append(items, scan.OfStored(q.scope, plan.Spec))
	}
	if len(items) == 0 {
		return nil, nil
	}
	for _, it := range items {
		if plan.Binned() {
			it.AddBeside(plan.Bins.Of, plan.Hold)
		} else if plan.Previous {
			it.Holds, it.Hold, last = true, plan.Hold, q.spec.End-1
		} else if plan.CutsLines() {
			it.Cuts, it.Hold = true, plan.Hold
		} else if plan.CutsRises() {
			it.CutRises()
		}
	}
	s, err := q.planScan(ctx, items, last)
	if err != nil {
		return nil, err
	}
	q.resolved = s.groups
	f, groupOf := &scanFold{scanning: s, plan: plan, lone: make([]bool, len(s.lines)), gave: make([]bool, len(s.lines))}, plan.Grouper()
	for _, l := range s.lines {
		f.names = append(f.names, groupOf(l.Series))
	}
	return f, nil
}

// size returns that of a span's sheets, and the work of making them from its points.
func (s *scanFold) size(span *scan.Span) (fold.Size, int64) {
	first, last := span.Reach()
	_, points := span.Size()
	size, work := s.plan.Stretch(first, last, points)
	if size = s.plan.Sheet(size); s.plan.Previous {
		if !s.plan.TakesPoints() {
			work = points / 16
		}
		held, _ := s.plan.Stretch(span.First, span.Last, s.plan.Touched(span.First, span.Last, chart.BudgetBytes))
		size.Add(s.plan.Sheet(held))
		work += 6 * held.Points
	}
	return size, work
}

func (s *scanFold) quote() *wire.Quote {
	quote := &wire.Quote{Bytes: s.bytes, Work: s.work}
	for i, l := range s.lines {
		part := wire.QuotedGroup{Hash: wire.GroupHash(s.names[i]), Series: 1}
		quote.Text = quote.Text || series.IsText(l.Series.Name)
		var all fold.Size
		for _, span := range l.spans {
			size, work := s.size(span)
			all.Add(size)
			quote.Work += work
		}
		if part.Size = wire.FoldSize(all); all.Stretches > 0 {
			quote.Groups = append(quote.Groups, part)
		}
	}
	return quote
}

// lineHold returns the hold that limits a line in the plan's total, or zero if none does.
func (s *scanFold) lineHold(l *scanLine) int64 {
	if s.plan.Previous || s.plan.CutsLines() {
		return l.Item.LineHold()
	}
	return 0
}

func (s *scanFold) noteLone(all *quotes) {
	for i, name := range s.names {
		s.lone[i] = all.groups[wire.GroupHash(name)].series == 1
	}
}

// scanPass gives the collector the sheets and ends of all lines.
func (f *folding) scanPass(ctx context.Context) (err error) {
	s := f.scan
	var steps []scanStep
	var owners []int
	for _, name := range s.names {
		s.groups = append(s.groups, f.collector.Group(name))
	}
	for i, l := range s.lines {
		for _, span := range l.spans {
			_, work := s.size(span)
			task := wire.ScanTask{Work: span.Work() + work, Lone: s.lone[i]}
			steps, owners = append(steps, scanStep{span, task}), append(owners, i)
		}
	}
	if err = s.carry(ctx, s.spans()); err == nil && s.plan.Previous {
		s.carried, err = s.heldInto(ctx, f.q.spec.Start)
	}
	if err != nil {
		return err
	}
	traces := make([]derive.Trace, len(steps))
	head := &wire.ScanRequest{Op: wire.ScanFold, Fold: wire.FoldSpecOf(s.plan.Spec), Allowance: f.allowance}
	head.Fold.Where, head.Fold.Operands = nil, nil // the items have them
	err = s.run(ctx, head, steps, func(k int, result *wire.Scanned) error {
		traces[k] = result.Trace()
		for _, sheet := range result.Sheets {
			f.addSheet(s.groups[owners[k]], sheet.Data)
			s.gave[owners[k]] = true
		}
		for i := range result.Ends {
			f.addEnds(s.groups[owners[k]], scannedSeries+uint64(owners[k]), s.lineHold(s.lines[owners[k]]), &result.Ends[i])
		}
		return f.checkAllowance()
	})
	if err == nil && s.plan.Previous {
		f.addCarried(traces)
	}
	return err
}

// addCarried folds the values that hold from one span into later ones. It takes the traces of all spans.
func (f *folding) addCarried(traces []derive.Trace) {
	folder := new(fold.Folder)
	folder.Reset(f.plan)
	for i, l := range f.scan.lines {
		chain := derive.Chain{Hold: l.Item.Hold, Tail: f.scan.carried[l.Line]}
		folder.Begin(false)
		for k, span := range l.spans {
			held := chain.Enter(span.First, span.Last, traces[k])
			folder.Held(held.First, held.Last, held.V)
		}
		folder.End()
		if sheet := folder.Sheet(); len(sheet) > 0 {
			f.addSheet(f.scan.groups[i], sheet)
			f.scan.gave[i] = true
		}
		traces = traces[len(l.spans):]
	}
}
