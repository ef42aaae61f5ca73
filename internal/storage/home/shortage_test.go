package home_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// weeks returns a line of a device in each of some old weeks.
func (r *rig) weeks(device string, from, to int) (lines []line) {
	for i := from; i < to; i++ {
		lines = append(lines, line{device, 1, r.now()/int64(week)*int64(week) - int64(3+i)*int64(week) + int64(r.process.Now())})
	}
	return lines
}

func (r *rig) storeAndSeal(lines ...line) {
	r.storeAtLast(lines...)
	r.must(r.Leaders.Seal(context.Background()))
}

// leaveUnevenFiles gives some weeks a second file, which is too small beside the first for an ordinary merge.
func (r *rig) leaveUnevenFiles(weeks int) {
	var many []line
	for range 10 {
		many = append(many, r.weeks("old", 0, weeks)...)
		r.process.Sleep(time.Millisecond)
	}
	r.storeAndSeal(many...)
	r.storeAndSeal(r.weeks("old", 0, weeks)...)
	r.process.Sleep(time.Hour)
}

// A device may have 750 windows of this index, whatever order they come in.
func TestABackfillThatOnlyJustFitsLosesNothing(t *testing.T) {
	const fit = 750
	for _, uneven := range []int{2, 60, 200} {
		onOneNode(t, func(r *rig) {
			r.leaveUnevenFiles(uneven)
			r.storeAndSeal(r.weeks("old", uneven, fit)...)
			noRoom, err := r.write(r.weeks("old", fit, fit+5)...)
			r.require(noRoom > 0 && err == nil, "5 more windows: %d found no room: %v", noRoom, err)
		})
	}
}

func TestNewSeriesGetTheRoomOfUnevenFiles(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.leaveUnevenFiles(300)
		r.storeAtLast(r.newcomers(0, 2520)...)
	})
}

func TestAFullIndexEndsIn400WhileOldWindowsAreWritten(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.storeAndSeal(r.weeks("old", 0, 740)...)
		for try := 0; ; try++ {
			r.storeAndSeal(r.weeks("old", 0, 30)...)
			r.process.Sleep(2 * time.Second)
			noRoom, err := r.write(r.weeks("old", 740, 800)...)
			if noRoom > 0 {
				return
			}
			r.require(try < 10 && cluster.Is(err, cluster.Overloaded), "try %d: %v", try, err)
		}
	})
}

func TestLatePointsInKnownWindowsWaitForMerges(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for range 7 {
			r.storeAndSeal(r.weeks("old", 0, 500)...)
			fullness := r.metric("shardline_index_fullness")
			r.require(fullness < 1.5, "the index is %.2f full", fullness)
		}
		r.require(r.pointsLeft() == 7*500, "%d points are stored", r.pointsLeft())
	})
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

// Each window has over half a file's points, so that only ordinary merges make room.
func TestLargeWindowsMakeRoomByOrdinaryMerges(t *testing.T) {
	onTunedNode(t, home.Tuning{FilePoints: 4}, func(r *rig) {
		for range 3 {
			r.storeAndSeal(r.weeks("old", 0, 300)...)
		}
		load := r.weeks("old", 0, 5) // merges would wait for its end
		r.process.Go(func() {
			for ; ; r.process.Sleep(time.Second) {
				_, _ = r.write(load...)
			}
		})
		r.storeAtLast(r.weeks("old", 300, 400)...)
	})
}

func TestNewSeriesGetTheRoomThatUnsealedHistoryWillNotTake(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.store(r.history(20, 500)...)
		r.storeAtLast(r.newcomers(0, 1800)...)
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

func TestAWriteThatMustWaitForRoomIsNotSeenInPieces(t *testing.T) {
	for name, write := range map[string]func(r *rig) []line{
		"new windows": func(r *rig) []line { return r.weeks("old", 300, 700) },
		"new series":  func(r *rig) []line { return append(r.newcomers(0, 2520), line{"old", 2, r.now()}) },
	} {
		t.Run(name, func(t *testing.T) {
			onOneNode(t, func(r *rig) {
				r.store(line{"live", 1, r.now()})
				r.leaveUnevenFiles(300)
				r.require(r.storeWhole(write(r)...) > 1, "the write did not have to wait")
			})
		})
	}
}

func TestWideHistoryIsStoredInOnePiece(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.require(r.storeWhole(r.history(520, 240)...) == 1, "the write had to be repeated")
	})
}

// Fields with times of their own need rows in the index, which those that share their times do not.
func TestRunsAreRefusedByWhatTheyReallyTake(t *testing.T) {
	onOneNode(t, func(r *rig) {
		var lines []line
		for i := range 400 {
			lines = append(lines, r.history(300, 1)...)
			for k := len(lines) - 300; k < len(lines); k++ {
				lines[k].device, lines[k].t = fmt.Sprint(i), lines[k].t+r.world.Rand.Int64N(int64(time.Hour))
			}
		}
		noRoom, err := r.write(lines...)
		r.require(noRoom > 0 && err == nil, "%d points found no room: %v", noRoom, err)
		r.must(r.Leaders.Seal(context.Background()))
		fullness := r.metric("shardline_index_fullness")
		r.require(fullness > 0.9 && fullness < 1.1, "the index is %.2f full", fullness)
	})
}

func TestAWriteWaitsForAFewMerges(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.leaveUnevenFiles(2)
		r.store(r.weeks("old", 2, 750)...)
	})
}
