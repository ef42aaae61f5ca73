package home_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// leftSender returns the sender of a post that has just arrived, and lets a moment pass.
func (r *rig) leftSender() write.Sender {
	defer r.process.Sleep(10 * time.Millisecond)
	return write.Sender{Arrived: r.process.Now(), Left: func() bool { return true }}
}

// postBefore posts a point just before a line's.
func (r *rig) postBefore(from write.Sender, l line) error {
	var b batch.Builder
	b.AddColumn(series.NewDevice(map[string]string{"id": l.device}), "f0", []int64{l.t - 1}, []float64{1}, 1)
	return r.post(from, b.Split(1))
}

func TestADeleteThatFailsPartWayKeepsOutOnlyThePostsOfTheDevicesThatItErased(t *testing.T) {
	const devices = 500
	onTunedNode(t, home.Tuning{DeleteSeries: 16}, func(r *rig) {
		for range 100 { // until the tombstones fill their memory
			var lines []line
			for device := range devices {
				lines = append(lines, line{fmt.Sprintf("%03d", device), 2, r.now()})
			}
			r.store(lines...)
			from := r.leftSender()
			if _, err := r.Leaders.Delete(context.Background(), &chart.Deletion{Selectors: []string{"f0", "f1"}, End: math.MaxInt64}, nil); err == nil {
				continue
			}
			erased := devices - int(r.pointsLeft())/2
			r.require(0 < erased && erased < devices, "the delete erased %d devices", erased)
			for i, l := range lines {
				err := r.postBefore(from, l)
				r.require(i < erased && write.IsOvertaken(err) || i >= erased && err == nil, "device %d got %v, and %d are erased", i, err, erased)
			}
			return
		}
		r.require(false, "no delete failed")
	})
}

func TestTheRepeatOfADeleteKeepsOutNoPostOfADeviceThatWasDone(t *testing.T) {
	const devices = 50
	onTunedNode(t, home.Tuning{DeleteSeries: 1}, func(r *rig) {
		cutShort := false
		for wait, erased := time.Millisecond, 0; erased < devices; wait *= 2 {
			var lines []line
			for device := range devices {
				lines = append(lines, line{fmt.Sprintf("%03d", device), 1, r.now()})
			}
			r.delete(chart.Deletion{Selectors: []string{""}})
			r.store(lines...)
			d := chart.Deletion{ID: fmt.Sprint(wait), Selectors: []string{"f0"}, End: math.MaxInt64}
			ctx, cancel := r.process.WithTimeout(context.Background(), wait)
			_, _ = r.Leaders.Delete(ctx, &d, nil) // it is repeated
			cancel()
			r.process.Sleep(time.Second)
			erased = devices - int(r.pointsLeft())
			cutShort = cutShort || 0 < erased && erased < devices
			from := r.leftSender()
			r.delete(d)
			for i, l := range lines {
				err := r.postBefore(from, l)
				r.require(i < erased && err == nil || i >= erased && write.IsOvertaken(err), "device %d got %v, and the first try erased %d", i, err, erased)
			}
		}
		r.require(cutShort, "no try ended part of the way")
	})
}

// The post's device has no points, so a delete that has listed its devices would pass over it.
func TestAPostThatComesDuringADeleteDoesNotOutliveIt(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		onOneNode(t, func(r *rig) {
			putOff := 0
			for delay := time.Duration(0); delay < 30*time.Millisecond; delay += 100 * time.Microsecond {
				from, d := r.leftSender(), chart.Deletion{ID: fmt.Sprint(delay), Selectors: []string{"f0"}, End: math.MaxInt64}
				ctx, cancel := r.process.WithTimeout(context.Background(), time.Minute)
				_ = sched.Each(r.process, 2, 2, func(i int) error {
					if i == 0 {
						_, _ = r.Leaders.Delete(ctx, &d, nil) // it is repeated
						return nil
					}
					if r.process.Sleep(delay); cutShort { // so the call ends while an entry is on its way
						r.disk.StallUntil = r.world.Now() + 200*time.Millisecond
						cancel()
						r.process.Sleep(50 * time.Millisecond)
					}
					for strings.Contains(fmt.Sprint(r.post(from, r.partOf(1))), home.StillErasing) {
						putOff++
						r.process.Sleep(time.Millisecond)
					}
					return nil
				})
				cancel()
				r.delete(d)
				r.require(r.pointsLeft() == 0, "a post that came %v into the delete is stored", delay)
			}
			r.require(putOff > 0, "no post met the delete")
		})
	}
}

// A post that is judged between the bar and the Replace must be judged again, whatever its gateway's release.
func TestAPostThatComesDuringAReplacementDoesNotOutliveIt(t *testing.T) {
	onOneNode(t, func(r *rig) {
		putOff := 0
		for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 200 * time.Microsecond {
			from, l := r.leftSender(), line{fmt.Sprint(delay), 1, r.now()}
			name := series.Series{Name: "f0", Device: series.NewDevice(map[string]string{"id": l.device})}
			row := &chart.Line{Series: name, T: []int64{l.t - 2, l.t}, V: []float64{1, 1}}
			r.must(sched.Each(r.process, 2, 2, func(i int) error {
				if i == 0 {
					_, err := r.Replace(context.Background(), &chart.Replacement{Next: func() (next *chart.Line, _ series.Type, _ error) {
						if row == nil {
							return nil, 0, io.EOF
						}
						next, row = row, nil
						return next, 0, nil
					}}, 1<<20)
					return err
				}
				r.process.Sleep(delay)
				err := r.postBefore(from, l)
				for strings.Contains(fmt.Sprint(err), home.StillErasing) {
					putOff++
					r.require(!strings.HasSuffix(err.Error(), home.SenderHasLeft), "a gateway of release 0.6.0 drops a post after %q", err)
					r.process.Sleep(time.Millisecond)
					err = r.postBefore(from, l)
					r.require(write.IsOvertaken(err), "its next try got %v", err)
				}
				return nil
			}))
			r.require(r.pointsLeft() == 2, "a post that came %v into the replacement is stored", delay)
			r.delete(chart.Deletion{Selectors: []string{"f0"}})
		}
		r.require(putOff > 0, "no post met the replacement")
	})
}

func TestAnEntryOfAnEarlierTermIsNotProposed(t *testing.T) {
	onOneNode(t, func(r *rig) {
		host := r.Home.Host
		_, _, err := host.ProposeInTerm(context.Background(), 0, host.Status(0).Term-1, state.Encode(&state.Bar{}, nil))
		r.require(cluster.Is(err, cluster.NotLeader), "got %v", err)
	})
}
