package query

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/buffers"
	"github.com/shardline/shardline/internal/chart"
	"github.com/shardline/shardline/internal/series"
	"github.com/shardline/shardline/internal/stitch"
)

// storage is the memory that an answer's lines lie in.
type storage struct {
	buffers [][]byte
	bytes   int64
}

// columns returns empty columns that hold so many points.
func (s *storage) columns(points int) ([]int64, []float64) {
	b := buffers.Get(points * stitch.PointBytes)
	s.buffers = append(s.buffers, b)
	t, ok := buffers.As[int64](b[:len(b)/2])
	v, _ := buffers.As[float64](b[len(b)/2:])
	if !ok {
		t, v = make([]int64, points), make([]float64, points)
	}
	return t[:0], v[:0]
}

// lines collects the results of finished jobs.
func (q *query) lines(plans []plan) ([]chart.Line, *storage, error) {
	held, points := new(storage), 0
	for i := range plans {
		points += plans[i].jobs[0].(*stitch.Chart).Len()
	}
	t, v := held.columns(points)
	lines := make([]chart.Line, 0, len(plans)+len(q.scope.Exact))
	for i := range plans {
		p := &plans[i]
		job := p.jobs[0].(*stitch.Chart)
		if job.RawPoints() == 0 {
			continue
		}
		line, n := chart.Line{Series: p.Series, RawPoints: job.RawPoints()}, job.Len()
		line.T, line.V = job.Result(t[:0:n], v[:0:n])
		t, v = t[n:n], v[n:n]
		if len(p.jobs) > 1 {
			var ok bool
			if line.Gaps, ok = p.jobs[1].(*stitch.Gaps).Result(); !ok {
				return nil, nil, overBudget(chart.BudgetBytes+1, "gaps: %v has more than %d gaps longer than %v; ask for longer gaps, or fewer series",
					p.Series, q.spec.MaxGaps, time.Duration(q.spec.GapNanos))
			}
		}
		lines, held.bytes = append(lines, line), held.bytes+int64(2*len(line.Gaps))*stitch.PointBytes
	}
	if slices.ContainsFunc(plans, func(p plan) bool { return len(p.pieces) == 1 }) {
		held.buffers, q.replies = append(held.buffers, q.replies...), nil // such lines lie in them
	}
	for _, b := range held.buffers {
		held.bytes += int64(cap(b))
	}
	lines = withExact(lines, q.scope.Exact)
	held.bytes += int64(len(lines)+1) * seriesBytes
	return lines, held, nil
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
