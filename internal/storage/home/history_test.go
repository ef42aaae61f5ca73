package home_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// history returns weekly lines of one device.
func (r *rig) history(weeks, fields int) (lines []line) {
	for i := range weeks {
		lines = append(lines, line{"T1", fields, r.now() - int64(weeks+2-i)*int64(week)})
	}
	return lines
}

// weeks returns a line of a device in each of some old weeks.
func (r *rig) weeks(device string, from, to int) (lines []line) {
	for i := from; i < to; i++ {
		lines = append(lines, line{device, 1, r.now()/int64(week)*int64(week) - int64(3+i)*int64(week) + int64(r.process.Now())})
	}
	return lines
}

// ownHistory returns weekly lines of a device that reads at times of its own.
func (r *rig) ownHistory(device, weeks, fields int) []line {
	lines := r.weeks(fmt.Sprint("own", device), 0, weeks)
	for i := range lines {
		lines[i].fields, lines[i].t = fields, lines[i].t+r.world.Rand.Int64N(int64(time.Hour))
	}
	return lines
}

// scatteredHistory has a device for each line, so that each run has times of its own.
func (r *rig) scatteredHistory(devices, weeks int) (lines []line) {
	for device := range devices {
		lines = append(lines, r.ownHistory(device, weeks, 1)...)
	}
	return lines
}

func (r *rig) storeAndSeal(lines ...line) {
	r.storeAtLast(lines...)
	r.must(r.Leaders.Seal(context.Background()))
}

// interleave defines devices' series one field at a time, so that no two of a device have adjacent IDs.
func (r *rig) interleave(fields int, devices ...string) {
	for field := range fields {
		for _, device := range devices {
			r.store(line{device, field + 1, r.now()})
		}
	}
}

// ownTimes gives each field of T1 a point at a time of its own, in the window of each line.
func (r *rig) ownTimes(lines []line, fields int) {
	var b batch.Builder
	for field := range fields {
		times := make([]int64, len(lines))
		for i, l := range lines {
			times[i] = l.t/int64(week)*int64(week) + r.world.Rand.Int64N(int64(week))
		}
		b.AddColumn(series.NewDevice(map[string]string{"id": "T1"}), fmt.Sprint("f", field), times, make([]float64, len(lines)), 1)
	}
	outcomes, err := r.Writer.Write(context.Background(), b.Split(1))
	r.require(err == nil && len(outcomes[0].NoRoom) == 0, "the points were not all stored: %v", err)
}

// Each of these would take more than the index has. Each returns how many points it has stored.
func TestHistoryOfAnyShapeIsStoredAndLeavesTheIndexFree(t *testing.T) {
	for name, load := range map[string]func(r *rig) int{
		"many windows": func(r *rig) int {
			r.store(r.history(2500, 20)...)
			return 2500 * 20
		},
		"runs with their own times": func(r *rig) int {
			r.store(r.scatteredHistory(400, 400)...)
			return 400 * 400
		},
		"late points at their own times": func(r *rig) int {
			lines := r.history(400, 500)
			r.storeAndSeal(lines...)
			r.ownTimes(lines, 500)
			return 2 * 400 * 500
		},
		"interleaved series": func(r *rig) int {
			r.interleave(300, "own0", "own1", "T1")
			r.store(slices.Concat(r.ownHistory(0, 500, 300), r.ownHistory(1, 500, 300))...)
			return 3*300*301/2 + 2*500*300
		},
		"one device after another": func(r *rig) int {
			for device := range 8 {
				r.storeAtLast(r.ownHistory(device, 120, 200)...)
			}
			return 8 * 120 * 200
		},
	} {
		t.Run(name, func(t *testing.T) {
			onOneNode(t, func(r *rig) {
				points := int64(load(r))
				r.must(r.Leaders.Seal(context.Background()))
				r.require(r.pointsLeft() == points, "%d points of %d are stored", r.pointsLeft(), points)
				r.store(r.newcomers(0, 1000)...)
				r.process.Sleep(time.Hour)
				r.require(r.pointsLeft() == points+1000, "an hour later %d points of %d are stored", r.pointsLeft(), points+1000)
				r.require(r.metric("shardline_run_table_bytes") < 192<<10, "the runs take %v bytes of memory", r.metric("shardline_run_table_bytes"))
			})
		})
	}
}

func TestAFullIndexTakesLatePointsOfKnownSeries(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.store(line{"T1", 20, r.now()})
		r.fill()
		before := r.pointsLeft()
		r.storeAndSeal(r.history(2500, 20)...)
		r.require(r.pointsLeft() == before+2500*20, "%d of those points are stored", r.pointsLeft()-before)
	})
}

// The Go client repeats a write for half a minute.
func TestHistoryIsTakenWithinHalfAMinute(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.store(r.wideNewcomers(0, 50)...)
		timed := func(lines []line) {
			began := r.process.Now()
			r.storeAtLast(lines...)
			r.require(r.process.Now()-began < 30*time.Second, "%s got 503 for %v", lines[0].device, r.process.Now()-began)
		}
		timed(r.history(520, 240))
		for device := range 20 {
			timed(r.ownHistory(device, 520, 15))
		}
	})
}

func TestExpiredHistoryDoesNotHoldUpTheRest(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.keep(10*week + week/2)
		r.process.Sleep(10 * time.Second)
		r.store(r.history(2500, 20)...)
		r.require(r.pointsLeft() == 8*20, "%d points are stored, want those of 8 weeks", r.pointsLeft())
	})
}

func TestLatePointsInKnownWindowsWaitForMerges(t *testing.T) {
	for _, filePoints := range []int{0, 32} {
		onTunedNode(t, home.Tuning{FilePoints: filePoints}, func(r *rig) {
			for range 7 {
				r.storeAndSeal(r.weeks("old", 0, 700)...)
				runs := r.metric("shardline_slice_runs")
				r.require(runs <= 3*700+1536, "the series has %v files", runs) // the last two seals, and an index's worth of others
			}
			r.require(r.pointsLeft() == 7*700, "%d points are stored", r.pointsLeft())
		})
	}
}

func TestAWriteAmongManyFilesReadsFewAtOnce(t *testing.T) {
	onOneNode(t, func(r *rig) {
		lines := r.weeks("old", 0, 500)
		r.storeAndSeal(lines...)
		r.store(lines...)
		r.process.Sleep(time.Second)
		r.require(r.mostFetching > 0 && r.mostFetching <= 32, "the times of %d files were read at once", r.mostFetching)
	})
}

// storeWhole repeats a write, of which nothing may be seen until it succeeds.
func (r *rig) storeWhole(lines ...line) (tries int) {
	for before := r.pointsLeft(); ; r.process.Sleep(time.Second) {
		tries++
		noRoom, err := r.write(lines...)
		if !cluster.Is(err, cluster.Overloaded) || tries > 300 {
			r.require(noRoom == 0 && err == nil, "%d points found no room: %v", noRoom, err)
			return tries
		}
		r.store(line{"live", 1, r.now()}) // its cut covers all that was logged
		before++
		r.require(r.pointsLeft() == before, "%d points of a write that failed are stored", r.pointsLeft()-before)
	}
}

func TestAWriteThatMustWaitIsNotSeenInPieces(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.storeAndSeal(r.weeks("old", 0, 2000)...)
		r.storeAndSeal(r.weeks("old", 0, 2000)...)
		r.require(r.storeWhole(append(r.weeks("old", 2000, 2400), line{"old", 2, r.now()})...) > 1, "the write did not have to wait")
	})
}

func TestWideHistoryIsStoredInOnePiece(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.require(r.storeWhole(r.history(520, 240)...) == 1, "the write had to be repeated")
	})
}

func TestAWriteToMoreWindowsThanMemoryAllowsIsAskedToWait(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.must(r.Control.Edit(context.Background(), func(t *cluster.Topology) error { t.SliceNanos = int64(time.Minute); return nil }))
		lines := make([]line, 40_000)
		for i := range lines {
			lines[i] = line{"wild", 1, int64(i) * int64(time.Minute)}
		}
		_, err := r.write(lines...)
		r.require(cluster.Is(err, cluster.Overloaded) && strings.Contains(err.Error(), "40000 windows") && r.pointsLeft() == 0, "the write got %v", err)
		r.store(lines[:100]...)
	})
}
