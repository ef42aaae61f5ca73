package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

func TestDeletesFailNoWriteBesideACutLink(t *testing.T) {
	onThreeNodes(t, func(r *rig) {
		r.writeFor(time.Second)
		a, b := r.Machines[1], r.Machines[2]
		r.Network.Cut(a.ID, b.ID)
		r.Network.Cut(b.ID, a.ID)
		r.Sleep(10 * time.Second)
		r.every(200*time.Millisecond, func() { _, _ = r.deleteVia(r.Machines[0], chart.Deletion{Selectors: []string{"absent"}}) })
		r.writeFor(20 * time.Second)
	})
}
