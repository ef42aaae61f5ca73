package promises

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

// objectFault is one thing that can be wrong with one object of a store.
type objectFault struct {
	name     string
	bytes    func(string) string               // changes its contents
	get      func(context.Context, *rig) error // fails its reads
	broken   bool                              // its answer breaks off
	removed  bool
	unlisted bool
	harmless bool // it can still be read whole
	hidden   bool // no listing shows the harm
}

func failWith(err error) func(context.Context, *rig) error {
	return func(context.Context, *rig) error { return err }
}

var objectFaults = []objectFault{
	{name: "missing", removed: true},
	{name: "empty", bytes: func(string) string { return "" }},
	{name: "cut", bytes: func(data string) string { return data[:len(data)/2] }},
	{name: "changed", hidden: true, bytes: func(data string) string {
		changed := []byte(data)
		changed[len(data)/2] ^= 1
		return string(changed)
	}},
	{name: "unreadable", hidden: true, get: failWith(errors.New("internal error"))},
	{name: "denied", hidden: true, get: failWith(cluster.Errorf(cluster.BadRequest, "permission denied"))},
	{name: "broken off", hidden: true, broken: true},
	{name: "hung", hidden: true, get: func(ctx context.Context, r *rig) error {
		for ctx.Err() == nil {
			r.Machines[0].Process.Sleep(time.Second)
		}
		return ctx.Err()
	}},
	{name: "not yet listed", unlisted: true, harmless: true},
	{name: "still listed", hidden: true, get: failWith(fs.ErrNotExist)},
}

// arm bends the stores of all nodes, before they open any. The fault strikes when the result is called with a path.
func (f objectFault) arm(r *rig) (strike func(file string)) {
	var victim string
	r.bendStores(bentStore{
		lost: func(key string) bool {
			if key == victim { // it is replaced
				victim = ""
			}
			return false
		},
		broken: func(key string) bool { return f.broken && key == victim },
		get: func(ctx context.Context, key string) error {
			if f.get == nil || key != victim {
				return nil
			}
			return f.get(ctx, r)
		},
		list: func(all []store.Object) []store.Object {
			return slices.DeleteFunc(all, func(o store.Object) bool { return f.unlisted && o.Key == victim })
		},
	}, r.Machines...)
	return func(file string) {
		if victim = keyOf(file); f.bytes != nil {
			r.storeFile(file, f.bytes(r.storedFiles()[file]))
		} else if f.removed {
			r.Must(r.backups.Mount(r.World.Main()).Remove(file))
		}
	}
}

// faultCase is a fault of an object that came with the second of some backups.
type faultCase struct {
	objectFault
	kind string
}

// whole reports whether that backup has lost nothing by it.
func (c faultCase) whole() bool { return c.harmless || c.kind == ".catalogue" }

func TestEveryCommandAgainstEveryFaultOfAnObject(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{".slice", ".image", ".json", ".catalogue"} {
		for _, fault := range objectFaults {
			c, name := faultCase{fault, kind}, kind[1:]+" "+fault.name
			t.Run(name+"/list, verify, prune and backup", func(t *testing.T) {
				sim.Seeds(t, 1, func(seed uint64) sim.Result { return simulateShape(seed, oneNodeOfTwoGroups, c.atTheSource) })
			})
			for command, run := range map[string]func(*secondSite){"restore": c.restore, "follow": c.follow, "promote": c.promote} {
				t.Run(name+"/"+command, func(t *testing.T) { atASecondSite(t, run) })
			}
		}
	}
}

func oneNodeOfTwoGroups(*sim.World) shape { return shape{nodes: 1, groups: 2, windows: 1} }

// addOne makes a backup that shares nothing with the one before.
func (h *storeHistory) addOne(r *rig) {
	r.deleteAllVia(r.Any())
	for d := range 12 {
		r.Must(r.writePoint(device(d), sim.Epoch.UnixNano()+int64(len(*h))))
	}
	h.backUp(r, false)
}

func atASecondSite(t *testing.T, main func(*secondSite)) {
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		made := simulateShape(seed, oneNodeOfTwoGroups, func(r *rig) {
			for range 3 {
				past.addOne(r)
			}
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed+1<<20, oneNodeOfTwoGroups, func(r *rig) { main(&secondSite{rig: r, past: past}) })
	})
}

// expect runs an action, and returns all that it has to complain of.
func (r *rig) expect(success bool, req backups.Request) (complaint string) {
	result, err := r.tryFor(r.Any(), 2*time.Hour, req)
	if err != nil {
		complaint = err.Error()
	} else {
		complaint = strings.Join(result.Problems, "; ")
	}
	if (complaint == "") != success {
		r.World.Failf("%+v got %q", req, complaint)
	}
	return complaint
}

func (c faultCase) atTheSource(r *rig) {
	var past storeHistory
	strike := c.arm(r)
	past.addOne(r)
	past.addOne(r)
	victim, first, second := past.ownObject(1, c.kind), past[0].made.ID, past[1].made.ID
	strike(victim)
	r.expect(true, backups.Request{Action: backups.List})
	if said := r.expect(c.whole(), backups.Request{Action: backups.Verify, Backup: second}); !c.whole() && !strings.Contains(said, keyOf(victim)) {
		r.World.Failf("verify says %q", said)
	}
	r.expect(c.harmless, backups.Request{Action: backups.Prune, Keep: 1})
	r.expect(!c.harmless, backups.Request{Action: backups.Verify, Backup: first})

	r.expect(true, backups.Request{Action: backups.Create, Recheck: c.kind == ".slice" && c.hidden, TakeOver: c.kind == ".catalogue" && !c.harmless})
	if !c.whole() {
		r.expect(true, backups.Request{Action: backups.Prune, Backup: second})
	}
	r.expect(true, backups.Request{Action: backups.Prune, Keep: 1})
	r.expect(true, backups.Request{Action: backups.Verify})
}

func (c faultCase) restore(s *secondSite) {
	s.putStore(s.past[1].files)
	victim, before := s.past.ownObject(1, c.kind), s.topology()
	c.arm(s.rig)(victim)
	said := s.expect(c.whole(), backups.Request{Action: backups.Restore, Backup: s.past[1].made.ID})
	switch got := int(s.countVia(s.Any())); {
	case c.whole():
		s.mustShow(1)
	case !strings.Contains(said, keyOf(victim)):
		s.World.Failf("the restore says %q", said)
	case c.kind == ".json":
		s.mustBeAsItWas(before)
	case got == 0 || got == len(s.past[1].points):
		s.World.Failf("the restore has brought back %d points", got)
	}
}

// meet lets a standby that shows the first backup find the second.
func (c faultCase) meet(s *secondSite) {
	strike := c.arm(s.rig)
	s.putStore(s.past[0].files)
	s.Must(s.followVia(s.Any()))
	s.awaitNewest()
	s.Machines[0].Process.Pause()
	s.playBack()
	strike(s.past.ownObject(1, c.kind))
	s.Machines[0].Process.Resume()
	s.Sleep(15 * time.Second)
}

func (c faultCase) follow(s *secondSite) {
	c.meet(s)
	s.playBack()
	s.Await(15*time.Minute, func() error {
		if sb := s.topology().Standby; s.read() != nil || s.seen != 2 || sb.Trouble != "" {
			s.Sleep(5 * time.Second)
			return fmt.Errorf("the standby is %+v", sb)
		}
		return nil
	})
}

func (c faultCase) promote(s *secondSite) {
	c.meet(s)
	if last := s.promote(); (last.LeftBehind == "") != c.harmless {
		s.World.Failf("the promotion ends with %+v", last)
	}
	s.mustShow(map[bool]int{false: 0, true: 1}[c.harmless])
}

func TestAPromotionTakesTheNewestBackupThatIsWhole(t *testing.T) {
	t.Parallel()
	atASecondSite(t, func(s *secondSite) {
		s.putStore(s.past[0].files)
		s.Must(s.followVia(s.Any()))
		s.awaitNewest()
		delete(s.past[2].files, s.past.ownObject(2, ".slice"))
		s.putStore(s.past[2].files)
		if last := s.promote(); !strings.Contains(last.LeftBehind, s.past[2].made.ID) {
			s.World.Failf("the promotion ends with %+v", last)
		}
		s.mustShow(1)
	})
}

func TestOnlyABackupNeedsSpaceInItsStore(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		var past storeHistory
		past.addOne(r)
		past.addOne(r)
		r.bendStores(bentStore{full: true}, r.Machines...)
		r.expect(false, backups.Request{Action: backups.Create})
		r.expect(true, backups.Request{Action: backups.Prune, Keep: 1})
		r.expect(true, backups.Request{Action: backups.List})
		r.expect(true, backups.Request{Action: backups.Verify})
		r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{"power"}})
	})
}
