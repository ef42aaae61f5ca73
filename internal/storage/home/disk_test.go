package home_test

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// noise writes n points that do not compress, a nanosecond apart.
func (r *rig) noise(from int64, n int) error {
	t, v := make([]int64, n), make([]float64, n)
	for i := range t {
		t[i], v[i] = from+int64(i), r.world.Rand.Float64()
	}
	var b batch.Builder
	b.AddColumn("", "noise", t, v, 1)
	_, err := r.Writer.Write(context.Background(), b.Split(1))
	return err
}

// export returns the times of all points, which it begins to read after the pause.
func (r *rig) export(pause func()) (times []int64, err error) {
	scope := &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}
	err = r.Query.Export(access.With(context.Background(), access.Unlimited), scope, func(string) error {
		pause()
		return nil
	}, func(_ series.Series, t []int64, _ []float64) error {
		times = append(times, t...)
		return nil
	})
	return times, err
}

func (r *rig) keepOnly(d time.Duration) {
	r.must(r.Control.Edit(context.Background(), func(t *cluster.Topology) error {
		t.Retention = []cluster.RetentionRule{{KeepNanos: int64(d)}}
		return nil
	}))
}

func namesDisk(err error, code cluster.Code) bool {
	return cluster.Is(err, code) && strings.Contains(err.Error(), "the disk of a is nearly full")
}

func TestExportKeepsOnlyItsOwnFiles(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.keepOnly(time.Minute)
		r.must(r.noise(r.now(), 40_000))
		r.must(r.noise(r.now()+1e6, 100)) // these stay in the head
		own := r.metric("shardline_slice_bytes")
		times, err := r.export(func() {
			for range 20 {
				r.process.Sleep(10 * time.Second)
				r.must(r.noise(r.now(), 40_000))
			}
			r.must(r.Leaders.Seal(context.Background()))
			r.process.Sleep(time.Hour)
			kept := r.metric("shardline_slice_bytes")
			r.require(kept < own*1.1, "the export keeps %v bytes, and needs %v", kept, own)
		})
		r.require(err == nil && len(times) == 40_100, "exported %d points: %v", len(times), err)
		r.process.Sleep(2 * time.Minute)
		r.require(r.metric("shardline_slice_files") == 0, "files outlive the export")
	})
}

// With two renewals in a snapshot's life, one may be lost.
func TestAnExportRenewsItsSnapshotWithTimeToSpare(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.must(r.noise(r.now(), 100))
		_, err := r.export(func() {
			for range 10 {
				before := r.holds
				r.process.Sleep(chart.SnapshotLife / 2)
				r.require(r.holds > before, "half of a snapshot's life passed with no renewal")
			}
		})
		r.must(err)
		after := r.holds
		r.process.Sleep(chart.SnapshotLife)
		r.require(r.holds == after, "the snapshot is renewed after the export")
	})
}

func TestExportGivesWayBeforeWritesDo(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.disk.Capacity = 16 << 20
		r.keepOnly(time.Minute)
		for range 24 { // half of the disk
			r.must(r.noise(r.now(), 40_000))
		}
		_, err := r.export(func() {
			r.process.Sleep(3 * time.Minute)
			r.keepOnly(0)
			for range 400 { // and nearly as much again
				r.must(r.noise(r.now(), 2_000))
				r.process.Sleep(time.Second)
			}
		})
		r.require(namesDisk(err, cluster.SnapshotExpired), "the export ended with: %v", err)
	})
}

func TestFullDiskRefusesOnlyWrites(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.disk.Capacity = 16 << 20
		process, stored := r.process, 0
		err := r.noise(r.now(), 2_000)
		for ; err == nil; err = r.noise(r.now(), 2_000) {
			stored += 2_000
			r.process.Sleep(20 * time.Millisecond)
		}
		r.require(namesDisk(err, cluster.Overloaded), "the write ended with: %v", err)
		r.must(r.Leaders.Seal(context.Background()))
		times, err := r.export(func() {})
		r.require(err == nil && len(times) == stored, "exported %d of %d points: %v", len(times), stored, err)

		r.keepOnly(time.Second)
		r.process.Sleep(2 * time.Minute)
		r.must(r.noise(r.now(), 2_000))
		r.require(r.process == process && r.disk.Used() < diskReserve, "the node restarted, or still takes %d bytes", r.disk.Used())
	})
}

func TestBackfillSlowsNearAFullDisk(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.disk.Capacity = 20 << 20
		refused := 0
		for part := int64(0); part < 40; { // 12 MiB in the end, and twice that on the way
			err := r.noise(r.now()-r.now()%int64(week)+part*1e6, 40_000)
			if err == nil {
				part++
				r.process.Sleep(500 * time.Millisecond)
				continue
			}
			refused++
			r.require(namesDisk(err, cluster.Overloaded) && refused < 1000, "after %d parts: %v", part, err)
			r.store(line{"live", 1, r.now()})
			r.process.Sleep(time.Second)
		}
		r.require(refused > 0, "the backfill never came near the reserve")
	})
}

func TestMergesAfterABackfillLeaveSpaceForLiveWrites(t *testing.T) {
	onOneNode(t, func(r *rig) {
		const windows, parts = 20, 3
		for i := range int64(windows * parts) {
			r.must(r.noise(r.now()-(2+i%windows)*int64(week), 40_000))
		}
		r.disk.Capacity = r.disk.Used() * 8 / 5
		fullest := int64(0)
		for range 1800 {
			r.store(line{"live", 1, r.now()})
			r.process.Sleep(time.Second)
			fullest = max(fullest, r.disk.Used())
		}
		files := r.metric("shardline_slice_files")
		r.require(files < windows+10 && fullest < r.disk.Capacity*9/10, "%v files are left, and the disk had %d bytes of %d", files, fullest, r.disk.Capacity)
	})
}

func TestExportReturnsTheLastNanosecond(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.must(r.noise(math.MaxInt64-1, 2)) // as an earlier release let a client do
		for _, place := range []string{"the head", "a file"} {
			times, err := r.export(func() {})
			r.require(err == nil && len(times) == 2 && times[1] == math.MaxInt64, "from %s came %v: %v", place, times, err)
			r.must(r.Leaders.Seal(context.Background()))
		}
	})
}
