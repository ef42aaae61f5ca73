package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

func TestAnOverrideOnASurvivorThatWasCutOffExpiresNothingByADeletedRule(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		const points = 60
		heir := r.Machines[0]
		r.Must(r.changeRules(heir, admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: 3 * time.Minute}}))
		now := r.World.Now()
		r.Must(r.store(r.someSeries(), now, time.Second, now+points*time.Second))
		r.Sleep(time.Second)
		r.requirePoints(points, "at first")
		heir.Isolate()
		r.Sleep(10 * time.Second)
		r.Must(r.changeRules(r.Machines[1], admin.RetentionChange{Delete: true}))
		r.Sleep(5 * time.Minute)
		for _, m := range r.Machines[1:] {
			m.Retire()
		}
		r.Network.Heal()
		_, err := r.override(heir, r.Machines[1:]...)
		r.Must(err)
		r.Sleep(10 * time.Minute)
		r.requirePoints(points, "after the override")
	})
}
