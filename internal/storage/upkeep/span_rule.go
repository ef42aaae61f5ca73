package upkeep

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A series' runs merge into the longest span that has been over for twice its length, lasts under an eighth of the
// series' retention, leaves a run of bounded size, and gives no node all of the series. They leave a span again
// once they are twice past its bound on retention or on size, or once a node has all of them.

const (
	// mostSpanPoints bounds the run of a span. Four weeks at 1 Hz fit, and so do 64 at one point in ten seconds.
	mostSpanPoints = 4 << 20
	retentionShare = 8
	// tolerance keeps a series that is near a bound from going to and fro.
	tolerance = 2
)

// spanRule is all that the choice of spans depends on, besides the slices.
type spanRule struct {
	sliceNanos int64
	now        int64 // the present window
	offloaded  int64 // the windows before this one are due for a store, or soon will be
	runPoints  int64 // the bound on a run
	jobPoints  int64
	calm       uint64 // a slice whose Added is later may be part of a load that goes on
	keepNanos  func(series uint32) int64
	holders    func(window int64) []cluster.NodeID
}

// spanned is a slice as the rule sees it.
type spanned struct {
	*file
	runs iter.Seq[manifest.RunInfo]
}

// respan is one job, which takes some series to other spans. The other series of its inputs stay in theirs.
type respan struct {
	span   cluster.Span // that the series enter or leave
	inputs []spanned
	leaves bool
	// lengths has the series that move. For those that leave, it has the length of their new spans. For the others it has
	// the longest that they may yet reach, and each length gets files of its own, so that later jobs read no others.
	lengths map[uint32]int64
	urgent  bool // overlapping runs lie on different nodes until it is done
	frees   bool // its series have points that are older than their retention
}

// ripe reports whether a span is old enough. Four windows merge early if they would otherwise go to a store one by one.
func (r *spanRule) ripe(span cluster.Span) bool {
	over := r.now - span.Last() - 1
	return over >= 2*span.Length || span.Length == cluster.SpanStep && over >= 0 && span.First < r.offloaded
}

// presence is what a series has in a span and in its parts.
type presence struct {
	points int64
	rate   int64 // points a window, in its densest part
	parts  int   // the different spans of its slices
	// These are the windows of its first point and its last.
	from, to int64
	// These are the windows from its first point to its last in the span's own slices, if it has any there.
	first, last int64
	stray       bool // a run of a part reaches into those windows
}

func (p *presence) inSpan() bool { return p.first <= p.last }

// presenceIn sums up the runs of some slices, which lie within a span.
func (r *spanRule) presenceIn(span cluster.Span, within []spanned) map[uint32]*presence {
	type part struct {
		span                cluster.Span
		points, first, last int64
	}
	all, parts := map[uint32]*presence{}, map[uint32]*part{}
	end := func(series uint32) {
		p, done := all[series], parts[series]
		p.points, p.parts = p.points+done.points, p.parts+1
		p.from, p.to = min(p.from, done.first), max(p.to, done.last)
		p.rate = max(p.rate, (done.points+done.last-done.first)/(done.last-done.first+1))
		if done.span == span {
			p.first, p.last = done.first, done.last
		} else if p.inSpan() && done.first <= p.last && p.first <= done.last {
			p.stray = true
		}
	}
	widestFirst := func(a, b spanned) int {
		return cmp.Or(cmp.Compare(b.Span().Length, a.Span().Length), cmp.Compare(a.Window, b.Window))
	}
	for _, f := range slices.SortedFunc(slices.Values(within), widestFirst) {
		for run := range f.runs {
			next := part{f.Span(), int64(run.Count), cluster.WindowOf(run.First, r.sliceNanos), cluster.WindowOf(run.Last, r.sliceNanos)}
			switch open := parts[run.Series]; {
			case open == nil:
				all[run.Series], parts[run.Series] = &presence{from: next.first, to: next.last, first: math.MaxInt64, last: math.MinInt64}, new(next)
			case open.span != next.span:
				end(run.Series)
				*open = next
			default:
				open.points, open.first, open.last = open.points+next.points, min(open.first, next.first), max(open.last, next.last)
			}
		}
	}
	for series := range parts {
		end(series)
	}
	return all
}

// longest returns the longest span that a series' rate and retention allow.
func (r *spanRule) longest(series uint32, p *presence) int64 {
	length, keep := int64(cluster.WidestSpan), r.keepNanos(series)
	for length > 1 && (p.rate*length > r.runPoints || keep != 0 && keep/retentionShare/length <= r.sliceNanos) {
		length /= cluster.SpanStep
	}
	return length
}

// outgrows reports whether a series must leave a span.
func (r *spanRule) outgrows(series uint32, p *presence, span cluster.Span) bool {
	return p.points > tolerance*r.runPoints || r.outlasts(span, r.keepNanos(series))
}

func (r *spanRule) outlasts(span cluster.Span, keepNanos int64) bool {
	return keepNanos != 0 && keepNanos/(retentionShare/tolerance)/span.Length < r.sliceNanos
}

// expires reports whether a series' retention has reached a window.
func (r *spanRule) expires(series uint32, window int64) bool {
	keep := r.keepNanos(series)
	return keep != 0 && window <= r.now-keep/r.sliceNanos
}

// survey chooses the next job within one of the widest spans.
type survey struct {
	*spanRule
	span   cluster.Span
	slices []spanned
	// beside returns the slices of the widest spans before and after.
	beside func() []spanned
	// beyond yields those of each other widest span, the nearest first.
	beyond iter.Seq[[]spanned]
	// hasSpace reports whether a span's holders can take files that free nothing.
	hasSpace func(cluster.Span) bool
	// confined notes that a series stays out of a span only because it has too few points beside it.
	confined bool
}

// next returns nil if all series lie where they should.
//
// A job that frees space comes before any that needs some, but for an urgent one that has it. Of the others
// it takes the widest span whose job is small enough and mostly moves points. So a load of sparse history is rewritten once,
// but dense series first leave the slices that they share with sparse ones, four windows at a time.
func (s *survey) next() *respan {
	var leaving, best, fallback *respan
	for span := range wideSpansIn(s.span) {
		within := slices.DeleteFunc(slices.Clone(s.slices), func(f spanned) bool {
			return !span.Has(f.Window) || f.Span().Length > span.Length
		})
		if own, narrower := divide(span, within); len(own) == 0 && (cmp.Or(leaving, best) != nil || len(narrower) == 0 || !s.ripe(span)) {
			continue
		}
		present := s.presenceIn(span, within)
		for _, job := range []*respan{s.strays(span, within, present), s.leavers(span, within, present)} {
			if job != nil && (job.frees || job.urgent && s.hasSpace(span)) {
				return job
			}
			if leaving == nil || job != nil && job.urgent && !leaving.urgent {
				leaving = job
			}
		}
		if cmp.Or(leaving, best) != nil {
			continue
		}
		if job := s.joiners(span, within, present); job != nil && s.pays(job) {
			best = job
		} else if job != nil && (fallback == nil || span.Length < fallback.span.Length) {
			fallback = job
		}
	}
	return cmp.Or(leaving, best, fallback)
}

// wideSpansIn yields a span and its parts of several windows: the widest first, and of those the latest.
func wideSpansIn(whole cluster.Span) iter.Seq[cluster.Span] {
	return func(yield func(cluster.Span) bool) {
		for length := whole.Length; length > 1; length /= cluster.SpanStep {
			for i := whole.Length/length - 1; i >= 0; i-- {
				if !yield(cluster.Span{First: whole.First + i*length, Length: length}) {
					return
				}
			}
		}
	}
}

func (s *survey) pays(job *respan) bool {
	var read, moved int64
	for _, f := range job.inputs {
		read += f.Points
		for run := range f.runs {
			if job.lengths[run.Series] != 0 {
				moved += int64(run.Count)
			}
		}
	}
	return read <= 2*s.jobPoints && read <= 2*moved
}

func (s *survey) busy(f spanned) bool { return f.Added > s.calm }

// divide parts the slices within a span into its own, and those of its parts.
func divide(span cluster.Span, within []spanned) (own, narrower []spanned) {
	for _, f := range within {
		if f.Span() == span {
			own = append(own, f)
		} else {
			narrower = append(narrower, f)
		}
	}
	return own, narrower
}

// strays returns the job for series with points that were sealed apart from the runs that they lie among.
func (s *survey) strays(span cluster.Span, within []spanned, present map[uint32]*presence) *respan {
	job := &respan{span: span, lengths: map[uint32]int64{}, urgent: true}
	for series, p := range present {
		if p.stray && !s.outgrows(series, p, span) {
			job.lengths[series] = span.Length
		}
	}
	_, narrower := divide(span, within)
	return s.firstBlock(job, narrower)
}

// leavers returns the job for series that have outgrown a span, or else for those that it keeps from being spread.
func (s *survey) leavers(span cluster.Span, within []spanned, present map[uint32]*presence) *respan {
	own, _ := divide(span, within)
	job := &respan{span: span, lengths: map[uint32]int64{}, leaves: true}
	leave := func(series uint32) {
		job.lengths[series] = min(s.longest(series, present[series]), span.Length/cluster.SpanStep)
	}
	for series, p := range present {
		if p.inSpan() && s.outgrows(series, p, span) {
			leave(series)
			job.urgent, job.frees = job.urgent || p.stray, job.frees || s.expires(series, p.first)
		}
	}
	if job.frees {
		maps.DeleteFunc(job.lengths, func(series uint32, _ int64) bool { return !s.expires(series, present[series].first) })
	}
	if len(own) == 0 || !job.urgent && slices.ContainsFunc(own, s.busy) {
		return nil
	}
	if len(job.lengths) == 0 {
		for series := range s.unspread(span, present) {
			leave(series)
		}
	}
	return s.firstBlock(job, own)
}

// joiners returns the job for series that are due in a span, if that leaves any of them fewer runs.
func (s *survey) joiners(span cluster.Span, within []spanned, present map[uint32]*presence) *respan {
	_, narrower := divide(span, within)
	if !s.ripe(span) || len(narrower) == 0 || slices.ContainsFunc(narrower, s.busy) {
		return nil
	}
	job := &respan{span: span, lengths: map[uint32]int64{}}
	for series, p := range present {
		if longest := s.longest(series, p); longest >= span.Length && p.points <= s.runPoints && (p.parts > 1 || !p.inSpan()) {
			job.lengths[series] = longest
		}
	}
	gains := func() bool {
		for series := range job.lengths {
			if present[series].parts > 1 {
				return true
			}
		}
		return false
	}
	if !gains() {
		return nil
	}
	if s.keepSpread(job, within, present); !gains() {
		return nil
	}
	return s.firstBlock(job, narrower)
}

// firstBlock gives a job its inputs, and leaves in it as many of its first series as one job should take. It returns nil if it has none.
// All of a series' runs move at once, or they would overlap on different nodes.
func (s *survey) firstBlock(job *respan, from []spanned) *respan {
	if len(job.lengths) == 0 {
		return nil
	}
	firsts := map[*file]uint32{} // the first series of each slice that moves
	for _, f := range from {
		for run := range f.runs {
			if job.lengths[run.Series] != 0 {
				firsts[f.file], job.inputs = run.Series, append(job.inputs, f)
				break
			}
		}
	}
	slices.SortStableFunc(job.inputs, func(a, b spanned) int { return cmp.Compare(firsts[a.file], firsts[b.file]) })
	points, most := int64(0), s.jobPoints
	if job.frees { // a full disk has space for few files at a time
		most = 1
	}
	for i, f := range job.inputs {
		if cut := firsts[f.file]; points >= most && cut > firsts[job.inputs[i-1].file] {
			maps.DeleteFunc(job.lengths, func(series uint32, _ int64) bool { return series >= cut })
			job.inputs = job.inputs[:i]
			break
		}
		points += f.Points
	}
	return job
}

// spanPlan is a respan as merges. Each point of its inputs is in exactly one.
type spanPlan struct {
	routes  []route
	lengths map[uint32]int64 // as in respan
}

// route is one merge.
type route struct {
	into   cluster.Span
	inputs []*file
	length int64          // that of its series in lengths, or zero for those that stay
	clip   *manifest.Clip // the times of into, if its inputs reach beyond them
}

func (job *respan) plan(sliceNanos int64) *spanPlan {
	plan := &spanPlan{lengths: job.lengths}
	for _, f := range job.inputs {
		var lengths []int64
		for run := range f.runs {
			if length := job.lengths[run.Series]; !slices.Contains(lengths, length) {
				lengths = append(lengths, length)
			}
		}
		for _, length := range lengths {
			switch {
			case length == 0:
				plan.add(route{into: f.Span()}, f.file)
			case job.leaves:
				plan.addParts(f.file, length, sliceNanos)
			default:
				plan.add(route{into: job.span, length: length}, f.file)
			}
		}
	}
	return plan
}

func (p *spanPlan) add(r route, input *file) {
	at := slices.IndexFunc(p.routes, func(other route) bool { return other.into == r.into && other.length == r.length })
	if at < 0 {
		at, p.routes = len(p.routes), append(p.routes, r)
	}
	p.routes[at].inputs = append(p.routes[at].inputs, input)
}

// addParts adds a route for each span of a length that a slice reaches into.
func (p *spanPlan) addParts(f *file, length, sliceNanos int64) {
	first, last := cluster.WindowOf(f.First, sliceNanos), cluster.WindowOf(f.Last, sliceNanos)
	for into := cluster.SpanAround(first, length); into.First <= last; into.First += length {
		clip := new(manifest.Clip)
		clip.First, clip.Last = into.Times(sliceNanos)
		p.add(route{into: into, length: length, clip: clip}, f)
	}
}
