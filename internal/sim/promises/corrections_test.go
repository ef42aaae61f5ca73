package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/sheet"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestReplacementsUnderFaults(t *testing.T) {
	t.Parallel()
	torment := func(bits uint64, twins int) func(uint64) sim.Result {
		return func(seed uint64) sim.Result {
			return tormentEditors(seed|bits, &editors{replaces: true, twins: twins}, "home.Stage", "home.Replace", "write.Awaited")
		}
	}
	for _, c := range []struct {
		name  string
		quick int
		run   func(uint64) sim.Result
	}{
		{"in place", 12, torment(0, 0)},
		{"rows", 4, torment(0, sheet.RowTwins)},
		{"splits", 8, torment(growing, 0)},
		{"transfers", 8, torment(shuffling, 0)},
		{"offloading", 3, func(seed uint64) sim.Result { return offloadWithEditors(seed, &editors{replaces: true}) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			totals := sim.Seeds(t, c.quick, c.run)
			for _, name := range []string{"replacements", "conditional replacements", "sheets read"} {
				if totals["seeds"] >= c.quick && totals[name] == 0 {
					t.Errorf("the simulation no longer reaches any %s", name)
				}
			}
		})
	}
}

// replaceSome makes some of its replacements depend on a snapshot, which others may overtake.
func (e *editors) replaceSome(s *edited) {
	w := e.World
	r, asked, name := s.NewReplace(w.Rand, uint8(s.begun)), new(chart.Replacement), "replacements"
	if w.Chance(0.4) {
		whole := chart.Request{Scope: chart.Scope{Selectors: []string{s.Selector()}, Start: s.Base, End: s.Time(sheet.Blocks * s.Width), Timeout: requestLimit}}
		whole.Method, whole.Points = chart.LTTB, sheet.Blocks*s.Width
		raw, token, err := e.chart(e.Any(), whole)
		if err != nil {
			return
		}
		tags, err := s.Decode(raw)
		e.Must(err)
		r.Seen, asked.UnchangedSince, name = &tags[r.Device], token, "conditional replacements"
		e.Sleep(w.Between(0, 2*time.Second))
	}
	var rows []chart.Line
	rows, asked.Range = s.Rows(r)
	asked.Next = eachRow(rows)
	stepBytes, changed := int64(s.Width*(1+s.Twins)*128)<<w.Rand.IntN(6), false
	e.try(s, name, sheet.Op{Replace: &r}, func(ctx context.Context, n *node.Node, _ *sheet.Op) error {
		_, err := n.Replace(ctx, asked, stepBytes)
		if changed = errors.Is(err, chart.ErrChanged); changed {
			return nil
		}
		return err
	})
	if last := len(s.ops) - 1; changed && s.ops[last].Answered { // the judge does not hear of it, and so finds any point that it took
		s.ops = s.ops[:last]
		e.Counts["replacements that were overtaken"]++
	}
}

func eachRow(rows []chart.Line) func() (*chart.Line, series.Type, error) {
	return func() (row *chart.Line, _ series.Type, _ error) {
		if len(rows) == 0 {
			return nil, series.Float, io.EOF
		}
		row, rows = &rows[0], rows[1:]
		return row, series.Float, nil
	}
}

func TestLevelsAndRefreshesFollowReplacements(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(uint64, func(*operator)) sim.Result{"grid": gridWhile, "refreshes": refreshWhile} {
		t.Run(name, func(t *testing.T) {
			const quick = 3
			totals := sim.Seeds(t, quick, func(seed uint64) sim.Result { return run(seed, (*operator).correct) })
			if totals["seeds"] >= quick && totals["replacements"] == 0 {
				t.Error("the simulation no longer reaches any replacements")
			}
		})
	}
}

// correct is disturb, but mostly replaces a stretch of one series.
func (op *operator) correct() {
	w, row := op.World, chart.Line{Series: op.someSeries()}
	if w.Chance(0.3) {
		op.disturb()
		return
	}
	at, step := op.present()-w.Between(0, history>>w.Rand.IntN(6)), w.Between(time.Second, 30*time.Second)
	for range 1 + w.Rand.IntN(300) {
		row.T, row.V, at = append(row.T, sim.Epoch.Add(at).UnixNano()), append(row.V, float64(w.Rand.IntN(80)-40)), at+step
	}
	_ = op.do("replacements", func(ctx context.Context, n *node.Node) error {
		_, err := n.Replace(ctx, &chart.Replacement{Next: eachRow([]chart.Line{row})}, 1<<20)
		return err
	})
}

func TestAReplacementWhoseSenderHasLeftErasesNothing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{1, 3}, func(r *rig) {
			s := r.someSeries()
			r.Must(r.store(s, -time.Minute, time.Second, 0))
			for _, dryRun := range []bool{false, true} {
				var done chart.Replaced
				err := r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) (err error) {
					done, err = n.Replace(ctx, &chart.Replacement{
						Next: eachRow([]chart.Line{{Series: s}}), Range: &chart.Range{End: sim.Epoch.UnixNano()}, DryRun: dryRun, Left: func() bool { return true },
					}, 1<<20)
					return err
				})
				if dryRun != (err == nil) || dryRun && done.OldPoints != 60 {
					r.World.Failf("with a dry run %t, got %+v and %v", dryRun, done, err)
				}
			}
		})
	})
}

func TestAGroupWaitsForALongReplacementInAnother(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 2, windows: 1} }, func(r *rig) {
			var rows []chart.Line
			for i := 0; len(rows) < 12; i++ {
				if device := series.NewDevice(map[string]string{"id": fmt.Sprint(i)}); int(cluster.HomeOf(device, 2)) == min(len(rows), 1) {
					rows = append(rows, chart.Line{Series: series.Series{Name: "v", Device: device}, T: []int64{sim.Epoch.UnixNano()}, V: []float64{1}})
				}
			}
			m, next := r.Any(), eachRow(rows)
			r.Must(r.on(m, time.Hour, func(ctx context.Context, n *node.Node) error {
				_, err := n.Replace(ctx, &chart.Replacement{Next: func() (*chart.Line, series.Type, error) {
					m.Process.Sleep(home.StagedLife / 8)
					return next()
				}}, 1)
				return err
			}))
		})
	})
}
