package home_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/storage/home"
)

// smallManifests are written even for the few runs that spans leave of a sparse history.
var smallManifests = home.Tuning{ManifestBytes: 4 << 10}

// shelved stores history that goes into manifests.
func (r *rig) shelved(devices, weeks int) []line {
	lines := r.scatteredHistory(devices, weeks)
	r.storeAndSeal(lines...)
	r.process.Sleep(time.Hour)
	r.require(len(r.files(".manifest")) > 0, "no manifest was written")
	return lines
}

func (r *rig) files(suffix string) []string {
	return slices.DeleteFunc(r.disk.Files(), func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

func TestShelvedPointsAreFoundAgainByWrites(t *testing.T) {
	onTunedNode(t, smallManifests, func(r *rig) {
		lines := r.shelved(100, 200)
		r.store(lines...)
		r.must(r.Leaders.Seal(context.Background()))
		r.require(r.pointsLeft() == 100*200, "a replay left %d points", r.pointsLeft())
	})
}

func TestRecentChartsAndLiveWritesReadNoManifest(t *testing.T) {
	onTunedNode(t, smallManifests, func(r *rig) {
		r.shelved(100, 200)
		before := r.metric("shardline_manifest_reads_total")
		r.store(line{"own1", 1, r.now()})
		sel := home.Selection{Selectors: []selector.Selector{{}}, First: r.now() - int64(90*24*time.Hour), Last: r.now()}
		reading, err := r.Home.Read(context.Background(), 0, r.Home.LocalStats(0).Applied, &sel)
		r.require(err == nil && len(reading.Views) == 100, "the read gave %v", err)
		r.require(r.metric("shardline_manifest_reads_total") == before, "a manifest was read")
		r.pointsLeft()
		r.require(r.metric("shardline_manifest_reads_total") > before, "all of history was read without a manifest")
	})
}

func TestShelvedPointsLeaveTheDiskWithTheirSeries(t *testing.T) {
	for name, remove := range map[string]func(r *rig){
		"expiry": func(r *rig) { r.keep(week) },
		"delete": func(r *rig) { r.delete(chart.Deletion{Selectors: []string{""}}) },
	} {
		t.Run(name, func(t *testing.T) {
			onTunedNode(t, smallManifests, func(r *rig) {
				r.shelved(100, 200)
				remove(r)
				r.process.Sleep(time.Hour)
				left := slices.Concat(r.files(".slice"), r.files(".manifest"))
				r.require(len(left) == 0 && r.metric("shardline_series") == 0, "%v series are left, and %v", r.metric("shardline_series"), left)
			})
		})
	}
}

// The slices have their own runs too.
func TestALostManifestIsWrittenAgain(t *testing.T) {
	onTunedNode(t, smallManifests, func(r *rig) {
		r.shelved(100, 200)
		lost, first := r.files(".manifest"), r.Store.Held(0, cluster.ManifestFile)[0]
		for _, path := range lost {
			r.disk.Rot(path)
		}
		_, err := r.Store.Download(context.Background(), &first)
		r.require(err != nil, "a damaged manifest was read")
		r.require(r.pointsLeft() == 100*200, "%d points are found", r.pointsLeft())
		r.process.Sleep(10 * time.Minute)
		now := r.files(".manifest")
		r.require(len(now) > 0 && !slices.ContainsFunc(lost, func(path string) bool { return slices.Contains(now, path) }), "the manifests were %v, and are %v", lost, now)
		r.require(r.pointsLeft() == 100*200, "%d points are found", r.pointsLeft())
	})
}

// No snapshot needs a manifest that has been replaced, so the node does not wait for the floor to pass it.
func TestANodeIsSoonReadyAfterLosingItsManifests(t *testing.T) {
	onTunedNode(t, home.Tuning{ManifestBytes: 4}, func(r *rig) {
		r.shelved(8, 2500)
		lost := r.files(".manifest")
		r.require(len(lost) > 40, "%d manifests take too few jobs to write again", len(lost))
		for _, path := range lost {
			r.disk.Rot(path)
		}
		_, err := r.Store.Download(context.Background(), &r.Store.Held(0, cluster.ManifestFile)[0])
		r.process.Sleep(time.Second)
		r.require(err != nil && r.Ready() != nil, "the damage went unnoticed")
		r.process.Sleep(40 * time.Second)
		r.must(r.Ready())
		r.require(!slices.ContainsFunc(r.files(".manifest"), func(path string) bool { return slices.Contains(lost, path) }), "a damaged manifest is left")
		r.require(r.pointsLeft() == 100*200, "%d points are found", r.pointsLeft())
	})
}
