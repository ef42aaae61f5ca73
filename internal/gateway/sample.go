package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// waveSegments bounds the segments that are sampled together. The state of a piece in progress takes one
// or two KiB, which for 200 series of 400 slices would be more than the budget.
const waveSegments = 20 << 10

// lineBuffers is an answer's lines, and the memory that they lie in.
type lineBuffers struct {
	lines   []chart.Line
	buffers [][]byte
	bytes   int64
}

// sample makes the chart of each plan. Guesses may move spare bytes beyond the bill.
func (q *query) sample(ctx context.Context, plans []plan, spare int64) (*lineBuffers, error) {
	defer wire.Recycle(q.replies) // the plans lie in these
	q.replies = nil
	held := &lineBuffers{lines: make([]chart.Line, 0, len(plans)+len(q.scope.Exact))}
	var shapes []stitch.Piece
	var here []bool
	defer q.gw.cfg.Caches.Runs.Fetch(q.gw.idlest)
	start := func(p *plan) {
		if here = here[:0]; p.splits == 0 {
			here = q.visit(here, p)
		}
		q.splitPieces(p, p.splits < mergedSplits, here)
		shapes = p.shapes(shapes[:0])
		job := stitch.NewChart(&q.spec, shapes, stitch.Strategy{
			Way: stitch.WayFor(len(shapes), len(plans), len(q.topo.Nodes)), SpareBytes: int(spare) / len(plans),
		})
		for i := range p.pieces {
			pc := &p.pieces[i]
			pc.Weight = wire.WorkTime(int64(job.Work(i)))
			if pc.Nodes[0] == q.gw.cfg.Net.Self() {
				q.nodes.Assign(pc.Nodes[0], pc.Weight) // for withSelf
			}
		}
		if p.jobs = []stitch.Job{job}; q.spec.GapNanos > 0 {
			p.jobs = append(p.jobs, stitch.NewGaps(&q.spec, shapes))
		}
		p.active = slices.Clone(p.jobs)
	}
	for from, to := 0, 0; from < len(plans); from = to {
		q.nodes.Refresh()
		for segments := 0; to < len(plans) && segments < waveSegments; to++ {
			start(&plans[to])
			segments += len(plans[to].Segments)
		}
		if err := q.runJobs(ctx, plans[from:to], start); err != nil {
			if e := cluster.AsError(err); len(e.Unreachable) > 0 {
				err = unavailable(e.Message, append(e.Unreachable, q.outOfReach(plans[to:])...))
			}
			return nil, err
		}
		if err := q.collect(held, plans[from:to]); err != nil {
			return nil, err
		}
		clear(plans[from:to])
	}
	held.lines = withExact(held.lines, q.scope.Exact)
	held.bytes += int64(len(held.lines)+1) * wire.SeriesBytes
	for _, b := range held.buffers {
		held.bytes += int64(cap(b))
	}
	return held, nil
}

func (s *lineBuffers) points() (n int) {
	for i := range s.lines {
		n += len(s.lines[i].T)
	}
	return n
}

// visit tells the gateway's copies and heads of a plan, and appends whether each segment's runs are here.
func (q *query) visit(here []bool, p *plan) []bool {
	raw, _ := p.Size()
	here = q.gw.cfg.Caches.Runs.Visit(here, p.SeriesPlan, p.group.Files, stitch.PointBytes*min(raw, int64(q.spec.Points)))
	if !slices.Contains(p.group.replicas.Nodes, q.gw.cfg.Net.Self()) {
		q.gw.cfg.Caches.Heads.Note(p.group.at.Group, p.SeriesPlan, here[max(0, len(here)-2)]) // by the runs just before the head
	}
	return here
}

// columns returns empty columns that hold so many points.
func (s *lineBuffers) columns(points int) ([]int64, []float64) {
	b := buffers.Get(points * stitch.PointBytes)
	s.buffers = append(s.buffers, b)
	t, ok := buffers.As[int64](b[:len(b)/2])
	v, _ := buffers.As[float64](b[len(b)/2:])
	if !ok {
		t, v = make([]int64, points), make([]float64, points)
	}
	return t[:0], v[:0]
}

// collect adds the results of finished jobs.
func (q *query) collect(held *lineBuffers, plans []plan) error {
	points, inPlace, replies := 0, 0, 0
	for i := range plans {
		job := plans[i].jobs[0].(*stitch.Chart)
		if points += job.Len(); len(plans[i].pieces) == 1 {
			t, _ := job.Result(nil, nil)
			inPlace += len(t)
		}
	}
	for _, b := range q.replies {
		replies += len(b)
	}
	// The line of a single piece lies in its reply. That saves a copy, unless it keeps much else alive.
	inReplies := 2*inPlace*stitch.PointBytes >= replies
	if !inReplies {
		points += inPlace
	}
	t, v := held.columns(points)
	for i := range plans {
		p := &plans[i]
		job := p.jobs[0].(*stitch.Chart)
		if job.RawPoints() == 0 {
			continue
		}
		line, n := chart.Line{Series: p.Series, RawPoints: job.RawPoints()}, job.Len()
		line.T, line.V = job.Result(t[:0:n], v[:0:n])
		if len(p.pieces) == 1 && !inReplies {
			n, line.T, line.V = len(line.T), append(t, line.T...), append(v, line.V...)
		}
		t, v = t[n:n], v[n:n]
		if len(p.jobs) > 1 {
			var ok bool
			if line.Gaps, ok = p.jobs[1].(*stitch.Gaps).Result(); !ok {
				return wire.OverBudget(chart.BudgetBytes+1, "gaps: %v has more than %d gaps longer than %v; ask for longer gaps, or fewer series",
					p.Series, q.spec.MaxGaps, time.Duration(q.spec.GapNanos))
			}
		}
		held.lines, held.bytes = append(held.lines, line), held.bytes+int64(2*len(line.Gaps))*stitch.PointBytes
	}
	if inReplies {
		held.buffers = append(held.buffers, q.replies...)
	} else {
		wire.Recycle(q.replies)
	}
	q.replies = nil
	return nil
}

// withExact sorts lines, and adds an empty one for each exact series that has none.
func withExact(lines []chart.Line, exact []series.Series) []chart.Line {
	if len(exact) > 0 {
		have := make(map[series.Series]bool, len(lines))
		for i := range lines {
			have[lines[i].Series] = true
		}
		for _, s := range exact {
			if !have[s] {
				have[s], lines = true, append(lines, chart.Line{Series: s})
			}
		}
	}
	slices.SortFunc(lines, func(a, b chart.Line) int { return series.Compare(a.Series, b.Series) })
	return lines
}
