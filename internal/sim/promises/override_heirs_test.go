package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

// laggard is a replica that was away, or had its disk copied, before its group's slices were merged.
type laggard struct {
	*rig
	heir *sim.Machine
	lost []*sim.Machine
}

// leaveALaggard has points written, merged and deleted, and then leaves the group with only the laggard. It returns the points
// that were left.
func (r *rig) leaveALaggard(oldDisk bool) (*laggard, []chart.Line) {
	r.deadAfter = time.Hour
	for _, m := range r.Machines {
		putBack(m, m.Disk)
		r.Await(recoveryLimit, r.settled)
	}
	replicas := r.topology().Groups[0].Replicas
	l := &laggard{r, r.Machines[replicas[0]-1], []*sim.Machine{r.Machines[replicas[1]-1], r.Machines[replicas[2]-1]}}
	disk := l.heir.Disk.Copy()
	if !oldDisk {
		l.heir.Kill()
	}
	for range 10 {
		for range 20 {
			_ = r.write(l.lost[0], r.newPoints())
		}
		r.Must(r.on(l.lost[0], time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
	}
	r.deleteOneTime(l.lost[0])
	r.Sleep(10 * time.Minute)
	r.Must(r.write(l.lost[0], []point{{key{r.ledger.series[0], sim.Epoch.Add(-2 * history).UnixNano()}, 1}})) // its slice replaces none
	r.Sleep(2 * time.Minute)
	points, err := r.raw(l.lost[0], "")
	r.Must(err)
	for _, m := range l.lost {
		m.Retire()
	}
	putBack(l.heir, disk)
	r.Sleep(5 * time.Second)
	return l, points
}

// requireSlices fails if the heir's state names a slice that no survivor has.
func (l *laggard) requireSlices() {
	list, _ := l.nodes[l.heir.Process].Home.LocalFiles(0, math.MaxUint64)
	if len(list.Files) == 0 {
		l.World.Failf("the heir knows no slice")
	}
	holders := l.sliceHolders()
	for _, f := range list.Files {
		if path := fmt.Sprintf("/data/slices/%v-%x.slice", f.Ref.ID, f.Ref.Checksum); !slices.ContainsFunc(holders[path], func(m *sim.Machine) bool {
			return !slices.Contains(l.lost, m)
		}) {
			l.World.Failf("no survivor has %s, whose holders are %v", path, f.Ref.Holders)
		}
	}
}

func (l *laggard) inherit(want []chart.Line) {
	_, err := l.override(l.heir, l.lost...)
	l.Must(err)
	l.Sleep(time.Minute)
	l.requireSlices()
	got, err := l.raw(l.heir, "")
	l.Must(err)
	if !slices.EqualFunc(got, want, func(a, b chart.Line) bool {
		return a.Series == b.Series && slices.Equal(a.T, b.T) && slices.Equal(a.V, b.V)
	}) {
		l.World.Failf("the heir has other points than the group had")
	}
}

func TestAnHeirThatWasAwayFindsItsSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			l, points := r.leaveALaggard(false)
			l.inherit(points)
		})
	})
}

func TestAnHeirOnAnOldDiskFindsItsSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			l, points := r.leaveALaggard(true)
			l.inherit(points)
		})
	})
}

func TestAnHeirThatWasAwayInAnUpgradeFindsItsSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealedAs(seed, cluster.OldestVersion, func(r *rig) {
			l, _ := r.leaveALaggard(false)
			_, err := r.override(l.heir, l.lost...)
			r.Must(err)
			r.Sleep(time.Minute)
			l.requireSlices()
		})
	})
}

func TestAnHeirOnAnOldDiskWaitsForTheNodesThatMayHaveItsState(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			l, points := r.leaveALaggard(true)
			away := slices.DeleteFunc(r.InService(), func(m *sim.Machine) bool { return m == l.heir })
			for _, m := range away {
				m.Kill()
			}
			for _, path := range filesLike(l.heir.Disk, ".state") {
				l.heir.Disk.Rot(path)
			}
			err := r.on(l.heir, time.Minute, func(ctx context.Context, n *node.Node) error {
				return n.Home.Inherit(ctx, n.Control.Topology(), 0, &consensus.Succession{MinIndex: math.MaxInt64, Lost: []cluster.NodeID{l.lost[0].ID, l.lost[1].ID}})
			})
			if !cluster.Is(err, cluster.Unavailable) {
				r.World.Failf("an heir that nobody answers got %v", err)
			}
			for _, m := range away {
				m.Start()
			}
			r.Sleep(5 * time.Second)
			l.inherit(points)
		})
	})
}

// hasOnlyLiveSlices returns an error while a disk has one that a merge of group 0 has replaced.
func (r *rig) hasOnlyLiveSlices() error {
	list, _ := r.nodes[r.leaderOf(0).Process].Home.LocalFiles(0, math.MaxUint64)
	for path := range r.sliceHolders() {
		if !slices.ContainsFunc(list.Files, func(f state.FileInfo) bool { return f.Live && strings.Contains(path, "/"+f.Ref.ID.String()+"-") }) {
			return fmt.Errorf("%s is dead", path)
		}
	}
	return nil
}

func TestNoSliceGoesBeforeTheStateIsCopied(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			r.Await(recoveryLimit, r.hasOnlyLiveSlices) // an earlier copy may already allow some to go
			refused := true
			for _, m := range r.Machines {
				m.Disk.OnOpen = func(path string) error {
					if refused && strings.Contains(path, ".state") {
						return syscall.EMFILE
					}
					return nil
				}
			}
			before := r.sliceHolders()
			someGone := func() bool {
				now := r.sliceHolders()
				return slices.ContainsFunc(slices.Collect(maps.Keys(before)), func(path string) bool { return now[path] == nil })
			}
			r.deleteOneTime(r.Any())
			if r.Sleep(5 * time.Minute); someGone() {
				r.World.Failf("a slice has gone, although no copy of the state could be stored")
			}
			refused = false
			if r.Sleep(time.Minute); !someGone() {
				r.World.Failf("no slice has gone")
			}
		})
	})
}
