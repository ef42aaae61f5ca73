package promises

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sim"
)

const allSeries = `{turbine=~".+"}`

func (r *rig) newChart() chart.Request {
	w := r.World
	start := sim.Epoch.Add(w.Between(-history*5/4, 0))
	req := chart.Request{
		Scope: chart.Scope{
			Start: start.UnixNano(), End: start.Add(w.Between(time.Second, 2*history)).UnixNano(),
			Selectors: []string{allSeries}, Timeout: requestLimit,
		},
		Method: []chart.Method{chart.LTTB, chart.LTTB, chart.LTTBTime, chart.M4}[w.Rand.IntN(4)],
		Points: 4 + w.Rand.IntN(12),
	}
	if w.Chance(0.3) {
		req.Selectors, req.Exact = nil, r.ledger.series[w.Rand.IntN(len(r.ledger.series)):]
	}
	if w.Chance(0.3) {
		req.GapNanos = int64(w.Between(time.Second, 10*time.Minute))
	}
	return req
}

// chart returns the answer's lines and token.
func (r *rig) chart(m *sim.Machine, req chart.Request) (lines []chart.Line, token string, _ error) {
	err := r.on(m, 2*requestLimit, func(ctx context.Context, n *node.Node) error {
		answer, err := n.Query.Chart(ctx, &req)
		if err != nil {
			if cluster.Is(err, cluster.Unavailable) && ctx.Err() == nil && len(cluster.AsError(err).Unreachable) == 0 {
				r.World.Failf("a chart failed without naming what it could not reach: %v", err)
			}
			return err
		}
		defer answer.Release()
		token = answer.Snapshot
		for _, line := range answer.Lines {
			line.T, line.V, line.Gaps = slices.Clone(line.T), slices.Clone(line.V), slices.Clone(line.Gaps)
			if p := line.Patch; p != nil {
				p.T, p.V = slices.Clone(p.T), slices.Clone(p.V)
			}
			lines = append(lines, line)
		}
		return nil
	})
	if err != nil {
		return nil, "", err
	}
	return lines, token, nil
}

// raw returns every point of a snapshot: as an export, or as a chart too wide to leave any out.
func (r *rig) raw(m *sim.Machine, token string) ([]chart.Line, error) {
	scope := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Snapshot: token, Timeout: requestLimit}
	if r.World.Chance(0.7) {
		lines, _, err := r.chart(m, chart.Request{Scope: scope, Method: chart.LTTB, Points: len(r.ledger.slots) + 3})
		return lines, err
	}
	var lines []chart.Line
	err := r.on(m, 2*requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Query.Export(ctx, &scope, func(string) error { return nil }, collect(&lines))
	})
	return lines, err
}

// read asks one node for a fresh chart, and another, after a pause, for the raw points of its snapshot.
// The ledger checks those, and the reference checks the chart.
func (r *rig) read(first, second *sim.Machine, pause time.Duration) error {
	w, req, began := r.World, r.newChart(), r.World.Now()
	req.Neighbours = w.Chance(0.2)
	lines, token, err := r.chart(first, req)
	r.tally("charts", err)
	if err != nil {
		return err
	}
	ended := w.Now()
	r.Sleep(pause)
	raw, err := r.raw(second, token)
	if cluster.Is(err, cluster.SnapshotExpired) && w.Now()-began >= r.homeTuning.FloorDelay {
		r.Counts["expired tokens"]++
		return err
	}
	r.tally("snapshots checked", err)
	if err != nil {
		return err
	}
	r.ledger.snapshot(raw, began, ended)
	if want := r.expected(req, raw); !slices.EqualFunc(lines, want, sameLine) {
		w.Failf("the chart %+v is\n%v, but the reference gives\n%v", req, lines, want)
	}
	if w.Chance(0.3) {
		r.checkAggregates(first, token, raw)
	}
	return nil
}

func (r *rig) expected(req chart.Request, raw []chart.Line) (lines []chart.Line) {
	g := req.Drawn()
	req.Start, req.End = g.Start, g.End
	for _, s := range r.ledger.series {
		var all chart.Line
		if i := slices.IndexFunc(raw, func(l chart.Line) bool { return l.Series == s }); i >= 0 {
			all = raw[i]
		}
		inRange, _ := reference.Clip(all.T, all.V, req.Start, req.End)
		line := chart.Line{Series: s, RawPoints: int64(len(inRange))}
		if req.Neighbours {
			line.Before, line.After = reference.Neighbours(all.T, all.V, req.Start, req.End)
		}
		if !slices.Contains(req.Exact, s) && (req.Selectors == nil || len(inRange) == 0 && line.Before == nil) {
			continue
		}
		line.T, line.V = reference.OnGrid(req.Method, all.T, all.V, g, req.Points)
		if req.GapNanos > 0 {
			line.Gaps = reference.Gaps(all.T, all.V, req.Start, req.End, req.GapNanos)
		}
		lines = append(lines, line)
	}
	return lines
}

func sameLine(a, b chart.Line) bool {
	return a.Series == b.Series && a.RawPoints == b.RawPoints && slices.Equal(a.T, b.T) &&
		slices.EqualFunc(a.V, b.V, same) && slices.Equal(a.Gaps, b.Gaps) &&
		awkward.SamePoint(a.Before, b.Before) && awkward.SamePoint(a.After, b.After)
}

func (r *rig) readSome() {
	pause := time.Duration(0)
	if r.World.Chance(0.1) {
		pause = r.World.Between(0, r.homeTuning.FloorDelay*3/2)
	}
	_ = r.read(r.Any(), r.Any(), pause)
}

// expired returns nil once the points that are past their retention are gone.
func (r *rig) expired(lag time.Duration) error {
	raw, err := r.raw(r.Any(), "")
	if slices.ContainsFunc(raw, func(l chart.Line) bool {
		return l.Series.Device == device(0) && len(l.T) > 0 && l.T[0] < sim.Epoch.Add(-keep-lag).UnixNano()
	}) {
		return errors.New("points have outlived their retention")
	}
	return err
}

// exportSlowly reads a fresh snapshot that the floor may have passed by the time that its first point is read.
func (r *rig) exportSlowly() {
	var (
		w, m         = r.World, r.Any()
		began, ended = w.Now(), w.Now()
		pause        = w.Between(0, 2*r.homeTuning.FloorDelay)
		scope        = chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
		lines        []chart.Line
		process      = m.Process
	)
	err := r.on(m, pause+2*requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Query.Export(ctx, &scope, func(string) error {
			ended = w.Now()
			return sched.Sleep(ctx, process, pause)
		}, collect(&lines))
	})
	if cluster.Is(err, cluster.SnapshotExpired) { // a fault kept it from renewing its lease
		r.Counts["expired exports"]++
		return
	}
	r.tally("slow exports", err)
	if err == nil {
		r.ledger.snapshot(lines, began, ended)
	}
}

// collect gathers the points of an export.
func collect(lines *[]chart.Line) func(series.Series, []int64, []float64) error {
	return func(s series.Series, t []int64, v []float64) error {
		if len(*lines) == 0 || (*lines)[len(*lines)-1].Series != s {
			*lines = append(*lines, chart.Line{Series: s})
		}
		line := &(*lines)[len(*lines)-1]
		line.T, line.V = append(line.T, t...), append(line.V, v...)
		return nil
	}
}
