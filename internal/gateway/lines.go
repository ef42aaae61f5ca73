package gateway

import (
	"fmt"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// lineBuffers is an answer's lines, and the memory that they lie in.
type lineBuffers struct {
	lines   []chart.Line
	buffers [][]byte
	bytes   int64
}

func (s *lineBuffers) points() (n int) {
	for i := range s.lines {
		n += s.lines[i].Len()
	}
	return n
}

func (s *lineBuffers) buffer(size int) []byte {
	if size == 0 {
		return nil
	}
	s.buffers = append(s.buffers, buffers.Get(size))
	return s.buffers[len(s.buffers)-1]
}

// columns returns empty columns that hold so many points.
func (s *lineBuffers) columns(points int) ([]int64, []float64) {
	b := s.buffer(points * stitch.PointBytes)
	t, ok := buffers.As[int64](b[:len(b)/2])
	v, _ := buffers.As[float64](b[len(b)/2:])
	if !ok {
		t, v = make([]int64, points), make([]float64, points)
	}
	return t[:0], v[:0]
}

func (s *lineBuffers) add(line *chart.Line) {
	s.lines, s.bytes = append(s.lines, *line), s.bytes+int64(2*len(line.Gaps))*stitch.PointBytes
}

// collectPatches adds the results of finished refreshes. It returns the plans whose refresh gave none.
func (q *query) collectPatches(out *lineBuffers, plans []plan) (failed []*plan) {
	points, held := 0, 0
	for i := range plans {
		if h := plans[i].held; h != nil {
			points, held = points+h.job.Len(), held+1
		}
	}
	t, v := out.columns(points)
	patches := make([]chart.Patch, held)
	for i := range plans {
		p := &plans[i]
		if p.held == nil {
			continue
		}
		line := chart.Line{Series: p.Series, Key: q.keyOf(p)}
		n, patch := p.held.job.Len(), &patches[0]
		patch.Of = p.held.index
		if p.held.job.Result(&line, patch, t[:0:n], v[:0:n]) {
			out.add(&line)
		} else {
			failed = append(failed, p)
		}
		t, v, patches = t[n:n], v[n:n], patches[1:]
	}
	return failed
}

// collect adds the results of finished charts, and frees the replies that they lay in.
func (q *query) collect(out *lineBuffers, plans []plan) error {
	// A line that one worker has encoded whole is passed on as it is.
	packedOf := func(job stitch.Liner) []byte {
		if !q.packed {
			return nil
		}
		return job.Packed()
	}
	points, packedBytes := 0, 0
	for i := range plans {
		if plans[i].held != nil {
			continue
		}
		job := plans[i].jobs[0].(stitch.Liner)
		if err := job.Err(); err != nil {
			return fmt.Errorf("%v: %w", plans[i].Series, err)
		}
		q.countSource(&plans[i])
		if packed := packedOf(job); packed != nil {
			packedBytes += len(packed)
		} else {
			points += job.Len()
		}
	}
	unused := out.buffer(packedBytes)
	t, v := out.columns(points)
	for i := range plans {
		p := &plans[i]
		if p.held != nil {
			continue
		}
		job := p.jobs[0].(stitch.Liner)
		if job.RawPoints() == 0 {
			continue
		}
		line := chart.Line{Series: p.Series, Key: q.keyOf(p), RawPoints: job.RawPoints()}
		if packed := packedOf(job); packed != nil {
			n := copy(unused, packed)
			line.Packed, unused = unused[:n], unused[n:]
		} else {
			n := job.Len()
			line.T, line.V = job.Result(t[:0:n], v[:0:n])
			t, v = t[n:n], v[n:n]
		}
		if q.spec.GapNanos > 0 {
			var ok bool
			if finder, asked := p.jobs[len(p.jobs)-1].(stitch.GapFinder); asked {
				line.Gaps, ok = finder.Gaps()
			} else {
				line.Gaps = q.spec.GapsBetween(job.Result(nil, nil))
				ok = len(line.Gaps) <= q.spec.MaxGaps
			}
			if !ok {
				return tooManyGaps(p.Series, &q.spec)
			}
		}
		out.add(&line)
	}
	wire.Recycle(q.replies)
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
	sort.Sort(bySeries(lines))
	return lines
}

// bySeries compares lines in place, where slices.SortFunc would copy both.
type bySeries []chart.Line

func (l bySeries) Len() int           { return len(l) }
func (l bySeries) Less(i, j int) bool { return series.Compare(l[i].Series, l[j].Series) < 0 }
func (l bySeries) Swap(i, j int)      { l[i], l[j] = l[j], l[i] }

func tooManyGaps(s series.Series, spec *stitch.Spec) error {
	return wire.OverBudget(chart.BudgetBytes+1, "gaps: %v has more than %d gaps longer than %v; ask for longer gaps, or fewer series",
		s, spec.MaxGaps, time.Duration(spec.GapNanos))
}
