package home_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// overtake has the deletes run after a write has arrived and its sender has left. They come while the write waits at its
// gateway, or while it is on its way to the leader.
func (r *rig) overtake(points int, onItsWay bool, deletes ...chart.Deletion) error {
	r.process.Sleep(2 * time.Second)
	left, parts := false, r.partOf(points)
	from := write.Sender{Arrived: r.process.Now(), Left: func() bool { return left }}
	meanwhile := func(context.Context, []byte) error {
		r.beforeWrite, left = nil, true
		for _, d := range deletes {
			r.delete(d)
		}
		return nil
	}
	if onItsWay {
		r.beforeWrite = meanwhile
	} else {
		_ = meanwhile(context.Background(), nil)
		r.process.Sleep(3 * time.Second)
	}
	_, err := r.Door.Write(context.Background(), from, parts)
	return err
}

func eachOvertaking(t *testing.T, script func(r *rig, points int, onItsWay bool)) {
	for _, points := range partSizes {
		for _, onItsWay := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d points, on its way %v", points, onItsWay), func(t *testing.T) {
				onOneNode(t, func(r *rig) { script(r, points, onItsWay) })
			})
		}
	}
}

func TestAWriteWhoseSenderLeftUndoesNoDelete(t *testing.T) {
	f0, other := chart.Deletion{Selectors: []string{"f0"}}, chart.Deletion{Selectors: []string{"other"}}
	exact := chart.Deletion{Exact: []series.Series{{Name: "f0", Device: series.NewDevice(map[string]string{"id": "a"})}}}
	long := chart.Deletion{Selectors: []string{`{id="` + strings.Repeat("x", 50<<10) + `"}`}} // three push the others out of memory
	eachOvertaking(t, func(r *rig, points int, onItsWay bool) {
		for i, deletes := range [][]chart.Deletion{{f0}, {exact}, {other, f0, other}, {f0, long, long, long}} {
			err := r.overtake(points, onItsWay, deletes...)
			r.require(err != nil && r.pointsLeft() == 0, "case %d got %v, and %d points are stored", i, err, r.pointsLeft())
		}
	})
}

func TestAWriteWhoseSenderLeftOutlivesDeletesOfOtherPoints(t *testing.T) {
	eachOvertaking(t, func(r *rig, points int, onItsWay bool) {
		earlier := chart.Deletion{Selectors: []string{"f0"}, Start: 1, End: r.now() - int64(time.Hour)}
		r.must(r.overtake(points, onItsWay, chart.Deletion{Selectors: []string{"other"}}, earlier))
		r.require(r.pointsLeft() == int64(points), "%d points are stored", r.pointsLeft())
	})
}

// The kernel's time of arrival is as early as it can be.
func TestACorrectionWhoseSenderLeftIsStored(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for _, held := range []time.Duration{0, time.Second, 10 * time.Minute} {
			r.delete(chart.Deletion{Selectors: []string{"f0"}})
			from := write.Sender{Arrived: r.process.Now() - 20*time.Millisecond, Left: func() bool { return true }}
			r.process.Sleep(held)
			_, err := r.Door.Write(context.Background(), from, r.partOf(1))
			r.require(err == nil && r.pointsLeft() == 1, "held for %v, it got %v, and %d points are stored", held, err, r.pointsLeft())
		}
	})
}
