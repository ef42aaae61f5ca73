package home_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

func (r *rig) delete(d chart.Deletion) chart.Deleted {
	if d.End == 0 {
		d.Start, d.End = math.MinInt64, math.MaxInt64
	}
	done, err := r.Leaders.Delete(context.Background(), &d, nil)
	r.must(err)
	return done
}

func (r *rig) pointsLeft() int64 {
	return r.delete(chart.Deletion{Selectors: []string{""}, DryRun: true}).Points
}

// A connection can hold a call for minutes, and deliver it after the gateway has long had its answer to a repeat.
func TestLateCopyOfAWriteBringsNothingBack(t *testing.T) {
	for _, points := range []int{1, 40_000} { // through the log, and straight into files
		onOneNode(t, func(r *rig) {
			times := make([]int64, points)
			for i := range times {
				times[i] = r.now() - int64(points-i)
			}
			var b batch.Builder
			b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f", times, make([]float64, points), 1)
			header := home.WriteHeader{ID: state.WriteID{Low: 1}, Points: points, Sent: r.Control.KnownCut()[0] + 1}
			send := func() error {
				request, _ := header.MarshalMsg(nil)
				_, err := r.Home.Net.Call(context.Background(), 1, home.WriteMethod, append(request, b.Split(1)[0].Data...))
				return err
			}
			r.must(send())
			r.require(r.delete(chart.Deletion{Selectors: []string{"f"}}).Points == int64(points), "the write was not deleted")
			r.must(send())
			r.process.Sleep(5 * time.Minute)
			err := send()
			r.require(cluster.Is(err, cluster.Overloaded) && r.pointsLeft() == 0, "the late copy got %v, and %d points are back", err, r.pointsLeft())
			r.store(line{"a", 1, r.now()})
		})
	}
}

func TestDeleteFreesFilesAndSeries(t *testing.T) {
	onOneNode(t, func(r *rig) {
		summary := func() *leaders.Summary {
			s, err := r.Leaders.Summary(context.Background(), 0)
			r.must(err)
			return s
		}
		start := r.now()
		for second := range int64(10) {
			var lines []line
			for device := range 600 {
				lines = append(lines, line{fmt.Sprint(device), 2, start + second*1e9})
			}
			r.store(lines...)
		}
		r.must(r.Leaders.Seal(context.Background()))
		part := r.delete(chart.Deletion{Selectors: []string{`{id!="7"}`}, Start: start + 2e9, End: start + 5e9})
		r.require(part.Series == 1198 && part.Points == 3*1198, "deleted %+v", part)
		r.process.Sleep(10 * time.Second)
		r.require(summary().SealedPoints == 12000-part.Points, "the files still hold %d points", summary().SealedPoints)

		r.delete(chart.Deletion{Selectors: []string{"f0", "f1"}})
		r.process.Sleep(3 * time.Minute)
		s := summary()
		r.require(s.Series == 0 && s.FileBytes == 0, "left: %+v", s)
	})
}

func TestOneIDDeletesOnce(t *testing.T) {
	onOneNode(t, func(r *rig) {
		d, at := chart.Deletion{Selectors: []string{"f0"}, ID: "x", Digest: 1}, r.now()
		r.store(line{"a", 1, at})
		first := r.delete(d)
		r.store(line{"a", 1, at}, line{"newer", 1, at})
		r.process.Sleep(time.Hour)
		r.require(r.delete(d) == first && first.Points == 1 && r.pointsLeft() == 2, "a repeat left %d points", r.pointsLeft())
		d.Digest, d.End = 2, at+1
		_, err := r.Leaders.Delete(context.Background(), &d, nil)
		r.require(cluster.Is(err, cluster.BadRequest), "another request with the ID got %v", err)
	})
}

// A packed point may take a few bits, and one that a tombstone keeps takes up to 24 bytes.
func TestDeletesStayWithinTheirMemory(t *testing.T) {
	const limit, oneBatch = 1 << 20, 256 << 10
	onOneNode(t, func(r *rig) {
		var b batch.Builder
		for device := range 10 {
			times := make([]int64, 3000)
			for i := range times {
				times[i] = r.now() - int64(i*10+device)
			}
			b.AddColumn(series.NewDevice(map[string]string{"id": fmt.Sprint(device)}), "long", times, make([]float64, len(times)), 1)
		}
		_, err := r.Writer.Write(context.Background(), b.Split(1))
		r.must(err)
		r.require(r.delete(chart.Deletion{Selectors: []string{"long"}}).Points == 30_000, "not all was deleted")
		r.require(r.Home.TombstoneBytes(0) < 10_000, "a long head was unpacked into %d bytes", r.Home.TombstoneBytes(0))

		refused := false
		for round := 0; round < 100 && !refused; round++ {
			var lines []line
			for device := range 500 {
				lines = append(lines, line{fmt.Sprint(device), 2, r.now()})
			}
			r.store(lines...)
			_, err := r.Leaders.Delete(context.Background(), &chart.Deletion{Selectors: []string{"f0", "f1"}, End: math.MaxInt64}, nil)
			refused = cluster.Is(err, cluster.Overloaded)
			r.require(err == nil || refused && round > 5, "delete %d: %v", round, err)
			r.require(r.Home.TombstoneBytes(0) <= limit+oneBatch, "tombstones take %d bytes", r.Home.TombstoneBytes(0))
		}
		r.require(refused, "no delete was refused")
		r.process.Sleep(3 * time.Minute)
		r.require(r.delete(chart.Deletion{Selectors: []string{"f0", "f1"}}).Points == 1000 && r.pointsLeft() == 0, "the refused delete cannot be repeated")
	})
}

func TestADeleteThatFindsNoMemoryKeepsNoPostOut(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for range 100 {
			var lines []line
			for device := range 500 {
				lines = append(lines, line{fmt.Sprint(device), 2, r.now()})
			}
			r.store(lines...)
			from, before := write.Sender{Arrived: r.process.Now(), Left: func() bool { return true }}, r.pointsLeft()
			r.process.Sleep(10 * time.Millisecond)
			_, err := r.Leaders.Delete(context.Background(), &chart.Deletion{Selectors: []string{"f0", "f1"}, End: math.MaxInt64}, nil)
			if err != nil && r.pointsLeft() == before {
				r.must(r.post(from, r.partOf(1)))
				return
			}
		}
		r.require(false, "no delete was refused")
	})
}

func TestAFloodOfSmallWritesLosesReceiptsAndNoPromise(t *testing.T) {
	onOneNode(t, func(r *rig) {
		at := r.now()
		copyOf := func(device string, id uint64) func() (int, error) {
			var b batch.Builder
			b.AddColumn(series.NewDevice(map[string]string{"id": device}), "f", []int64{at}, []float64{1}, 1)
			header := home.WriteHeader{ID: state.WriteID{Low: id}, Points: 1, Sent: r.Control.KnownCut()[0] + 1}
			return func() (replays int, err error) {
				request, _ := header.MarshalMsg(nil)
				reply, err := r.Home.Net.Call(context.Background(), 1, home.WriteMethod, append(request, b.Split(1)[0].Data...))
				var receipt home.WriteReceipt
				if err == nil {
					_, err = receipt.UnmarshalMsg(reply)
				}
				return receipt.Outcome.Replays, err
			}
		}
		stored, deleted, slow := copyOf("stored", 1), copyOf("deleted", 2), copyOf("slow", 3)
		for _, send := range []func() (int, error){stored, deleted} {
			_, err := send()
			r.must(err)
		}
		const limit = 256 << 10
		for i := range int64(60) {
			r.must(sched.Each(r.process, 100, 100, func(k int) error {
				_, err := r.write(line{fmt.Sprint(k), 1, at + i})
				return err
			}))
		}
		r.process.Sleep(time.Second)
		r.require(r.now()-at < 60e9 && r.Home.ReceiptsFit(0, limit), "the receipts do not fit after %v", time.Duration(r.now()-at))

		_, err := slow()
		r.must(err)
		replays, err := stored()
		r.require(cluster.Is(err, cluster.Overloaded), "a copy without a receipt got %d replays, and %v", replays, err)
		r.delete(chart.Deletion{Selectors: []string{`{id="deleted"}`}})
		_, err = deleted()
		r.require(cluster.Is(err, cluster.Overloaded) && r.pointsLeft() == 6002, "a copy of deleted points got %v, and %d are stored", err, r.pointsLeft())
	})
}

func TestSmallDeletesShareTheirRewrites(t *testing.T) {
	onOneNode(t, func(r *rig) {
		const points, deletes = 200_000, 300
		var b batch.Builder
		times, values := make([]int64, points), make([]float64, points)
		for i := range times {
			times[i], values[i] = r.now()-int64(points-i), math.Sin(float64(i))
		}
		b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f", times, values, 1)
		_, err := r.Writer.Write(context.Background(), b.Split(1))
		r.must(err)
		r.process.Sleep(5 * time.Minute)
		summary := func() *leaders.Summary {
			s, err := r.Leaders.Summary(context.Background(), 0)
			r.must(err)
			return s
		}
		before := summary().BytesByNode[1]
		for i := range deletes {
			r.delete(chart.Deletion{Selectors: []string{"f"}, Start: times[500*i], End: times[500*i+1]})
			r.process.Sleep(500 * time.Millisecond)
			now := summary().BytesByNode[1]
			r.require(now < before*5/2, "after %d deletes, files take %d bytes in place of %d", i, now, before)
		}
		r.process.Sleep(2 * time.Minute)
		r.require(summary().SealedPoints == points-deletes, "the files still hold %d points", summary().SealedPoints)
	})
}
