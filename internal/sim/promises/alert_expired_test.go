package promises

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
)

// afterDyingHot lets a turbine die while an alert holds, and its points expire if asked to. It runs then, and fails unless the
// episode goes on.
func afterDyingHot(t *testing.T, condition string, expires bool, then func(*rig)) (broken error) {
	result := simulate(1, []int{1}, func(r *rig) {
		r.put("a", 0, modelHour(0), time.Hour, 9, 9)
		r.put("b", 0, modelHour(0), time.Hour, 0, 0)
		r.applyRules(strings.Replace(hotRule, "a > 5", condition, 1))
		r.settlesAt("hot", map[int64]float64{modelHour(0): 1})
		if expires {
			r.keepFromHour(8)
		}
		r.Sleep(3 * time.Minute)
		then(r)
		r.Sleep(2 * time.Minute)
		all, err := r.timelines("hot")
		r.Must(err)
		if state, _ := heldAt(all[episodesOf("hot", 0)], r.wall()); state != 1 {
			broken = fmt.Errorf("the episode has ended: %v", all)
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return broken
}

func TestExpiryEndsNoEpisodeOfADeadDevice(t *testing.T) {
	t.Parallel()
	correctAColdPoint := func(r *rig) {
		r.put("a", 0, modelHour(20), 0, 0)
		r.Sleep(time.Minute)
		r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(20), End: modelHour(21)})
		r.put("a", 0, modelHour(20), time.Hour, 9, 9)
	}
	for condition, then := range map[string]func(*rig){
		"a > 5":                          correctAColdPoint,
		"a > 5 OR b > 5, holds: {b: 3h}": func(*rig) {},
		"a > 5, hold: 60d":               func(*rig) {},
	} {
		if err := afterDyingHot(t, condition, false, then); err != nil {
			t.Errorf("with %s and no expiry, %v", condition, err)
		}
		knownbug.Expect(t, "expiry_ends_a_dead_devices_episode", afterDyingHot(t, condition, true, then), "the episode has ended: .*")
	}
}
