package query

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/chart"
	"github.com/shardline/shardline/internal/series"
	"github.com/shardline/shardline/internal/stitch"
)

// storage is the memory that an answer's lines lie in.
type storage struct {
	replies [][]byte // for the lines of one piece
	joined  *columns // for the others
	bytes   int64
}

type columns struct {
	t []int64
	v []float64
}

const keptColumnPoints = 400 << 10

var columnPool = sync.Pool{New: func() any { return new(columns) }}

func (s *storage) release() {
	recycle(s.replies)
	if s.joined != nil && cap(s.joined.t) <= keptColumnPoints {
		columnPool.Put(s.joined)
	}
}

// room returns empty columns that hold so many points.
func (s *storage) room(points int) ([]int64, []float64) {
	if points > keptColumnPoints/8 { // a small answer must not pin a large buffer
		s.joined = columnPool.Get().(*columns)
		if cap(s.joined.t) < points {
			*s.joined = columns{make([]int64, 0, points), make([]float64, 0, points)}
		}
		s.bytes += int64(cap(s.joined.t)) * stitch.PointBytes
		return s.joined.t, s.joined.v
	}
	s.bytes += int64(points) * stitch.PointBytes
	return make([]int64, 0, points), make([]float64, 0, points)
}

// lines collects the results of finished jobs.
func (q *query) lines(plans []plan) ([]chart.Line, *storage, error) {
	held, points := new(storage), 0
	for i := range plans {
		points += plans[i].jobs[0].(*stitch.Chart).Len()
	}
	t, v := held.room(points)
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
		held.replies, q.replies = q.replies, nil
	}
	for _, b := range held.replies {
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
