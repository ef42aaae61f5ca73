package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	lineCount, lineStep = 2400, time.Minute
	linesBegin          = -16 * oneDay
	leafBytes           = 256 * 45 / 8 // the times of a leaf that reaches across a hole take 45 bits each
)

func linesShape(release cluster.Version) func(*sim.World) shape {
	return func(w *sim.World) shape {
		return shape{nodes: 3 + 3*w.Rand.IntN(2), groups: 1, windows: 1, window: oneWeek, filePoints: 1 << 16, release: release}
	}
}

func lineTime(i int) int64 { return sim.Epoch.Add(linesBegin + time.Duration(i)*lineStep).UnixNano() }

// postLines sends the lines [from, to) of some series, each with one jittered time. One series is calculated, and
// one lacks some points.
func (r *rig) postLines(from, to int) {
	var b batch.Builder
	times := make([]int64, to-from)
	for i := range times {
		times[i] = lineTime(from+i) + r.World.Rand.Int64N(int64(20*time.Millisecond))
	}
	for k, s := range r.ledger.series {
		var t []int64
		var v []float64
		for i, at := range times {
			value := float64(r.World.Rand.IntN(50))
			if k == 1 {
				value = 3 + math.Sin(float64(from+i)/500)
			}
			if k != 2 || !r.World.Chance(0.02) {
				t, v, r.stored[point{key{s, at}, value}] = append(t, at), append(v, value), true
			}
		}
		b.AddColumn(s.Device, s.Name, t, v, 0)
	}
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
}

func (r *rig) postAllLines() {
	r.stored = map[point]bool{}
	for from := 0; from < lineCount; {
		to := min(lineCount, from+1+r.World.Rand.IntN(700))
		r.postLines(from, to)
		from = to
		r.sealVia(r.Any())
	}
	r.awaitRest()
}

// chartLines compares a chart of some of the lines with the reference.
func (r *rig) chartLines() error {
	from := r.World.Rand.IntN(lineCount)
	scope := chart.Scope{Selectors: []string{allSeries}, Start: lineTime(from - 500), End: lineTime(from + 1500), Timeout: requestLimit}
	method := []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4}[r.World.Rand.IntN(3)]
	raw, err := r.checkChart(r.Any(), chart.Request{Scope: scope, Method: method, Points: 4 << r.World.Rand.IntN(6)})
	if count := pointsIn(raw.lines); err == nil && count != int64(len(r.stored)) {
		r.World.Failf("%d points are left of %d", count, len(r.stored))
	}
	return err
}

func (r *rig) requireLines() {
	r.requireStored()
	for range 5 {
		r.Must(r.chartLines())
	}
}

// lineBytes returns the size of the slices, and fails the run unless they have some format.
func (r *rig) lineBytes(format uint8) (bytes int64) {
	for _, f := range r.groupSlices() {
		if bytes += f.Ref.Size; f.Ref.Format != format && f.LongestRun > 100 {
			r.World.Failf("%+v should have format %d", f.Ref, format)
		}
	}
	return bytes
}

func TestLinesShrinkOnceTheVersionRises(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateShape(seed, linesShape(cluster.Version6), func(r *rig) {
			r.upgradeAllUnderHold()
			r.postAllLines()
			before := r.lineBytes(0)
			r.requireLines()
			r.every(time.Second, func() { _ = r.chartLines() })
			r.hold(false)
			if seed%3 != 0 { // else no restart makes a leader look at the windows again
				r.Torment(sim.Plan{For: 20 * time.Second, LoseData: true, Moments: []string{"holder.Merge", "holder.Pull", ".slice"}})
			}
			r.Sleep(20 * time.Second)
			r.stopClients()
			r.Await(recoveryLimit, r.ready)
			r.awaitRest()
			if after := r.lineBytes(slice.Version5); after > before*6/10 {
				r.World.Failf("%d bytes have become %d", before, after)
			}
			r.requireLines()
		})
	})
}

func TestSlicesGetASaltOnceTheVersionRises(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, linesShape(cluster.Version7), func(r *rig) {
			r.upgradeAllUnderHold()
			r.postAllLines()
			r.lineBytes(slice.Version4)
			r.hold(false)
			r.requireVersion(cluster.NewestVersion)
			r.awaitRest()
			r.lineBytes(slice.Version5)
			r.requireLines()
		})
	})
}

// The store takes no uploads, so the later slices stay on the nodes.
func TestSlicesBesideOffloadedOnesGetASalt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, linesShape(cluster.Version7), func(r *rig) {
			r.upgradeAllUnderHold()
			r.postAllLines()
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			r.stores.Fault = sim.StoreDown
			late := series.Series{Name: "yaw", Device: r.ledger.series[0].Device}
			r.ledger.series = append(r.ledger.series, late)
			r.Must(r.store(late, linesBegin, lineStep, linesBegin+100*lineStep))
			r.sealVia(r.Any())
			r.Sleep(time.Minute)
			lacksSalt := func(f state.FileInfo) bool { return !f.Ref.Offloaded() && f.Ref.Salt == 0 }
			if !slices.ContainsFunc(r.groupSlices(), lacksSalt) {
				r.World.Failf("no older slice is on the nodes: %+v", r.groupSlices())
			}
			r.hold(false)
			r.requireVersion(cluster.NewestVersion)
			r.Await(5*time.Minute, func() error {
				if slices.ContainsFunc(r.groupSlices(), lacksSalt) {
					return errors.New("a slice on the nodes has no salt")
				}
				return nil
			})
			r.stores.Fault = sim.StoreWell
			r.Await(recoveryLimit, r.chartLines)
			r.requireLines()
		})
	})
}

func TestAnOffloadedSliceKeepsItsFormat(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, linesShape(cluster.Version6), func(r *rig) {
			r.upgradeAllUnderHold()
			r.postAllLines()
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			before := r.groupSlices()
			r.hold(false)
			r.requireVersion(cluster.NewestVersion)
			r.awaitRest()
			if !slices.EqualFunc(r.groupSlices(), before, func(a, b state.FileInfo) bool { return a.Ref.ID == b.Ref.ID && a.Ref.Offloaded() }) {
				r.World.Failf("the slices were %+v, and are %+v", before, r.groupSlices())
			}
		})
	})
}

func TestOlderSlicesThatComeBackGetASalt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, linesShape(cluster.Version7), func(r *rig) {
			r.upgradeAllUnderHold()
			r.postAllLines()
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			r.hold(false)
			r.requireVersion(cluster.NewestVersion)
			r.Sleep(30 * time.Minute)
			r.Must(r.changeOffload(r.Any(), admin.OffloadChange{Off: true}))
			r.Await(5*time.Minute, func() error {
				if slices.ContainsFunc(r.groupSlices(), func(f state.FileInfo) bool { return f.Ref.NeedsSalt() }) {
					return errors.New("a slice has no salt")
				}
				return nil
			})
			r.requireLines()
		})
	})
}

// disturbLines deletes some points of a series, and gives any a few late ones.
func (r *rig) disturbLines(s series.Series) {
	from := r.World.Rand.IntN(lineCount)
	late := linesBegin + time.Duration(from)*lineStep + time.Second
	r.Must(r.store(r.someSeries(), late, lineStep, late+3*lineStep))
	r.deleteLines(s, from, from+1+r.World.Rand.IntN(300))
}

func (r *rig) deleteLines(s series.Series, from, to int) {
	d := chart.Deletion{Exact: []series.Series{s}, Start: lineTime(from), End: lineTime(to)}
	_, err := r.deleteVia(r.Any(), d)
	r.Must(err)
	maps.DeleteFunc(r.stored, func(p point, _ bool) bool { return p.key == key{s, p.t} && d.Start <= p.t && p.t < d.End })
	r.requireLines()
}

func TestLinesBesideLatePointsDeletesAndOffloading(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateShape(seed, linesShape(0), func(r *rig) {
			r.postAllLines()
			before := r.lineBytes(slice.Version5)
			for range 4 {
				r.disturbLines(r.ledger.series[1+r.World.Rand.IntN(len(r.ledger.series)-1)])
			}
			r.awaitRest()
			if after := r.lineBytes(slice.Version5); after > before+4*(leafBytes+300) { // and a tiny slice
				r.World.Failf("%d bytes have become %d", before, after)
			}
			r.disturbLines(r.ledger.series[0]) // the others follow its clock
			r.awaitRest()
			r.requireLines()
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			r.Must(r.hasNoSlices())
			r.restartCold(r.Machines...)
			r.Await(recoveryLimit, r.ready)
			r.requireLines()
		})
	})
}

func TestADeleteInTheFirstFieldCostsNoSecondClock(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, linesShape(0), func(r *rig) {
			r.postAllLines()
			r.deleteLines(r.ledger.series[2], 0, lineCount) // it lacks points, and so would make a costlier clock
			r.awaitRest()
			before := r.lineBytes(slice.Version5)
			r.deleteLines(r.ledger.series[0], 1000, 1300)
			r.awaitRest()
			if after := r.lineBytes(slice.Version5); after > before+leafBytes {
				r.World.Failf("%d bytes have become %d", before, after)
			}
			r.requireLines()
		})
	})
}

func TestABackupOfNewSlicesWaitsForTheirVersion(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var past storeHistory
		var stored map[point]bool
		release, format := cluster.Version(0), uint8(slice.Version5)
		if seed%2 == 0 {
			release, format = cluster.Version7, slice.Version4
		}
		made := simulateShape(seed, linesShape(release), func(r *rig) {
			r.postAllLines()
			past.backUp(r, false)
			stored = r.stored
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed, linesShape(cluster.Version6), func(r *rig) {
			r.upgradeAllUnderHold()
			r.putStore(past[0].files)
			_, err := r.act(backups.Request{Action: backups.Restore}, time.Minute, ignoreProgress)
			if !strings.Contains(fmt.Sprint(err), fmt.Sprintf("slices of a newer format, so it needs cluster version %d", cmp.Or(release, cluster.Version8))) {
				r.World.Failf("got %v, want a refusal", err)
			}
			r.hold(false)
			r.requireVersion(cluster.NewestVersion)
			_, err = r.act(backups.Request{Action: backups.Restore}, time.Minute, ignoreProgress)
			r.Must(err)
			r.stored = stored
			r.lineBytes(format)
			r.requireLines()
		})
	})
}
