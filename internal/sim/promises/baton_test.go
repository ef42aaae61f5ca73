package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
)

func (r *rig) takeBaton(m *sim.Machine) (number uint64, isClear bool) {
	r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) (err error) {
		number, isClear, err = n.Leaders.TakeBaton(ctx, r.World.Rand.Uint64())
		return err
	}))
	return number, isClear
}

func (r *rig) keepBaton(m *sim.Machine, number uint64, keep bool) {
	r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.KeepBaton(ctx, number, keep) }))
}

var errStillDeleting = errors.New("the delete has not ended")

// beginDelete returns a function that tells its outcome.
func (r *rig) beginDelete(m *sim.Machine, id string, progress func(chart.Deleted)) func() error {
	outcome := errStillDeleting
	r.World.Main().Go(func() {
		outcome = r.on(m, 5*time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.Leaders.Delete(ctx, &chart.Deletion{ID: id, Selectors: []string{"power"}, Start: math.MinInt64, End: math.MaxInt64}, progress)
			return err
		})
	})
	return func() error { return outcome }
}

func (r *rig) requireOutcome(outcome func() error, want error) {
	r.Await(time.Minute, func() error {
		if err := outcome(); !errors.Is(err, want) {
			return fmt.Errorf("got %w, want %w", err, want)
		}
		return nil
	})
}

func TestADeleteWaitsForAStepOfARename(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			number, _ := r.takeBaton(r.Machines[0])
			outcome := r.beginDelete(r.Machines[1], "", nil)
			r.Machines[0].Kill()
			for range 15 {
				r.keepBaton(r.Machines[2], number, true)
				r.Sleep(2 * time.Second)
			}
			r.requireOutcome(outcome, errStillDeleting)
			r.keepBaton(r.Machines[2], number, false)
			r.takeBaton(r.Machines[2]) // the next step comes after it
			r.requireOutcome(outcome, nil)
		})
	})
}

func TestAStepOfARenameWaitsForADelete(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			m, until := r.Machines[1], r.World.Now()+30*time.Second
			r.World.Main().Go(func() {
				r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
					return n.Leaders.Erase(ctx, 0, func(cluster.Cut, uint64) error {
						m.Process.Sleep(until - r.World.Now())
						return nil
					})
				}))
			})
			for _, want := range []bool{false, true} {
				r.Sleep(5 * time.Second)
				number, isClear := r.takeBaton(r.Machines[0])
				if r.keepBaton(r.Machines[0], number, false); isClear != want {
					r.World.Failf("the way is clear: %v, want %v", isClear, want)
				}
				r.Sleep(30 * time.Second)
			}
		})
	})
}

// The copy's gateway stops after it has checked the baton. The leaders that deleted may be gone when it goes on.
func TestALateCopyOfARenameUndoesNoDelete(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const devices = 12
			gateway := r.Machines[0]
			check := func(number uint64) (since cluster.Cut, err error) {
				err = r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) (err error) {
					since, err = n.Leaders.CheckBaton(ctx, number)
					return err
				})
				return since, err
			}
			copyAll := func(since cluster.Cut) error {
				return r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
					p := &door.Post{Sender: door.Sender{Arrived: gateway.Process.Now(), Since: since}, Builder: new(batch.Builder), Points: devices}
					for d := range devices {
						p.Builder.AddColumn(device(d), "power", []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
					}
					line := door.NewLine(gateway.Process, 2, memory.Share{Most: 1 << 30}, gateway.Log)
					line.Use(door.Way{Cluster: n.Writer, Homes: n.Control.WriteHomes})
					return line.Write(p)
				})
			}
			number, _ := r.takeBaton(gateway)
			since, err := check(number)
			r.Must(errors.Join(err, copyAll(since)))
			r.requirePoints(devices, "after a copy in time")
			r.requireOutcome(r.beginDelete(r.Machines[1], "", nil), nil)
			r.Machines[1].Kill()
			r.Sleep(10 * time.Second)
			if _, err := check(number); !errors.Is(err, leaders.ErrBatonLost) || copyAll(since) == nil {
				r.World.Failf("a late copy is not refused, and its check got %v", err)
			}
			r.requirePoints(0, "after a late copy")
		})
	})
}

func TestADeleteThatARenameDidNotWaitForSaysSo(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			m, id, begun := r.Machines[1], []string{"", "repeated"}[seed%2], errStillDeleting
			outcome := r.beginDelete(m, id, func(chart.Deleted) {
				if begun != nil {
					begun = nil
					m.Process.Pause()
				}
			})
			r.Await(time.Minute, func() error { return begun })
			r.Sleep(20 * time.Second)
			number, isClear := r.takeBaton(r.Machines[0])
			if r.keepBaton(r.Machines[0], number, false); !isClear {
				r.World.Failf("the step waits for an absent node")
			}
			if id == "" {
				m.Process.Resume()
			} else {
				m.Kill()
				outcome = r.beginDelete(r.Machines[2], id, nil)
			}
			r.requireOutcome(outcome, leaders.ErrRenamedPast)
			r.requireOutcome(r.beginDelete(r.Machines[2], "new", nil), nil)
		})
	})
}

func TestAReplacementThatARenameDidNotWaitForSaysSo(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			m, outcome := r.Machines[1], errStillDeleting
			row := chart.Line{Series: series.Series{Name: "power", Device: device(0)}, T: []int64{sim.Epoch.UnixNano()}, V: []float64{1}}
			r.World.Main().Go(func() {
				outcome = r.on(m, 5*time.Minute, func(ctx context.Context, n *node.Node) error {
					_, err := n.Replace(ctx, &chart.Replacement{Next: eachRow([]chart.Line{row}), Record: func(*chart.Scope) func(error) {
						m.Process.Pause()
						return func(error) {}
					}}, 1<<20)
					return err
				})
			})
			r.Sleep(20 * time.Second)
			number, _ := r.takeBaton(r.Machines[0])
			r.keepBaton(r.Machines[0], number, false)
			m.Process.Resume()
			r.requireOutcome(func() error { return outcome }, leaders.ErrRenamedPast)
		})
	})
}

func TestAReplacementThatARenamePassedBetweenItsTriesSaysSo(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			row := chart.Line{Series: series.Series{Name: "power", Device: device(0)}, T: []int64{sim.Epoch.UnixNano()}, V: []float64{1}}
			_, token, err := r.chart(r.Any(), chart.Request{Scope: chart.Scope{Selectors: []string{"power"}, End: 1, Timeout: time.Second}, Method: chart.LTTB, Points: 10})
			r.Must(err)
			try := func() error {
				return r.on(r.Machines[1], time.Minute, func(ctx context.Context, n *node.Node) error {
					_, err := n.Replace(ctx, &chart.Replacement{Next: eachRow([]chart.Line{row}), ID: "same", Repeat: true, UnchangedSince: token}, 1<<20)
					return err
				})
			}
			r.Must(try())
			number, _ := r.takeBaton(r.Machines[0])
			r.keepBaton(r.Machines[0], number, false)
			if err := try(); !errors.Is(err, leaders.ErrRenamedPast) {
				r.World.Failf("the repeat got %v", err)
			}
		})
	})
}

// A client repeats a delete by itself when its connection breaks. No node runs the delete between the two tries.
func TestADeleteThatARenamePassedBetweenItsTriesSaysSo(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			for i, want := range []error{leaders.ErrRenamedPast, nil} {
				id := fmt.Sprint("repeated ", i)
				err := r.on(r.Machines[1], time.Minute, func(ctx context.Context, n *node.Node) error {
					ctx, cancel := r.Machines[1].Process.WithTimeout(ctx, time.Minute)
					defer cancel()
					_, err := n.Leaders.Delete(ctx, &chart.Deletion{ID: id, Selectors: []string{"power"}, Start: math.MinInt64, End: math.MaxInt64}, func(chart.Deleted) { cancel() })
					return err
				})
				if err == nil {
					r.World.Failf("the first try was not cut short")
				}
				if want != nil {
					number, _ := r.takeBaton(r.Machines[0])
					r.keepBaton(r.Machines[0], number, false)
				}
				r.requireOutcome(r.beginDelete(r.Machines[2], id, nil), want)
			}
		})
	})
}

// The erasure's gateway has accepted the baton, and is still reading the request when a delete takes that away.
func TestALateErasureOfARenameIsRefused(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			gateway := r.Machines[0]
			number, _ := r.takeBaton(gateway)
			outcome, sent := r.beginDelete(r.Machines[1], "", nil), false
			err := r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Replace(ctx, &chart.Replacement{Baton: number, Next: func() (*chart.Line, series.Type, error) {
					for outcome() != nil {
						gateway.Process.Sleep(time.Second)
					}
					if sent = !sent; !sent {
						return nil, 0, io.EOF
					}
					return &chart.Line{Series: series.Series{Name: "power", Device: device(0)}, T: []int64{sim.Epoch.UnixNano()}, V: []float64{1}}, 0, nil
				}}, 1<<20)
				return err
			})
			if err == nil {
				r.World.Failf("the replacement went on without its baton")
			}
			r.requirePoints(0, "after a late replacement")
		})
	})
}
