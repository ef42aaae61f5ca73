package scan

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/fold"
)

const (
	// spanPoints is about the most input points of a span: a few milliseconds of work, so that cores and copies can share a line.
	spanPoints = 2 << 20
	// spanSources is how many sources make a span too long to take the next in. Their files are all open at once.
	spanSources = 64
	// MostSpans is more than the budget has room for.
	MostSpans = chart.BudgetBytes / (spanBytes + feedBytes)

	spanBytes, feedBytes = 256, 96
)

// Span is a time of a line that one node works out.
type Span struct {
	scatter.Sites
	Line        *Line
	First, Last int64
	Carried     []derive.Carry   // of each input, once Lasts has found them
	sources     [][]*Source      // of each input, and then of each ender
	spared      [][]derive.Carry // likewise, the spared values whose times lie in the span
	enders      []ender          // that have points in it
}

// Size returns about how many points the span reads, and about the most that it gives.
func (s *Span) Size() (read, given int64) {
	for i, sources := range s.sources {
		var n int64
		for _, source := range sources {
			n += source.likely(s.First, s.Last)
		}
		if read += n; s.Line.Item.Expr.Names(i) {
			given += n
		}
	}
	return read, given
}

// Work returns that of one pass, in the unit of wire.WorkTime.
func (s *Span) Work() int64 {
	const sourceWork = 60
	read, _ := s.Size()
	return sourceWork*int64(1+s.countSources()) + s.Line.Item.Nanos(read)/fold.WorkNanos
}

func (s *Span) countSources() (n int) {
	for _, sources := range s.sources {
		n += len(sources)
	}
	return n
}

// Feeds reports whether every input that the line cannot do without has a source or a spared value, and some input of Expr has.
func (all Sources) Feeds(l *Line) (fed bool) {
	for i, name := range l.Inputs {
		_, known := all[name]
		if !known && !l.Item.Inputs[i].Optional {
			return false
		}
		fed = fed || known && l.Item.Expr.Names(i)
	}
	return fed
}

// Cut divides [first, last] of a line into spans. Unless the times between points matter, it leaves out those that can have no point.
func (all Sources) Cut(l *Line, first, last int64) (spans []*Span) {
	starts := all.seams(l, first, last)
	for k, start := range starts {
		end := last
		if k+1 < len(starts) {
			end = starts[k+1] - 1
		}
		next := all.span(l, start, end)
		if n := len(spans) - 1; n >= 0 && spans[n].mayTake(next) {
			spans[n] = all.span(l, spans[n].First, end)
		} else {
			spans = all.appendParts(spans, next)
		}
	}
	return slices.DeleteFunc(spans, func(s *Span) bool {
		_, given := s.Size()
		return given == 0 && !l.Item.Holds && !l.Item.Follows() && (!l.Item.Cuts || len(s.enders) == 0)
	})
}

// seams returns first, and the later times at which no file or head of the line's own device is in use. Another device's
// may be, unless a time just before will do for those too.
func (all Sources) seams(l *Line, first, last int64) []int64 {
	var placed []*Source
	for _, name := range l.Inputs {
		placed = append(placed, within(all[name].Sources, first, last)...)
	}
	for _, e := range all.enders(l) {
		placed = append(placed, within(all[e.name].Sources, first, last)...)
	}
	placed = slices.DeleteFunc(placed, (*Source).anywhere)
	slices.SortStableFunc(placed, func(a, b *Source) int { return cmp.Compare(a.First, b.First) })
	starts, reach, ownReach, hasOwn := []int64{first}, first, first, false
	for i, s := range placed {
		own := s.Plan.Series.Device == l.Series.Device
		if i > 0 && (s.First > reach || own && hasOwn && s.First > ownReach) {
			starts, hasOwn = append(starts, s.First), false
		}
		if reach = max(reach, s.Last); own {
			ownReach, hasOwn = max(ownReach, s.Last), true
		}
	}
	return starts
}

func (all Sources) span(l *Line, first, last int64) *Span {
	s := &Span{Line: l, First: first, Last: last, sources: make([][]*Source, len(l.Inputs))}
	for i := range l.Inputs {
		stored := all.ofInput(l, i)
		s.sources[i], s.spared = within(stored.Sources, first, last), append(s.spared, sparedIn(stored.spared, first, last))
	}
	for _, e := range all.enders(l) {
		sources, spared := within(all[e.name].Sources, first, last), sparedIn(all[e.name].spared, first, last)
		if len(sources)+len(spared) > 0 {
			s.sources, s.spared, s.enders = append(s.sources, sources), append(s.spared, spared), append(s.enders, e)
		}
	}
	s.Sites = sitesOf(s.sources)
	return s
}

// mayTake reports whether the span and the next are better one.
func (s *Span) mayTake(next *Span) bool {
	a, _ := s.Size()
	b, _ := next.Size()
	return a+b <= spanPoints && s.countSources() < spanSources &&
		(s.Nodes == nil || next.Nodes == nil || slices.Equal(s.NearNodes(), next.NearNodes()))
}

// appendParts appends a span, in equal parts if it is long.
func (all Sources) appendParts(dst []*Span, s *Span) []*Span {
	const mostParts = 4096
	read, _ := s.Size()
	if read <= spanPoints {
		return append(dst, s)
	}
	from, to := s.Reach()
	step, start := uint64(to-from)/uint64(min(read/spanPoints+1, mostParts))+1, s.First
	for ; uint64(to-from) >= step; start = from {
		from += int64(step)
		dst = append(dst, all.span(s.Line, start, from-1))
	}
	return append(dst, all.span(s.Line, start, s.Last))
}

// Bytes returns what some spans take beyond their sources: in memory, in requests, and for the runs that nodes will borrow.
func Bytes(spans []*Span) (bytes int64) {
	const borrowedPointBytes = 2
	type loan struct {
		*Source
		run uint32
		to  cluster.NodeID
	}
	lent := map[loan]bool{}
	for _, s := range spans {
		bytes += spanBytes + feedBytes*int64(len(s.sources))
		for _, source := range slices.Concat(s.sources...) {
			for _, run := range source.runs {
				at := slices.IndexFunc(s.NearNodes(), func(id cluster.NodeID) bool {
					return !slices.Contains(source.group.Files[run].Holders, id) && !lent[loan{source, run, id}]
				})
				if at >= 0 {
					lent[loan{source, run, s.Nodes[at]}] = true
					bytes += borrowedPointBytes * source.Count / int64(len(source.runs))
				}
			}
		}
	}
	return bytes
}

// Gap names the span in an error.
func (s *Span) Gap() cluster.Gap {
	return cluster.Gap{Series: s.Line.Series.String(), Start: s.First, End: max(s.Last, s.Last+1)}
}

// Most bounds the points that the span gives.
func (s *Span) Most() (points int64) {
	for i, sources := range s.sources {
		for k := 0; k < len(sources) && s.Line.Item.Expr.Names(i); k++ {
			points += sources[k].Count
		}
	}
	return points
}

// MostStates bounds the held values that begin in the span.
func (s *Span) MostStates() int64 {
	it, points := s.Line.Item, int64(0)
	if !it.Pointwise || len(it.Inputs) == 1 {
		return 1 + s.Most() + int64(len(slices.Concat(s.spared...)))
	}
	for i, sources := range s.sources {
		points += int64(1 + len(s.spared[i])) // with its carry
		for _, source := range sources {
			points += source.Count
		}
	}
	if slices.ContainsFunc(it.Inputs, func(in derive.Input) bool { return in.Optional }) { // one may begin where a hold ends
		return 2 * (points + int64(len(it.Inputs)))
	}
	return points
}

// Reach returns the part of the span that its sources cover, or its start if it has none.
func (s *Span) Reach() (first, last int64) {
	first, last = s.Last, s.First
	for _, source := range slices.Concat(s.sources...) {
		first, last = min(first, max(source.First, s.First)), max(last, min(source.Last, s.Last))
	}
	return min(first, last), last
}

// Lost names the parts of the span that depend on a source which is out of reach: from its start until the input's next source.
func (s *Span) Lost(file func(*cluster.FileRef) bool, home func(replicas []cluster.NodeID) bool) (gaps []cluster.Gap) {
	for _, sources := range s.sources {
		for k, source := range sources {
			if source.AtHome && home(source.group.Replicas) || slices.ContainsFunc(source.runs, func(run uint32) bool { return file(&source.group.Files[run]) }) {
				gap := s.Gap()
				if gap.Start = max(gap.Start, source.First); k+1 < len(sources) {
					gap.End = sources[k+1].First
				}
				gaps = append(gaps, gap)
			}
		}
	}
	return slices.DeleteFunc(gaps, func(g cluster.Gap) bool { return g.Start >= g.End }) // an export has passed those
}
