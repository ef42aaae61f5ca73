package home_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// history returns weekly lines of one device.
func (r *rig) history(weeks, fields int) (lines []line) {
	for i := range weeks {
		lines = append(lines, line{"T1", fields, r.now() - int64(weeks+2-i)*int64(week)})
	}
	return lines
}

func TestOneWideRequestOfHistoryLosesNothingIfItFits(t *testing.T) {
	const weeks, fields = 200, 150
	onOneNode(t, func(r *rig) {
		r.storeAtLast(r.history(weeks, fields)...)
		r.require(r.pointsLeft() == weeks*fields, "%d points of %d are stored", r.pointsLeft(), weeks*fields)
	})
}

// That is how long the Go client repeats a write.
func TestWideHistoryIsAnsweredWithinHalfAMinute(t *testing.T) {
	const weeks, fields = 520, 240
	onOneNode(t, func(r *rig) {
		began := r.process.Now()
		r.storeAtLast(r.history(weeks, fields)...)
		r.require(r.process.Now()-began < 30*time.Second, "it took %v", r.process.Now()-began)
		r.require(r.pointsLeft() == weeks*fields, "%d points of %d are stored", r.pointsLeft(), weeks*fields)
	})
}

func TestExpiredHistoryTakesNoRoomFromTheRest(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.keep(10*week + week/2)
		r.process.Sleep(10 * time.Second)
		r.store(r.history(2500, 20)...)
		r.require(r.pointsLeft() == 8*20, "%d points are stored, want those of 8 weeks", r.pointsLeft())
	})
}

func TestRepeatsOfHistoryThatFindsNoRoomEnd(t *testing.T) {
	onOneNode(t, func(r *rig) {
		lines := r.history(2500, 20)
		noRoom, err := r.write(lines...)
		for try := 0; try < 60 && cluster.Is(err, cluster.Overloaded); try++ {
			r.process.Sleep(time.Second)
			noRoom, err = r.write(lines...)
		}
		r.require(noRoom > 0 && err == nil, "%d points found no room: %v", noRoom, err)
	})
}
