package promises

import (
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sim"
)

func secondsIn(n int) int64 { return sim.Epoch.Add(time.Duration(n) * time.Second).UnixNano() }

// silenceOf is the episode between two points.
func silenceOf(from, to int) map[int64]float64 {
	return map[int64]float64{secondsIn(from) + 1: 1, secondsIn(to): 0}
}

// fallSilent leaves a device that was silent from second 30 to second 150, and that now sends ahead of time.
func (r *rig) fallSilent() {
	r.applyRules(`rules: [{name: silent, alert: {series: a, silent_for: 40s}}]`)
	r.Sleep(30*time.Second - r.World.Now())
	r.put("a", 0, secondsIn(30), 0, 1)
	r.Sleep(2 * time.Minute)
	r.put("a", 0, secondsIn(150), 20*time.Second, make([]float64, 100)...)
	r.settlesAt("silent", silenceOf(30, 150))
}

// The restored cluster counts all that time as an outage of its own.
func TestARestoredSilenceOutlastsAChangeOfItsPoints(t *testing.T) {
	t.Parallel()
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.fallSilent()
		h.backUp(r, false)
	}, func(r *rig) {
		r.settlesAt("silent", silenceOf(30, 150))
		r.put("a", 0, secondsIn(150), 0, 0) // a replay
		r.settlesAt("silent", silenceOf(30, 150))
		r.put("a", 0, secondsIn(50), 0, 1)
		r.settlesAt("silent", silenceOf(50, 150))
		r.put("a", 0, secondsIn(80), 35*time.Second, 1, 1)
		r.settlesAt("silent", nil)
	})
}

func TestARestoredSilenceGoesWithItsDeletedPoints(t *testing.T) {
	t.Parallel()
	var broken error
	result := simulate(1, []int{3}, func(r *rig) {
		r.fallSilent()
		r.expect(true, backups.Request{Action: backups.Create})
		r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: secondsIn(0), End: secondsIn(100)})
		r.settlesAt("silent", nil)
		r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{"silent"}})
		r.Sleep(2 * time.Minute)
		if broken = r.hasPoints("silent", nil)(); r.hasPoints("silent", silenceOf(30, 150))() == nil {
			broken = errors.New("the episode is left")
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "restored_silence_outlasts_its_points", broken, "the episode is left")
}
