package promises

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/offload"
	"github.com/shardline/shardline/internal/storage/remote"
)

const coldStore, otherStore = "file:///cold", "file:///other"

// sweepLimit allows for the delay of objects, and for two stores that are left one after the other.
const sweepLimit = 8 * offload.LeastDeleteAfter

var offloadMoments = []string{
	"offload.Upload", "offload.Judge", "store.Put", "store.ReadAt", "store.Create", "store.Delete", "repair.Inventory", "holder.Pull", "holder.Merge", ".checkpoint",
}

// The other tests' clients and checks, while windows go to two faulty stores and come back, and nodes fail.
func TestOffloadingUnderFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		quick int
		run   func(uint64) sim.Result
	}{
		{"ledger", 10, offloadWithLedger},
		{"deletes", 8, offloadWithDeletes},
		{"grid", 2, offloadWithGrid},
		{"splits", 5, func(seed uint64) sim.Result { return untilOneCanGrow(seed, offloadWithLedger) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			totals := sim.Seeds(t, c.quick, c.run)
			for _, name := range []string{"store.Put under faults", "store.ReadAt under faults", "store.Delete"} {
				if totals["seeds"] >= c.quick && totals[name] == 0 {
					t.Errorf("the simulation no longer reaches any %s", name)
				}
			}
		})
	}
}

func TestOffloadSeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, offloadWithLedger)
}

func offloadWithLedger(seed uint64) sim.Result {
	return simulate(seed, []int{1, 2, 3, 3, 4, 5}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		for range 2 {
			r.every(w.Between(300*time.Millisecond, 3*time.Second), r.writeSome)
			r.every(w.Between(time.Second, 4*time.Second), r.readSome)
		}
		r.every(w.Between(5*time.Second, time.Minute), op.act)
		r.every(10*time.Second, r.exportSlowly)
		r.tormentOffloading()
		op.awaitRecovery()
		r.inTheStoreAndBack(r.requireService)
	})
}

func offloadWithDeletes(seed uint64) sim.Result { return offloadWithEditors(seed, new(editors)) }

func offloadWithEditors(seed uint64, e *editors) sim.Result {
	return simulate(seed, []int{1, 3, 3, 4}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		e.rig = r
		r.every(w.Between(500*time.Millisecond, 6*time.Second), e.burst)
		r.every(w.Between(5*time.Second, time.Minute), op.act)
		r.tormentOffloading()
		r.Await(recoveryLimit, op.finish)
		r.Await(recoveryLimit, r.settled)
		r.inTheStoreAndBack(func() {
			for _, s := range e.sheets {
				r.Must(e.look(s, 0))
				r.Must(s.Judge(s.ops))
			}
			r.Await(recoveryLimit, e.purged)
		})
	})
}

func offloadWithGrid(seed uint64) sim.Result {
	return simulate(seed, []int{1, 3, 4}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		r.storeHistory()
		r.every(w.Between(10*time.Second, time.Minute), op.disturb)
		r.every(4*time.Second, func() { _ = r.checkGrid(r.Any()) })
		r.tormentOffloading()
		op.awaitRecovery()
		r.inTheStoreAndBack(func() {
			r.Await(recoveryLimit, r.hasSideFiles)
			for _, m := range r.InService() {
				r.Must(r.checkGrid(m))
			}
		})
	})
}

func (r *rig) storeHistory() {
	for _, s := range r.ledger.series {
		r.Await(time.Minute, func() error { return r.store(s, -gridHistory, r.World.Between(10*time.Second, 40*time.Second), 0) })
	}
}

func offloadTo(url string) admin.OffloadChange {
	return admin.OffloadChange{To: url, After: new(time.Duration(0)), DeleteAfter: new(offload.LeastDeleteAfter)}
}

func (r *rig) changeOffload(m *sim.Machine, change admin.OffloadChange) error {
	err := r.on(m, 10*time.Second, func(ctx context.Context, n *node.Node) error {
		_, err := n.ChangeOffload(ctx, change)
		return err
	})
	r.Logf("offload %+v: %v", change, err)
	return err
}

// tormentOffloading lasts long enough for objects to die and be deleted. It then stops the clients.
func (r *rig) tormentOffloading() {
	w, bornAlone := r.World, len(r.Machines) == 1 // with no seeds here, a disk from that time would be a cluster by itself
	r.stores.Around = func(_ *sim.Machine, call string) {
		if r.Counts["store."+call]++; !r.stopping {
			r.Counts["store."+call+" under faults"]++
		}
	}
	r.Await(time.Minute, func() error { return r.changeOffload(r.Any(), offloadTo(coldStore)) }) // a node may be joining
	r.every(w.Between(10*time.Second, 2*time.Minute), func() {
		changes := []admin.OffloadChange{offloadTo(coldStore), offloadTo(coldStore), offloadTo(otherStore), {Off: true}}
		_ = r.changeOffload(r.Any(), changes[w.Rand.IntN(len(changes))])
	})
	r.every(w.Between(5*time.Second, time.Minute), func() {
		r.stores.Fault = sim.StoreFaults[w.Rand.IntN(len(sim.StoreFaults))]
		r.Logf("%s", r.stores.Fault)
		r.Counts[string(r.stores.Fault)]++
		r.Sleep(w.Between(0, 15*time.Second))
		r.stores.Fault = sim.StoreWell
	})
	r.Sleep(w.Between(0, 3*offload.LeastDeleteAfter/2)) // so that some delays end under faults
	r.Torment(sim.Plan{For: 40 * time.Second, LoseData: !bornAlone, Moments: offloadMoments})
	r.stopClients()
}

// inTheStoreAndBack calls check once all old windows are offloaded, and again once they have come back and the stores are empty.
func (r *rig) inTheStoreAndBack(check func()) {
	for _, change := range []admin.OffloadChange{offloadTo(coldStore), {Off: true}} {
		r.Await(recoveryLimit, func() error { return r.changeOffload(r.Any(), change) })
		if r.shortWindows && !change.Off {
			r.awaitOffloadCommand(r.Any())
			r.awaitDeadObjects()
			r.Await(recoveryLimit, r.settled)
			check()
			r.awaitOffloadOnceRipe()
		} else {
			r.awaitOffload(r.Any())
			r.Await(sweepLimit, r.swept)
		}
		r.Await(recoveryLimit, r.settled)
		check()
	}
}

// awaitOffload waits until nothing at all is left to do.
func (r *rig) awaitOffload(m *sim.Machine) *admin.Offload {
	return r.awaitOffloadUntil(m, recoveryLimit, func(o *admin.Offload) bool { return o.Done })
}

// awaitOffloadCommand waits as the command does, which must end even where a span that ripens or expires has always
// just made a new copy. By then no former store may be needed, and no node may have a slice that was due at the start.
func (r *rig) awaitOffloadCommand(m *sim.Machine) {
	r.Await(recoveryLimit, func() error {
		return r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	})
	due, mark := r.dueSlices(), ""
	r.Await(recoveryLimit, func() error {
		r.Sleep(time.Second)
		return r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
			o, err := n.Offload(ctx, mark)
			if err != nil {
				return err
			}
			if mark = o.Mark; !o.Done {
				return fmt.Errorf("offloading stands at %+v", *o)
			}
			return nil
		})
	})
	for _, m := range r.InService() {
		n := r.nodes[m.Process]
		if n == nil {
			continue
		}
		for _, g := range n.Home.Led() {
			for _, f := range g.State().FilesOf(cluster.SliceFile) {
				if f.Ref.Offloaded() && f.Ref.StoreID() != n.Control.Topology().Offload.To {
					r.World.Failf("the wait has ended, and %v still lies in a former store", f.Ref.ID)
				}
			}
		}
		for _, group := range n.Store.Groups() {
			has, _ := n.Store.List(group)
			for _, id := range slices.Concat(has.Sound, has.Damaged) {
				if due[id] {
					r.World.Failf("the wait has ended, and node %d still has %v", m.ID, id)
				}
			}
		}
	}
}

// awaitDeadObjects waits until the stores have lost each object that no group names now.
func (r *rig) awaitDeadObjects() {
	var dead []string
	r.Await(recoveryLimit, func() error {
		r.Sleep(time.Second)
		named, err := r.namedObjects()
		dead = slices.DeleteFunc(r.objects(), func(path string) bool { return named[path] })
		return err
	})
	r.Await(sweepLimit, func() error {
		r.Sleep(2 * time.Second)
		named, _ := r.namedObjects() // an upload may have been under way
		objects := r.objects()
		if dead = slices.DeleteFunc(dead, func(path string) bool { return named[path] || !slices.Contains(objects, path) }); len(dead) > 0 {
			return fmt.Errorf("the stores still have %q", dead)
		}
		return nil
	})
}

// awaitOffloadOnceRipe wants nothing left to do, and no dead object. It stops expiry meanwhile, and allows for the last span to end and ripen.
func (r *rig) awaitOffloadOnceRipe() {
	retain := func(change admin.RetentionChange) {
		r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeRetention(ctx, change)
			return err
		}))
	}
	if r.ruled {
		retain(admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: firstDeviceRule.Selector}, Delete: true})
	}
	var ahead time.Duration // of the last point
	for _, s := range r.ledger.slots {
		ahead = max(ahead, time.Unix(0, s.t).Sub(sim.Epoch)-r.World.Now())
	}
	ripening := time.Duration(3 * cluster.WidestSpan * r.topology().SliceNanos)
	r.awaitOffloadUntil(r.Any(), ahead+ripening, func(o *admin.Offload) bool { return o.Done })
	r.Await(ahead+ripening+sweepLimit, r.swept)
	if r.ruled {
		retain(admin.RetentionChange{RetentionRule: firstDeviceRule})
	}
}

func (r *rig) awaitOffloadUntil(m *sim.Machine, limit time.Duration, done func(*admin.Offload) bool) (o *admin.Offload) {
	r.Await(limit, func() error {
		r.Sleep(time.Second)
		return r.on(m, time.Minute, func(ctx context.Context, n *node.Node) (err error) {
			if err = n.Leaders.Seal(ctx); err == nil {
				o, err = n.Offload(ctx, "")
			}
			if err == nil && !done(o) {
				err = fmt.Errorf("offloading stands at %+v", *o)
			}
			return err
		})
	})
	return o
}

// dueSlices returns the slices of the windows that belong in the store.
func (r *rig) dueSlices() map[cluster.FileID]bool {
	due := map[cluster.FileID]bool{}
	for _, m := range r.InService() {
		n := r.nodes[m.Process]
		if n == nil {
			continue
		}
		for _, g := range n.Home.Led() {
			for _, f := range g.State().FilesOf(cluster.SliceFile) {
				due[f.Ref.ID] = r.topology().Offloads(f.Span().Last(), m.Process.Wall().UnixNano())
			}
		}
	}
	return due
}

// objects returns the paths of those in all stores.
func (r *rig) objects() []string {
	return slices.DeleteFunc(r.backups.Files(), func(path string) bool { return !strings.HasSuffix(path, ".blocks") })
}

// swept returns nil once the stores have no object but those that the groups name.
func (r *rig) swept() error {
	r.Sleep(2 * time.Second)
	named, err := r.namedObjects()
	if objects := r.objects(); err == nil && len(objects) != len(named) {
		return fmt.Errorf("the groups name %d objects, and the stores have %q", len(named), objects)
	}
	return err
}

// namedObjects returns the paths that the groups name. It fails the run if the stores lack one of those.
func (r *rig) namedObjects() (map[string]bool, error) {
	t, named, led := r.topology(), map[string]bool{}, 0
	for _, m := range r.InService() {
		n := r.nodes[m.Process]
		if n == nil {
			continue
		}
		for _, g := range n.Home.Led() {
			led++
			for _, f := range g.State().FilesOf(cluster.SliceFile) {
				if at, _ := t.Offload.Store(f.Ref.StoreID()); f.Ref.Offloaded() {
					named[strings.TrimPrefix(at.URL, "file://")+"/"+remote.Key(t.ClusterID, *f.Ref.Object, f.Ref.Checksum)] = true
				}
			}
		}
	}
	objects := r.objects()
	for _, path := range slices.Sorted(maps.Keys(named)) {
		if !slices.Contains(objects, path) {
			r.World.Failf("a group names %s, which is gone", path)
		}
	}
	if led != len(t.Groups) {
		return named, fmt.Errorf("%d groups have leaders", led)
	}
	return named, nil
}
