package gateway

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
)

// A derived series' nearest point outside a range, or the value that it carries in, may lie any way off: the turbine may have
// stood still for a month. A search therefore plans ever longer times, and goes through their spans from the nearest on.
var searchReaches = []uint64{uint64(10 * time.Minute), uint64(24 * time.Hour), math.MaxUint64}

// search is one on one side of a range.
type search struct {
	back  bool
	open  []*scan.Line
	found map[*scan.Line]derive.Carry // has the lines that are settled
}

// see takes what the nearest time of a line that it has not seen yet has.
func (f *search) see(l *scan.Line, nearest derive.Carry, trace derive.Trace, settled bool) {
	if l.Item.Holds {
		nearest, settled = trace.Tail, settled || trace.Breaks
	}
	if _, known := f.found[l]; !known && (settled || nearest.Has) {
		f.found[l] = nearest
	}
}

func (f *search) settled(l *scan.Line) bool {
	_, known := f.found[l]
	return known
}

func (f *search) goesOn() bool {
	f.open = slices.DeleteFunc(f.open, f.settled)
	return len(f.open) > 0
}

// lookBack returns each line's last point before the plan's range, which begins at t. If its values hold, that is the point whose
// value nothing but the request's hold has ended.
func (s *scanning) lookBack(ctx context.Context, t int64) (map[*scan.Line]derive.Carry, error) {
	f, start := &search{back: true, found: map[*scan.Line]derive.Carry{}}, t
	for _, l := range s.lines {
		f.open = append(f.open, l.Line)
	}
	for plan, reaches := s, searchReaches; t > math.MinInt64; reaches = reaches[1:] {
		if err := plan.seeRecent(ctx, f, t); err != nil {
			return nil, err
		}
		f.open = slices.DeleteFunc(f.open, func(l *scan.Line) bool { return derive.HeldUntil(t-1, l.Item.Hold) < start })
		if !f.goesOn() {
			break
		}
		from := t - int64(min(reaches[0], uint64(t-math.MinInt64)))
		var err error
		if plan, err = s.again(ctx, f.open, from, t-1); err == nil {
			err = plan.seeSpans(ctx, f)
		}
		if t = from; err != nil {
			return nil, err
		}
	}
	return f.found, nil
}

// heldInto returns the values that the lines' chains begin with. Programs that are Pointwise need none: their carries tell all.
func (s *scanning) heldInto(ctx context.Context, t int64) (map[*scan.Line]derive.Carry, error) {
	if s.q.has(cluster.Version8) {
		return nil, nil
	}
	return s.lookBack(ctx, t)
}

// lookAhead returns the first point that each of some lines has from t on.
func (s *scanning) lookAhead(ctx context.Context, lines []*scan.Line, t int64) (map[*scan.Line]derive.Carry, error) {
	f := &search{open: lines, found: map[*scan.Line]derive.Carry{}}
	for _, reach := range []uint64{searchReaches[0], math.MaxUint64} {
		if !f.goesOn() || t == math.MaxInt64 {
			break
		}
		to := t + int64(min(reach, uint64(math.MaxInt64-t)))
		plan, err := s.again(ctx, f.open, t, to)
		if err == nil {
			err = plan.seeSpans(ctx, f)
		}
		if t = to; err != nil {
			return nil, err
		}
	}
	return f.found, nil
}

// seeRecent settles the lines for which the inputs' last points before t are enough, as they are for most.
func (s *scanning) seeRecent(ctx context.Context, f *search, t int64) error {
	return s.settle(ctx, func() {
		for _, l := range f.open {
			if f.settled(l) {
				continue
			}
			if carried := s.lasts.Carried(s.sources, l, t, !l.Item.Holds); carried != nil {
				last, trace, settled := derive.Recent(&l.Item.Program, carried, t)
				if l.Item.Holds || !s.sources.SparesAt(l, last.T) { // only a span can tell whether that is a point
					f.see(l, last, trace, settled)
				}
			}
		}
	})
}

// seeSpans goes through the plan's spans, twice as many in each round, until each line is settled or has none left.
func (s *scanning) seeSpans(ctx context.Context, f *search) error {
	for _, l := range s.lines {
		if f.back {
			slices.Reverse(l.spans)
		}
	}
	for count := 1; ; count *= 2 {
		var spans []*scan.Span
		var work int64
		for _, l := range s.lines {
			if n := min(count, len(l.spans)); !f.settled(l.Line) {
				spans, l.spans = append(spans, l.spans[:n]...), l.spans[n:]
			}
		}
		steps, results := wholePass(spans), make([]*wire.Scanned, len(spans))
		for i := range steps {
			work += steps[i].Work
		}
		err := s.q.checkTime("the formulas have no point near the range, and finding the nearest would", admission.Cost{Cores: s.q.used + wire.WorkTime(work), Bytes: s.bytes})
		if err == nil {
			err = s.carry(ctx, spans)
		}
		if err == nil {
			err = s.run(ctx, &wire.ScanRequest{Op: wire.ScanEnds}, steps, keepIn(results))
		}
		if err != nil || len(spans) == 0 {
			return err
		}
		for i, result := range results {
			nearest := result.Carried[0]
			if f.back {
				nearest = result.Carried[1]
			}
			f.see(spans[i].Line, nearest.Derive(), result.Trace(), false)
		}
	}
}

func keepIn(results []*wire.Scanned) func(int, *wire.Scanned) error {
	return func(i int, result *wire.Scanned) error {
		results[i] = result
		return nil
	}
}
