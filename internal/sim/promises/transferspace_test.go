package promises

import (
	"strings"
	"testing"
	"time"
)

func TestDevicesMoveOnlyOnceTheDisksCanTakeTheirCopies(t *testing.T) {
	placed(t, 2, shape{nodes: 3, groups: 3}, func(r *rig) {
		r.writeHistory()
		r.Must(r.writeAll(r.Any(), otherSeries(24), 1)) // so that every group has points
		r.sealVia(r.Any())
		r.Sleep(time.Minute)
		for _, m := range r.Machines {
			m.Disk.Capacity = m.Disk.Used() + 15<<20 // just under the least reserve
		}
		r.placeBy("farm")
		r.Sleep(30 * time.Second)
		if cells := r.topology().Cells; cells.Round != 0 || !strings.Contains(cells.Failure, "disks lack") {
			r.World.Failf("round %d is under way, and the failure is %q", cells.Round, cells.Failure)
		}
		for _, m := range r.Machines {
			m.Disk.Capacity = 0
		}
		r.Await(recoveryLimit, r.gathered)
		r.requireService()
	})
}
