package promises

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sim"
)

// TestRefreshes holds each refresh to a fresh chart of its snapshot, which TestSimulation holds to the reference.
func TestRefreshes(t *testing.T) {
	t.Parallel()
	const quick = 20
	totals := sim.Seeds(t, quick, refreshUnderFaults)
	for _, name := range []string{"lttb-time patches", "m4 patches", "raw patches", "lines sent whole", "deletes", "retention rules", "seals"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

// pace is how much faster than the simulation's clock the data's goes, so that charts slide by whole buckets.
const pace = 30

func refreshUnderFaults(seed uint64) sim.Result { return refreshWhile(seed, (*operator).disturb) }

func refreshWhile(seed uint64, disturb func(*operator)) sim.Result {
	return simulate(seed, []int{1, 3, 4, 6}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		for _, s := range r.ledger.series {
			r.Await(time.Minute, func() error { return r.store(s, -history, w.Between(15*time.Second, 2*time.Minute), 0) })
		}
		r.every(200*time.Millisecond, func() { _ = r.store(r.someSeries(), r.present(), 2*time.Second, r.present()+8*time.Second) })
		r.every(w.Between(2*time.Second, 10*time.Second), func() { disturb(&op) })
		for range 4 {
			gap := []time.Duration{time.Second, time.Second, 2 * r.homeTuning.FloorDelay}[w.Rand.IntN(3)]
			r.every(gap, r.newViewer().refresh)
		}
		r.Torment(sim.Plan{For: 30 * time.Second, LoseData: len(r.Machines) > 1, Moments: moments})
		r.stopClients()
	})
}

func (r *rig) present() time.Duration { return pace * r.World.Now() }

func (r *rig) someSeries() series.Series {
	return r.ledger.series[r.World.Rand.IntN(len(r.ledger.series))]
}

// store writes a series at times from the epoch on. It does not matter which of its points end up stored.
func (r *rig) store(s series.Series, from, step, to time.Duration) error {
	var (
		t       []int64
		v       []float64
		builder batch.Builder
	)
	for at := from; at < to; at += step {
		t, v = append(t, sim.Epoch.Add(at).UnixNano()), append(v, math.Round(r.World.Rand.NormFloat64()*1e3)/100)
	}
	for i := 0; r.stored != nil && i < len(t); i++ {
		r.stored[point{key{s, t[i]}, v[i]}] = true
	}
	builder.AddColumn(s.Device, s.Name, t, v, 0)
	parts := builder.Split(len(r.topologies[0].Groups))
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, parts)
		return err
	})
}

// disturb changes the past: by late points, few or in bulk, by a delete, or by retention. Or it seals.
func (op *operator) disturb() {
	w, s := op.World, op.someSeries()
	at := op.present() - w.Between(0, history>>w.Rand.IntN(6))
	switch w.Rand.IntN(8) {
	case 0, 1, 2:
		_ = op.store(s, at, time.Second, at+time.Duration(1+w.Rand.IntN(2)*bulkPoints)*time.Second)
	case 3, 4, 5:
		start := sim.Epoch.Add(at)
		d := &chart.Deletion{Exact: []series.Series{s}, Start: start.UnixNano(), End: start.Add(w.Between(time.Second, history/8)).UnixNano()}
		op.disturbed.deletes = append(op.disturbed.deletes, d)
		_ = op.do("deletes", func(ctx context.Context, n *node.Node) error {
			_, err := n.Leaders.Delete(ctx, d, func(chart.Deleted) {})
			return err
		})
	case 6:
		rule := admin.RetentionRule{Selector: `{turbine="T0"}`, Keep: w.Between(history/4, history)}
		op.disturbed.keeps = append(op.disturbed.keeps, rule.Keep)
		_ = op.do("retention rules", func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: rule})
			return err
		})
	default:
		_ = op.do("seals", func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	}
}

// viewer is a live board.
type viewer struct {
	*rig
	req    chart.Request
	length time.Duration
	lines  []chart.Line
}

func (r *rig) newViewer() *viewer {
	w := r.World
	v := &viewer{rig: r, length: w.Between(history/4, history)}
	v.req = chart.Request{
		Scope:  chart.Scope{Selectors: []string{allSeries}, Timeout: requestLimit},
		Method: []chart.Method{chart.LTTBTime, chart.LTTBTime, chart.M4}[w.Rand.IntN(3)], Points: 20 + w.Rand.IntN(80),
		Neighbours: w.Chance(0.2),
	}
	if w.Chance(0.5) {
		v.req.GapNanos = int64(w.Between(time.Minute, 5*time.Minute))
	}
	return v
}

func (v *viewer) refresh() {
	req, end := v.req, sim.Epoch.Add(v.present())
	req.Start, req.End = end.Add(-v.length).UnixNano(), end.UnixNano()
	if req.Method == chart.M4 && !req.Grid {
		req.Start, req.End, _ = chart.AlignColumns(req.Start, req.End, req.Points)
	}
	lines, token, err := v.chart(v.Any(), req)
	v.tally("refreshes", err)
	if err != nil {
		return
	}
	g := req.Drawn()
	held := &chart.Held{Basis: chart.Basis{
		Snapshot: token, Start: g.Start, End: g.End, Step: g.Step, Method: req.Method, Points: req.Points, GapNanos: req.GapNanos,
	}}
	for i := range lines {
		l := &lines[i]
		switch {
		case l.Patch == nil:
			v.Counts["lines sent whole"]++
		case req.Method != chart.M4 && l.RawPoints <= int64(req.Points):
			v.Counts["raw patches"]++
		default:
			v.Counts[string(req.Method)+" patches"]++
		}
		if l.Patch != nil {
			*l = reference.Patched(v.lines[l.Patch.Of], *l)
		}
		held.Lines = append(held.Lines, chart.HeldLine{Key: l.Key, RawPoints: l.RawPoints == int64(len(l.T)), Marks: compact.AppendMarks(nil, l.T)})
	}
	v.lines, v.req.Held = lines, held
	req.Snapshot, req.Held = token, nil
	if fresh, _, err := v.chart(v.Any(), req); err == nil && !slices.EqualFunc(lines, fresh, sameLine) {
		v.World.Failf("the refresh %+v gave\n%v, but a fresh chart is\n%v", req, lines, fresh)
	}
}
