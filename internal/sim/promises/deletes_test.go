package promises

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/sheet"
)

func TestDeletes(t *testing.T) {
	t.Parallel()
	const quick = 30
	totals := sim.Seeds(t, quick, tormentDeletes)
	for _, name := range []string{"deletes", "deletes that failed", "repeated deletes", "refused deletes", "sheets read", "fault at home.Delete", "fault at holder.Merge"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func TestDeletesRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 2, tormentDeletes)
}

func tormentDeletes(seed uint64) sim.Result { return tormentSheets(seed, 0) }

func tormentSheets(seed uint64, twins int) sim.Result {
	return tormentEditors(seed, &editors{twins: twins})
}

func tormentEditors(seed uint64, e *editors, moments ...string) sim.Result {
	return simulate(seed, []int{1, 3, 3, 3, 4, 5}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		e.rig = r
		for range 3 {
			r.every(w.Between(200*time.Millisecond, 2*time.Second), e.burst)
		}
		r.every(w.Between(time.Second, 10*time.Second), op.act)
		r.Torment(sim.Plan{
			For: 25 * time.Second, LoseData: len(r.Machines) > 1,
			Moments: append(moments, "home.Delete", "holder.Ranks", "home.Write", "holder.Pull", ".slice", "holder.Merge", ".checkpoint", "control.Propose"),
		})
		r.stopClients()
		r.Await(recoveryLimit, op.finish)
		r.Await(recoveryLimit, r.settled)
		for _, s := range e.sheets {
			r.Must(e.look(s, 0))
			r.Must(s.Judge(s.ops))
		}
		r.Await(recoveryLimit, e.purged)
	})
}

// editors are clients that write, delete and read the newest sheet.
type editors struct {
	*rig
	twins    int
	replaces bool
	sheets   []*edited
}

type edited struct {
	sheet.Sheet
	begun, unanswered int
	ops               []sheet.Op
	writes            []sheet.Write
	deletes           []sheet.Delete
}

// burst sends some requests within a few milliseconds, so that each can meet another half way.
func (e *editors) burst() {
	n, spread := 1+e.World.Rand.IntN(4), e.World.Between(time.Millisecond, 20*time.Millisecond)
	_ = sched.Each(e.World.Main(), n, n, func(int) error {
		e.Sleep(e.World.Between(0, spread))
		e.act()
		return nil
	})
}

func (e *editors) act() {
	w := e.World
	if n := len(e.sheets); n == 0 || sheet.Full(e.sheets[n-1].begun, e.sheets[n-1].unanswered) {
		width := []int{1, 3, 8, 20}[w.Rand.IntN(4)] // the wider ones make bulk writes
		if e.twins > 0 {
			width = 1 + width/8
		}
		step := w.Between(time.Second, history/time.Duration(sheet.Blocks*width))
		e.sheets = append(e.sheets, &edited{Sheet: sheet.Sheet{Name: fmt.Sprint(n), Base: sim.Epoch.Add(-history).UnixNano(), Step: int64(step), Width: width, Twins: e.twins}})
	}
	s := e.sheets[len(e.sheets)-1]
	s.begun++
	switch choice := w.Rand.IntN(12); {
	case e.replaces && w.Chance(0.35):
		e.replaceSome(s)
	case choice == 0 && len(s.writes) > 0:
		e.store(s, s.writes[w.Rand.IntN(len(s.writes))])
	case choice == 1 && len(s.deletes) > 0:
		e.Counts["repeated deletes"]++
		e.delete(s, s.deletes[w.Rand.IntN(len(s.deletes))])
	case choice < 6:
		s.writes = append(s.writes, s.NewWrite(w.Rand, uint8(s.begun)))
		e.store(s, s.writes[len(s.writes)-1])
	case choice < 8:
		s.deletes = append(s.deletes, sheet.NewDelete(w.Rand, fmt.Sprint(s.Name, "-", s.begun)))
		e.delete(s, s.deletes[len(s.deletes)-1])
	default:
		_ = e.look(s, []time.Duration{0, w.Between(0, time.Second), w.Between(0, e.homeTuning.FloorDelay/2)}[w.Rand.IntN(3)])
	}
}

// try records one try of a request.
func (e *editors) try(s *edited, name string, op sheet.Op, send func(context.Context, *node.Node, *sheet.Op) error) {
	op.Call = int64(e.World.Now())
	answer := op // the request may go on after the client has left
	err := e.on(e.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return send(ctx, n, &answer) })
	e.tally(name, err)
	if err == nil {
		op = answer
	} else {
		s.unanswered++
	}
	op.Return, op.Answered = int64(e.World.Now()), err == nil
	s.ops = append(s.ops, op)
}

func (e *editors) store(s *edited, write sheet.Write) {
	var builder batch.Builder
	for field := range sheet.Fields {
		for twin, name := range s.Series(write.Device, field) {
			if t, v := s.Column(write.Tags(), field, twin); len(t) > 0 {
				builder.AddColumn(name.Device, name.Name, t, v, 0)
			}
		}
	}
	e.try(s, "writes", sheet.Op{Write: &write}, func(ctx context.Context, n *node.Node, op *sheet.Op) error {
		outcomes, err := n.Writer.Write(ctx, builder.Split(len(e.topologies[0].Groups)))
		if err == nil {
			op.Replays, op.Conflicts = outcomes[0].Replays, len(outcomes[0].Conflicts)
		}
		return err
	})
}

func (e *editors) delete(s *edited, d sheet.Delete) {
	e.try(s, "deletes", sheet.Op{Delete: &d}, func(ctx context.Context, n *node.Node, op *sheet.Op) error {
		done, err := n.Leaders.Delete(ctx, s.Request(d), nil)
		op.Deleted = [2]int{int(done.Series), int(done.Points)}
		return err
	})
	if s.ops[len(s.ops)-1].Answered && e.World.Chance(0.3) {
		e.reuseID(s, d)
	}
}

func (e *editors) reuseID(s *edited, d sheet.Delete) {
	err := e.on(e.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Leaders.Delete(ctx, s.Request(d.Reuse()), nil)
		return err
	})
	if err == nil {
		e.World.Failf("the ID of %+v was used again", d)
	}
	if cluster.Is(err, cluster.BadRequest) {
		e.Counts["refused deletes"]++
	}
}

// look draws a chart of a fresh snapshot. After a pause it reads that snapshot's raw points, and lists its series.
func (e *editors) look(s *edited, pause time.Duration) (err error) {
	req, op := s.NewChart(e.World.Rand), sheet.Op{Call: int64(e.World.Now()), Answered: true}
	defer func() {
		if !cluster.Is(err, cluster.SnapshotExpired) || e.World.Now()-time.Duration(op.Call) < e.homeTuning.FloorDelay {
			e.tally("sheets read", err)
		}
	}()
	req.Timeout = requestLimit
	lines, token, err := e.chart(e.Any(), req)
	if err != nil {
		return err
	}
	op.Return, req.Snapshot = int64(e.World.Now()), token
	e.Sleep(pause)
	whole := req
	whole.Start, whole.End, whole.Method, whole.Points = math.MinInt64, math.MaxInt64, chart.LTTB, sheet.Blocks*s.Width
	raw, _, err := e.chart(e.Any(), whole)
	if err != nil {
		return err
	}
	tags, err := s.Decode(raw)
	e.Must(err)
	op.Read = &tags
	s.ops = append(s.ops, op)
	var listed []series.Series
	err = e.on(e.Any(), 2*requestLimit, func(ctx context.Context, n *node.Node) (err error) {
		_, listed, err = n.Query.Series(ctx, &req.Scope, 100)
		return err
	})
	if err == nil {
		e.Must(s.CheckAnswers(&tags, &req, lines, listed))
	}
	return err
}

// purged returns nil once the files hold no deleted point.
func (e *editors) purged() error {
	e.Sleep(time.Second)
	return e.on(e.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		left, err := n.Leaders.Delete(ctx, &chart.Deletion{Selectors: []string{`{sheet!=""}`}, Start: math.MinInt64, End: math.MaxInt64, DryRun: true}, nil)
		var stored int64
		for _, g := range n.Status(ctx).Replicas {
			stored += g.HeadPoints + g.SealedPoints
		}
		if err == nil && stored != left.Points {
			return fmt.Errorf("%d points are stored, and %d can be read", stored, left.Points)
		}
		return err
	})
}
