package gateway

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// waveWindowBytes bounds the windows that are fetched together, which are held twice until they are merged.
const waveWindowBytes = 8 << 20

// summarizer works through the packed plans of an aggregate, a wave at a time.
type summarizer struct {
	q   *query
	out *chart.Aggregates

	groups []*groupPlan // those that have plans left
	rest   []byte       // of the first one's
	packer wire.PlanPacker

	// For series whose points all came with their plans.
	local  stitch.Worker
	times  []int64
	values []float64
	answer []byte
}

func (q *query) newSummarizer(groups []*groupPlan) *summarizer {
	s := &summarizer{q: q, groups: groups, out: &chart.Aggregates{Start: q.spec.Start, End: q.spec.End, Functions: q.spec.Aggregation.Functions}}
	if len(groups) > 0 {
		s.rest = groups[0].Packed
	}
	return s
}

// summarize returns the rows of the series that have points, in no order.
func (q *query) summarize(ctx context.Context, groups []*groupPlan, bill wire.Bill) (*chart.Aggregates, error) {
	defer wire.Recycle(q.replies) // the plans lie in these
	q.replies = nil
	of := q.spec.Aggregation
	s := q.newSummarizer(groups)
	s.out.Rows = make([]chart.Row, 0, int(bill.Series)+len(q.scope.Exact))
	s.out.Grow(of.Functions, int(bill.Windows))
	for len(s.groups) > 0 {
		wave, err := s.nextWave()
		if err == nil {
			err = s.run(ctx, wave)
		}
		if err != nil {
			return nil, s.withRestOutOfReach(err)
		}
	}
	return s.out, nil
}

// nextWave decodes plans until it has enough that need steps. It finishes the others at once.
func (s *summarizer) nextWave() (wave []plan, err error) {
	of, p := s.q.spec.Aggregation, new(wire.SeriesPlan)
	for segments, bytes := 0, int64(0); len(s.groups) > 0 && segments < waveSegments && bytes < waveWindowBytes; {
		if len(s.rest) == 0 {
			s.groups, s.packer = s.groups[1:], (wire.PlanPacker{})
			if len(s.groups) > 0 {
				s.rest = s.groups[0].Packed
			}
			continue
		}
		s.rest, err = s.packer.Next(p, s.rest)
		if err != nil {
			return nil, err
		}
		if len(p.Runs) == 0 && !slices.ContainsFunc(p.Segments, func(s wire.Segment) bool { return s.AtHome }) {
			if err := s.finishHere(p); err != nil {
				return nil, err
			}
			continue
		}
		for _, segment := range p.Segments {
			segments, bytes = segments+1, bytes+of.Touched(segment.First, segment.Last, segment.Count)*of.WindowBytes()
		}
		wave, p = append(wave, plan{SeriesPlan: p, group: s.groups[0]}), new(wire.SeriesPlan)
	}
	return wave, nil
}

func (s *summarizer) finishHere(p *wire.SeriesPlan) error {
	s.times, s.values = stitch.Points(p.Loose).AppendTo(s.times[:0], s.values[:0])
	s.local.Part.Reset(nil, s.times, s.values, math.MinInt64, math.MaxInt64)
	s.answer = s.local.Aggregate(s.answer[:0], &s.q.spec)
	from := len(s.out.T)
	err := stitch.AppendWindows(&s.out.Table, s.q.spec.Aggregation, s.answer)
	s.addRow(p.Series, from)
	return err
}

func (s *summarizer) addRow(name series.Series, from int) {
	if to := len(s.out.T); to > from {
		s.out.Rows = append(s.out.Rows, chart.Row{Series: name, From: int32(from), To: int32(to)})
	}
}

func (s *summarizer) run(ctx context.Context, wave []plan) error {
	q := s.q
	start := func(p *plan) {
		q.splitPieces(p, p.splits < mergedSplits, nil)
		if p.hasLevels() {
			q.startLeveled(p, p.shapes(nil))
			return
		}
		job := stitch.NewAggregate(&q.spec, p.shapes(nil))
		p.jobs, p.active = []stitch.Job{job}, []stitch.Job{job}
	}
	q.nodes.Refresh()
	for i := range wave {
		start(&wave[i])
	}
	if err := q.runJobs(ctx, wave, start); err != nil {
		return err
	}
	for i := range wave {
		from := len(s.out.T)
		q.countSource(&wave[i])
		if err := wave[i].jobs[0].(stitch.Windower).Windows(&s.out.Table); err != nil {
			return err
		}
		s.addRow(wave[i].Series, from)
	}
	wire.Recycle(q.replies)
	q.replies = nil
	return nil
}

// withRestOutOfReach completes an error that names ranges with those of the waves that have not run.
func (s *summarizer) withRestOutOfReach(err error) error {
	e := cluster.AsError(err)
	if len(e.Unreachable) == 0 {
		return err
	}
	return alsoNaming(e, s.restOutOfReach)
}

func (s *summarizer) restOutOfReach() (gaps []cluster.Gap) {
	for broken := error(nil); len(s.groups) > 0 && broken == nil; {
		var wave []plan
		wave, broken = s.nextWave()
		gaps = append(gaps, s.q.outOfReach(wave)...)
	}
	return gaps
}
