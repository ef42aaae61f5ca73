package home_test

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// recordFull returns so many deletes, which name no stored series, and more than the record of bars can keep.
func recordFull(n int) []chart.Deletion {
	deletes := make([]chart.Deletion, n)
	for i := range 400_000 {
		d := &deletes[i%len(deletes)]
		d.Exact = append(d.Exact, series.Series{Name: "other", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(i)})})
	}
	return deletes
}

func TestAFullRecordDropsOnlyThePostsThatItKnowsToBeNamed(t *testing.T) {
	onOneNode(t, func(r *rig) {
		arrived := write.Sender{Arrived: r.process.Now(), Left: func() bool { return true }}
		parts := r.partOf(1)
		r.must(r.overtake(1, false, recordFull(300)...))
		r.require(r.pointsLeft() == 1, "%d points are stored", r.pointsLeft())

		r.delete(chart.Deletion{Selectors: []string{"f0"}})
		err := r.post(arrived, parts)
		r.require(write.IsOvertaken(err) && r.pointsLeft() == 0, "it got %v, and %d points are stored", err, r.pointsLeft())
	})
}

// unheard stores a trip of several requests, lets something happen, and then says that the trip has failed.
type unheard struct {
	*write.Client
	meanwhile func()
}

func (u unheard) Send(ctx context.Context, trip *write.Trip) {
	if landed := trip.Landed; trip.Requests > 1 {
		trip.Landed = func(landings []write.Landing) {
			u.meanwhile()
			landed([]write.Landing{{Part: landings[0].Part, Err: errors.New("the answer is lost")}})
		}
	}
	u.Client.Send(ctx, trip)
}

// The posts are stored together and deleted, and the record forgets that delete before they are sent apart.
func TestAPostThatMayBeStoredIsNotAcknowledgedInDoubt(t *testing.T) {
	onOneNode(t, func(r *rig) {
		l := write.NewLine(r.process, 2, memory.Share{Most: 1 << 30}, slog.New(slog.DiscardHandler))
		l.Use(write.Way{Homes: r.Control.WriteHomes, Cluster: unheard{r.Writer, func() {
			r.delete(chart.Deletion{Selectors: []string{"f0"}})
			r.process.Sleep(2 * time.Second) // so that the log has it as the oldest
			for _, d := range recordFull(30) {
				r.delete(d)
			}
		}}})
		r.must(sched.Each(r.process, 3, 3, func(i int) error {
			var b batch.Builder
			b.AddColumn(series.NewDevice(map[string]string{"id": strconv.Itoa(i)}), "f0", []int64{r.now()}, []float64{1}, 1)
			p := write.Parts(b.Split(1)).Post(write.Sender{Arrived: r.process.Now(), Rested: true})
			r.process.Sleep(time.Duration(i) * time.Microsecond) // the first has nobody to wait for, and leaves alone
			err := l.Write(p)
			r.require((err == nil) == (i == 0) && !write.IsOvertaken(err), "post %d got %v", i, err)
			return nil
		}))
		r.require(r.pointsLeft() == 0, "%d points are back", r.pointsLeft())
	})
}
