package consensus_test

import (
	"testing"
	"time"
)

// Nodes 2 and 3 commit an entry that node 1 lacks. Node 2 comes back on an old disk, and hears first from the process
// that node 3 has replaced. Only node 1 can tell it of that.
func TestTheReportOfAReplacedProcessElectsNoLaggard(t *testing.T) {
	scenario(t, 3, three, func(r *rig, g *group) {
		old, replaced := r.machine(2).Disk.Copy(), r.machine(3).Disk.Copy()
		r.isolate(1)
		r.commit(g)
		present := r.machine(3).Disk
		r.restart(3, replaced)
		r.restart(2, old)
		r.Sleep(time.Second)
		r.isolate(3)
		r.restart(3, present)
		r.nodes[r.machine(2).Process].Reask()
		r.recover(g)
	})
}
