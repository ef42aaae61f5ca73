package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

func TestAMoveWaitsWhileItsTakersClocksWouldExpirePoints(t *testing.T) {
	t.Parallel()
	placed(t, 3, shape{nodes: 6, groups: 2}, func(r *rig) {
		r.moveAllTo(0)
		r.Must(r.changeRules(r.Any(), keepFor(agedDays, "")))
		r.writeAged()
		groups := r.topology().Groups
		for _, id := range groups[1].Replicas {
			if !slices.Contains(groups[0].Replicas, id) {
				r.Machines[id-1].Process.Skew = 5 * 24 * time.Hour
			}
		}
		r.Sleep(2 * time.Minute)
		r.sendAllTo(1)
		r.Sleep(5 * time.Minute)
		r.requirePoints(agedSeries*agedDays, "while the clocks are ahead")
		for _, m := range r.Machines {
			m.Process.Skew = 0
		}
		r.resetCutoffs()
		r.Await(10*time.Minute, r.gathered)
		r.requirePoints(agedSeries*agedDays, "after the move")
	})
}

func TestAnOverrideFromAnOldDiskExpiresNothingByADeletedRule(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		const points = 60
		heir, rule := r.Machines[0], admin.RetentionRule{Keep: 3 * time.Minute}
		r.boot = "first"
		r.Must(r.changeRules(heir, admin.RetentionChange{RetentionRule: rule}))
		now := r.World.Now()
		r.Must(r.store(r.someSeries(), now, time.Second, now+points*time.Second))
		r.Sleep(time.Second)
		heir.Kill()
		r.Sleep(10 * time.Second)
		r.Must(r.changeRules(r.Machines[1], admin.RetentionChange{Delete: true}))
		r.Sleep(5 * time.Minute)
		for _, m := range r.Machines[1:] {
			m.Retire()
		}
		heir.Start()
		r.Sleep(time.Second)
		_, err := r.override(heir, r.Machines[1:]...)
		r.Must(err)
		r.Sleep(10 * time.Minute)
		r.requirePoints(points, "after the override")
		r.Must(r.changeRules(heir, admin.RetentionChange{Resume: true}))
		r.requirePoints(0, "once the rule is resumed")
	})
}
