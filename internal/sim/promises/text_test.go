package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sim"
)

func TestTextUnderFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		bits    uint64
		offload bool
	}{{"in place", 0, false}, {"splits", growing, false}, {"transfers", shuffling, false}, {"offloading", 0, true}} {
		t.Run(c.name, func(t *testing.T) {
			const quick = 6
			totals := sim.Seeds(t, quick, func(seed uint64) sim.Result {
				return simulate(seed|c.bits, []int{1, 3, 4, 5}, func(r *rig) { r.tormentText(c.offload) })
			})
			for _, name := range []string{"text checked", "old text checked", "text deletes", "text conflicts", "text replays"} {
				if totals["seeds"] >= quick && totals[name] == 0 {
					t.Errorf("the simulation no longer reaches any %s", name)
				}
			}
		})
	}
}

// In this seed a peer on trial is dropped, is watched again, and stays silent.
func TestTextOutlastsAPeerThatReturnsDuringItsTrial(t *testing.T) {
	t.Parallel()
	if result := simulate(71, []int{1, 3, 4, 5}, func(r *rig) { r.tormentText(false) }); result.Err != nil {
		t.Error(result.Err)
	}
}

func (r *rig) tormentText(offload bool) {
	op := operator{rig: r}
	var all []*logbook
	for i := range 4 {
		l := &logbook{rig: r, name: series.Series{Name: "mode", Device: series.NewDevice(map[string]string{"turbine": fmt.Sprint("text", i)})}, stored: reference.Text{}, twins: i%2 == 1}
		all = append(all, l)
		r.every(r.World.Between(300*time.Millisecond, 3*time.Second), l.act)
	}
	if offload {
		r.tormentOffloading()
	} else {
		r.Torment(sim.Plan{For: 20 * time.Second, LoseData: len(r.Machines) > 1, Moments: append([]string{"holder.Strings"}, moments...)})
		r.stopClients()
	}
	op.awaitRecovery()
	check := func() {
		for _, l := range all {
			r.Await(recoveryLimit, l.finish)
			r.Await(recoveryLimit, func() error {
				_, err := l.check(l.stored, "", math.MinInt64, math.MaxInt64)
				return err
			})
		}
	}
	if check(); offload {
		r.inTheStoreAndBack(check)
	}
}

// logbook is the only client of a series of text. It repeats a change until that is confirmed, so it knows what is stored.
type logbook struct {
	*rig
	name    series.Series
	stored  reference.Text
	pending func(ctx context.Context, n *node.Node, from *textSender) error
	twins   bool // it writes two strings of one code
}

func (l *logbook) someTime() int64 {
	return sim.Epoch.UnixNano() - int64(l.World.Rand.IntN(1200))*int64(100*time.Millisecond)
}

func (l *logbook) act() {
	if l.finish() != nil {
		return
	}
	start, end := l.someTime(), l.someTime()
	start, end = min(start, end), max(start, end)+1
	old := maps.Clone(l.stored)
	token, err := l.check(old, "", start, end)
	if l.World.Chance(0.15) {
		l.planDelete(start, start+(end-start)/2+1)
	} else {
		l.planWrite()
	}
	if l.finish() == nil && err == nil {
		l.Sleep(l.World.Between(0, time.Second))
		if _, err := l.check(old, token, start, end); err == nil {
			l.Counts["old text checked"]++
		}
	}
}

func (l *logbook) finish() error {
	if l.pending == nil {
		return nil
	}
	m, change := l.Any(), l.pending
	from := &textSender{to: m.Process}
	if from.to != nil {
		from.arrived = from.to.Now()
	}
	err := l.on(m, requestLimit, func(ctx context.Context, n *node.Node) error { return change(ctx, n, from) })
	if from.left = true; err == nil {
		l.pending = nil
	}
	return err
}

// textSender is one try's connection. A paused node may go on with a write whose sender has left, which must then undo no delete.
type textSender struct {
	to      *sim.Process
	arrived time.Duration
	left    bool
}

func (s *textSender) write(ctx context.Context, n *node.Node, part batch.Part) (batch.Outcome, error) {
	var end door.Landing
	ended := sched.NewSignal()
	n.Writer.Send(ctx, &door.Trip{
		Parts: []batch.Part{part}, Arrived: s.arrived,
		Standing: func(int) door.Standing { return door.Standing{Left: s.left, Age: s.to.Now() - s.arrived} },
		Landed:   func(at []door.Landing) { end = at[0]; ended.Notify() },
	})
	_ = s.to.Wait(context.Background(), ended, sched.Forever) // ctx ends the part
	return end.Outcome, end.Err
}

func (l *logbook) planWrite() {
	var t []int64
	var all []string
	for range []int{1, 5, 20, 2 * bulkPoints}[l.World.Rand.IntN(4)] {
		choices := []string{"", "RUN", "STOPPED BY GRID", "STOPPED BY GRID", fmt.Sprint("alarm number ", l.World.Rand.Uint32())}
		if l.twins {
			choices[2], choices[3] = "4b047ba61b0cca8a", "1efeae6b4edbcd18"
		}
		t, all = append(t, l.someTime()), append(all, choices[l.World.Rand.IntN(len(choices))])
	}
	replays, conflicts := l.stored.Write(t, all)
	l.Counts["text replays"] += replays
	l.Counts["text conflicts"] += conflicts
	sent, answered := 0, 0 // a paused node may send the first try after the second
	l.pending = func(ctx context.Context, n *node.Node, from *textSender) error {
		sent++
		var b batch.Builder
		b.AddText(l.name, t, all, 0)
		got, err := from.write(ctx, n, b.SplitBy(n.Control.WriteHomes())[0])
		if err != nil {
			return err
		}
		// Another try stores all of it or nothing. Once one is answered, later changes may come before those whose sender has left.
		answered++
		overtaken := answered > 1 && from.left || sent > 1 && got.Replays == len(t)-conflicts
		if len(got.Conflicts) != conflicts || got.Replays != replays && !overtaken {
			l.World.Failf("%v: got %+v, want %d replays and %d conflicts", l.name, got, replays, conflicts)
		}
		return nil
	}
}

func (l *logbook) planDelete(start, end int64) {
	maps.DeleteFunc(l.stored, func(t int64, _ string) bool { return start <= t && t < end })
	l.Counts["text deletes"]++
	d := chart.Deletion{Exact: []series.Series{l.name}, Start: start, End: end, ID: fmt.Sprint("text ", l.Counts["text deletes"])}
	l.pending = func(ctx context.Context, n *node.Node, _ *textSender) error {
		_, err := n.Leaders.Delete(ctx, new(d), nil)
		return err
	}
}

// exportedText is a chart.TextSink.
type exportedText struct {
	t   []int64
	all []string
}

func (*exportedText) Expect(_, _ bool) {}

func (e *exportedText) Emit(_ series.Series, t []int64, all []string) error {
	e.t, e.all = append(e.t, t...), append(e.all, all...)
	return nil
}

// check compares an export, an aggregate and the states of one snapshot with the reference, and returns its token.
func (l *logbook) check(want reference.Text, token string, start, end int64) (string, error) {
	scope := chart.Scope{Selectors: []string{l.name.String()}, Kinds: series.NumbersElseText, Start: start, End: end, Snapshot: token, Timeout: requestLimit}
	same := func(what string, got, want []any) {
		if fmt.Sprintf("%d %q", got...) != fmt.Sprintf("%d %q", want...) {
			l.World.Failf("the %s of %v in [%d, %d): got %v, want %v", what, l.name, start, end, got, want)
		}
	}
	err := l.on(l.Any(), 3*requestLimit, func(ctx context.Context, n *node.Node) error {
		raw, export := new(exportedText), scope
		export.Text = raw
		if err := n.Query.Export(ctx, &export, func(token string) error { scope.Snapshot = token; return nil }, nil); err != nil {
			return err
		}
		t, all := want.Within(start, end)
		same("points", []any{raw.t, raw.all}, []any{t, all})

		ends, err := n.Query.Aggregate(ctx, &chart.AggregateRequest{Scope: scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Count, chart.First, chart.Last)}})
		if err != nil {
			return err
		}
		if ends.Release(); len(t) > 0 {
			got, _ := ends.Strings.Append(nil, slices.Concat(ends.Values[chart.First], ends.Values[chart.Last]))
			same("ends", []any{ends.Count, got}, []any{[]int64{int64(len(t))}, []string{all[0], all[len(t)-1]}})
		}

		states, err := n.Query.States(ctx, &chart.StatesRequest{Scope: scope})
		if err != nil {
			return err
		}
		states.Release()
		got, _ := states.Strings.Append(nil, states.V)
		t, all = want.States(start, end)
		same("states", []any{states.From, got}, []any{t, all})
		l.Counts["text checked"]++
		return nil
	})
	if err != nil && strings.Contains(err.Error(), spell.ErrMissing.Error()) {
		l.World.Failf("%v: %v", l.name, err)
	}
	return scope.Snapshot, err
}

func TestTwoStringsOfOneCodeMoveWithTheirDevice(t *testing.T) {
	t.Parallel()
	placed(t, 3, threeGroups, func(r *rig) {
		name, want := series.Series{Name: "mode", Device: series.NewDevice(map[string]string{"turbine": "twins"})}, new(exportedText)
		for i := range int64(9) {
			t, all := []int64{sim.Epoch.UnixNano() + i}, []string{"4b047ba61b0cca8a", "1efeae6b4edbcd18"}[i%2:][:1]
			r.Must(want.Emit(name, t, all))
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				var b batch.Builder
				b.AddText(name, t, all, 0)
				if _, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes())); err != nil || i != 4 {
					return err
				}
				return n.Leaders.Seal(ctx)
			}))
		}
		r.moveAllTo(1)
		r.moveAllTo(2)
		r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			got := new(exportedText)
			scope := &chart.Scope{Exact: []series.Series{name}, End: math.MaxInt64, Kinds: series.NumbersElseText, Text: got}
			err := n.Query.Export(ctx, scope, func(string) error { return nil }, nil)
			if err == nil && !reflect.DeepEqual(got, want) {
				err = fmt.Errorf("got %v, want %v", got, want)
			}
			return err
		}))
	})
}
