package promises

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

// eachOnce reads the other series at a token, or afresh, and requires so many points. The read may fail.
func (r *rig) eachOnce(token string, want int) (string, error) {
	scope := chart.Scope{Selectors: []string{"other"}, End: math.MaxInt64, Snapshot: token, Timeout: 100 * time.Millisecond}
	lines, token, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 9})
	points := 0
	for _, line := range lines {
		points += len(line.T)
	}
	if err == nil && points != want {
		r.World.Failf("the snapshot %q has %d points, want %d", scope.Snapshot, points, want)
	}
	r.tally("charts", err)
	return token, err
}

// The giver's only surviving replica has a disk from before the transfer, and no copy of its state is later.
func TestAnOldHeirOfAGiverShowsNoDeviceAfterItsTransfer(t *testing.T) {
	t.Parallel()
	const devices = 8
	readers := map[string]func(r *rig, earlier string){
		"afresh":           func(r *rig, _ string) { _, _ = r.eachOnce("", devices) },
		"an earlier token": func(r *rig, earlier string) { _, _ = r.eachOnce(earlier, devices) },
		"a dry run": func(r *rig, _ string) {
			if done, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"other"}, DryRun: true}); err == nil && done.Points != devices {
				r.World.Failf("a dry run counted %+v", done)
			}
		},
	}
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			placed(t, 2, shape{nodes: 6, groups: 2, placeBy: "turbine"}, func(r *rig) {
				r.moveAllTo(1)
				r.Must(r.writeAll(r.Any(), otherSeries(devices), 1))
				r.Sleep(time.Minute)
				replicas := r.topology().Groups[1].Replicas
				heir, lost := r.Machines[replicas[0]-1], []*sim.Machine{r.Machines[replicas[1]-1], r.Machines[replicas[2]-1]}
				old := heir.Disk.Copy()
				r.moveAllTo(0)
				r.Sleep(200 * time.Millisecond)
				earlier, err := r.eachOnce("", devices)
				r.Must(err)
				heir.Kill()
				for _, m := range lost {
					m.Retire()
				}
				heir.Disk = old
				heir.Start()
				r.Sleep(2 * time.Second)
				for range 4 {
					r.every(20*time.Millisecond, func() { read(r, earlier) })
				}
				r.Await(recoveryLimit, func() error { _, err := r.override(r.other(heir), lost...); return err })
				r.Sleep(3 * time.Second)
				r.stopClients()
				r.Await(recoveryLimit, func() error { _, err := r.eachOnce("", devices); return err })
			})
		})
	}
}

// The first map moves nothing, and so has no round in which the groups could hear of it.
func TestAnEarlierOverrideFailsNoReadWhenTransfersBegin(t *testing.T) {
	t.Parallel()
	placed(t, 2, shape{nodes: 3, groups: 4}, func(r *rig) {
		r.Must(r.writeAll(r.Any(), otherSeries(8), 1))
		r.Sleep(5 * time.Second)
		r.overrideTwoLost()
		r.Await(recoveryLimit, r.settled)
		r.placeBy("farm")
		r.awaitCall("home.WeighDevices", always)
		for range 4 {
			r.every(time.Millisecond, func() { _, err := r.eachOnce("", 8); r.Must(err) })
		}
		r.Await(recoveryLimit, r.gathered)
		r.stopClients()
	})
}

// The control group's heir has a disk from before a transfer, and so has its replica of one group. The other group's last
// replica has settled the transfer, on a node that crashed before it saved the topology. That node may return only later.
func TestAnOverrideKeepsATransferThatNoTopologyHas(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, placeBy string
		gave, late    bool
	}{
		{"the giver knows", "farm", true, false},
		{"the taker knows", "farm", false, false},
		{"the giver knows of the label", "", true, false},
		{"the giver returns", "farm", true, true},
		{"the taker returns", "farm", false, true},
	} {
		for name, sealed := range map[string]bool{c.name: false, c.name + ", all sealed": true} {
			t.Run(name, func(t *testing.T) {
				placed(t, 2, shape{nodes: 6, groups: 2, placeBy: c.placeBy}, func(r *rig) { r.forgetATransfer(c.gave, c.late, sealed) })
			})
		}
	}
}

func (r *rig) forgetATransfer(gave, late, sealed bool) {
	const devices = 8
	sealIfTold := func() {
		if sealed {
			r.Must(r.sealHeads())
		}
	}
	r.Sleep(5 * time.Second)
	top := r.topology()
	fresh := r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return !slices.Contains(top.Control.Replicas, m.ID) })]
	knows := slices.IndexFunc(top.Groups, func(g cluster.Group) bool { return slices.Contains(g.Replicas, fresh.ID) })
	stale, taker := r.Machines[top.Groups[1-knows].Replicas[0]-1], cluster.GroupID(knows)
	if gave {
		taker = 1 - taker
	}
	r.Must(r.writeAll(r.Any(), otherSeries(devices), 1))
	sealIfTold()
	r.Sleep(200 * time.Millisecond)
	old, want := stale.Disk.Copy(), devices
	r.sendAllTo(taker)
	if gave && late { // no copy of the taker's state will be within reach
		r.awaitCall("home.Halt", always)
		old = stale.Disk.Copy()
	}
	r.Await(recoveryLimit, r.gathered)
	if !gave {
		r.Must(r.writeAll(r.Any(), otherSeries(devices), 2))
		want += devices
	}
	sealIfTold()
	r.Sleep(time.Second)

	var lost []*sim.Machine
	holders, onOld := r.sliceHolders(), old.Files()
	for _, m := range r.Machines {
		if m.Retire(); m != stale && m != fresh {
			lost = append(lost, m)
		}
	}
	stale.Disk = old
	r.Must(control.SaveTopology(fresh.Disk.Mount(r.World.Main()), "/data/"+control.TopologyFile, fresh.ID, top))
	start := func(m *sim.Machine) { m.Reinstate(); m.Start(); r.Sleep(2 * time.Second) }
	start(stale)
	if late {
		if _, err := r.override(stale, append(slices.Clone(lost), fresh)...); err == nil || !strings.Contains(err.Error(), "the other groups work") {
			r.World.Failf("an override without one group: %v", err)
		}
	}
	if late && !gave { // the old heir would erase these once it hears of the transfer
		r.join() // as its second voter
		r.Sleep(5 * time.Second)
		own := slices.DeleteFunc(otherSeries(devices), func(s series.Series) bool { return top.Homes().Of(s.Device) == taker })
		if r.writeAll(stale, own, 3) == nil {
			want += len(own)
		}
	}
	start(fresh)
	r.Await(recoveryLimit, func() error { _, err := r.override(stale, lost...); return err })
	whole := func() error { _, err := r.eachOnce("", want); return err }
	_ = whole()
	r.placeBy("id")
	// Five of the six disks have gone, which may be all that had a slice. Its devices then cannot move until an operator brings the file.
	for _, path := range slices.Sorted(maps.Keys(holders)) {
		if !slices.Contains(holders[path], fresh) && !slices.Contains(onOld, path) && r.sliceHolders()[path] == nil {
			r.Sleep(20 * time.Second)
			_ = whole()
			fresh.Kill()
			r.strand(path, slices.DeleteFunc(holders[path], func(m *sim.Machine) bool { return m == stale }), fresh)
			fresh.Start()
		}
	}
	r.Await(recoveryLimit, r.gathered)
	r.Await(recoveryLimit, whole)
}
