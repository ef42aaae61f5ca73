package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/raftlog"
	"github.com/shardline/shardline/internal/sim"
)

const cutAheadPath = "/data/log/" + raftlog.CutAheadFile

func controlCheckpoints(d *sim.Disk) []string {
	return slices.DeleteFunc(d.Files(), func(path string) bool {
		return !strings.Contains(path, "group-65535-") || !strings.HasSuffix(path, ".checkpoint")
	})
}

// loseLogEnd loses a seal.
func (r *rig) loseLogEnd() *sim.Machine {
	return r.loseEntriesOf(func(m *sim.Machine) error {
		return r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	})
}

// loseEntriesOf has a lone node lose a request and the record of the control group's next checkpoint, and accepts that.
// It leaves the node killed just after its next start has read the log.
func (r *rig) loseEntriesOf(request func(*sim.Machine) error) *sim.Machine {
	m := r.Machines[0]
	r.writeFor(time.Second)
	r.Must(r.write(m, r.newPoints()))
	disk := m.Disk.Copy()
	r.Must(request(m))
	before := controlCheckpoints(m.Disk)
	r.Await(time.Hour, func() error {
		if now := controlCheckpoints(m.Disk); len(now) != 1 || slices.Contains(before, now[0]) {
			return errors.New("the control group has taken no checkpoint")
		}
		return nil
	})
	m.Kill()
	from, to, newest := m.Disk.Mount(r.World.Main()), disk.Mount(r.World.Main()), controlCheckpoints(m.Disk)[0]
	for _, path := range append(controlCheckpoints(disk), "/data/0-synced") {
		r.Must(to.Remove(path))
	}
	r.Must(vfs.CopyAcrossFS(from, newest, to, newest))
	putBack(m, disk)
	for !slices.Contains(m.Disk.Files(), cutAheadPath) || r.nodes[m.Process] == nil {
		r.Sleep(10 * time.Microsecond)
	}
	m.Kill()
	return m
}

func TestLoneNodeGoesOnAfterTheLossOfItsLogsEndIsAccepted(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m := r.loseLogEnd()
			for range 2 {
				putBack(m, m.Disk)
				r.Sleep(10 * time.Second)
				r.Await(recoveryLimit, r.ready)
				r.requireService()
				r.Must(r.writeBulkAndSeal(m))
			}
			if slices.Contains(m.Disk.Files(), cutAheadPath) {
				r.World.Failf("a later loss would be accepted too")
			}
		})
	})
}

func TestLoneNodeBehindTheCutForNoKnownReasonServesNothing(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m := r.loseLogEnd()
			r.startWithoutCutAhead(m)
			r.Sleep(10 * time.Second)
			r.Must(r.showsContradictedCut(m))
		})
	}
	sim.Seeds(t, 2, run)
	sim.Replay(t, run, 30013)
}

// killInLeaps kills the node at each millisecond of its leaps, and returns how often that left a group stopped.
func (r *rig) killInLeaps(m *sim.Machine, then func(stopped bool)) (stops int) {
	disk := m.Disk.Copy()
	// A node first compares its groups with the cut after a second.
	for after := 950 * time.Millisecond; after < 1500*time.Millisecond; after += time.Millisecond {
		putBack(m, disk.Copy())
		r.Sleep(after)
		n := r.nodes[m.Process]
		stopped := slices.ContainsFunc(n.Control.Topology().GroupIDs(), func(g cluster.GroupID) bool { return n.Host.Status(g).Superseded })
		if m.Kill(); stopped {
			stops++
		}
		then(stopped)
		m.Kill()
	}
	return stops
}

func TestLoneNodeThatIsKilledAsItLeapsGoesOn(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m := r.loseLogEnd()
			stops := r.killInLeaps(m, func(bool) {
				putBack(m, m.Disk)
				r.Sleep(20 * time.Second)
				r.Must(r.ready())
			})
			if stops == 0 {
				r.World.Failf("no kill came in the middle of a leap")
			}
		})
	})
}

// Without 0-cut-ahead the node leaves a stopped group to the operator, who can only name a node that answers.
func TestOverrideThatFinishesAnotherSucceeds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m, finished := r.loseLogEnd(), 0
			name := []string{member(m.ID).Name}
			r.killInLeaps(m, func(stopped bool) {
				if !stopped {
					return
				}
				disk := m.Disk.Copy()
				r.Must(disk.Mount(r.World.Main()).Remove(cutAheadPath))
				putBack(m, disk)
				r.Sleep(10 * time.Second)
				if !strings.Contains(strings.Join(r.problems(m), "\n"), "an override has stopped") {
					return // the stop was not yet durable
				}
				finished++
				r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
					result, err := n.Override(ctx, admin.Override{Lost: name})
					if err == nil && (len(result.Groups) == 0 || !slices.Equal(result.Stayed, name)) {
						return fmt.Errorf("the override gives %+v", result)
					}
					return err
				}))
				r.Await(10*time.Second, r.ready)
				if _, err := r.override(m, m); !cluster.Is(err, cluster.BadRequest) {
					r.World.Failf("with nothing left to finish, the override gives %v", err)
				}
			})
			if finished == 0 {
				r.World.Failf("no kill left a group stopped")
			}
		})
	})
}

func filesLike(d *sim.Disk, suffix string) []string {
	return slices.DeleteFunc(d.Files(), func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

// replaceFiles gives a disk another's files of one kind, in place of its own.
func (r *rig) replaceFiles(disk, source *sim.Disk, suffix string) {
	from, to := source.Mount(r.World.Main()), disk.Mount(r.World.Main())
	for _, path := range filesLike(disk, suffix) {
		r.Must(to.Remove(path))
	}
	for _, path := range filesLike(source, suffix) {
		r.Must(vfs.CopyAcrossFS(from, path, to, path))
	}
}

func (r *rig) sealVia(m *sim.Machine) {
	r.Must(r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
}

// sealAlone gives a lone node files that are at rest. It then takes checkpoints as seldom as a real one.
func (r *rig) sealAlone() (m *sim.Machine, early *sim.Disk) {
	m = r.Machines[0]
	r.logTuning.CheckpointEntries, r.logTuning.SegmentBytes = 0, 0
	putBack(m, m.Disk)
	r.Await(recoveryLimit, r.ready)
	r.writeFor(2 * time.Second)
	r.sealVia(m)
	r.Sleep(time.Minute)
	return m, m.Disk.Copy()
}

// deleteOneTime has a slice rewritten.
func (r *rig) deleteOneTime(m *sim.Machine) {
	raw, err := r.raw(m, "")
	r.Must(err)
	times := slices.MaxFunc(raw, func(a, b chart.Line) int { return len(a.T) - len(b.T) }).T
	at := times[len(times)/2]
	_, err = r.deleteVia(m, chart.Deletion{Selectors: []string{anySeries}, Start: at, End: at + 1})
	r.Must(err)
}

// awaitDeletion returns as soon as one of an earlier disk's slices is gone.
func (r *rig) awaitDeletion(m *sim.Machine, early *sim.Disk) {
	r.Await(time.Minute, func() error {
		left := m.Disk.Files()
		if !slices.ContainsFunc(filesLike(early, ".slice"), func(path string) bool { return !slices.Contains(left, path) }) {
			return errors.New("no slice has been deleted")
		}
		return nil
	})
}

func pointsIn(raw []chart.Line) (points int64) {
	for _, line := range raw {
		points += int64(len(line.T))
	}
	return points
}

// The log loses all since before the slices were replaced. The checkpoints are those of the last moment.
func TestAcceptingALostLogEndDeletesNoOlderPoint(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m, early := r.sealAlone()
			older := r.countVia(m)
			if seed%2 == 0 {
				r.deleteOneTime(m)
				older = r.countVia(m)
			} else { // a merge
				for range 8 {
					r.writeFor(200 * time.Millisecond)
					r.sealVia(m)
				}
			}
			r.awaitDeletion(m, early)
			r.Sleep(r.World.Between(0, 30*time.Second))
			m.Kill()

			disk := m.Disk.Copy()
			r.replaceFiles(disk, early, ".log")
			r.Must(disk.Mount(r.World.Main()).Remove("/data/0-synced"))
			putBack(m, disk)
			for range 2 {
				r.Sleep(6 * time.Second)
				r.Must(r.ready())
				raw, err := r.raw(m, "")
				r.Must(err)
				if points := pointsIn(raw); points < older {
					r.World.Failf("%d of %d older points are left", points, older)
				}
				r.Sleep(5 * time.Minute)
			}
		})
	})
}

// Here the checkpoints are old too. The new slices are then the only copies of points that the manifest cannot find.
func TestLoneNodeThatMissesASliceKeepsThoseThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m, early := r.sealAlone()
			r.deleteOneTime(m)
			older := r.countVia(m)
			r.awaitDeletion(m, early)
			r.Sleep(time.Minute)
			m.Kill()

			disk := m.Disk.Copy()
			for _, suffix := range []string{".log", ".checkpoint", "0-synced"} {
				r.replaceFiles(disk, early, suffix)
			}
			unknown := slices.DeleteFunc(filesLike(disk, ".slice"), func(path string) bool { return slices.Contains(early.Files(), path) })
			for range 2 {
				putBack(m, disk)
				r.Sleep(5 * time.Second)
				if raw, err := r.raw(m, ""); err == nil && pointsIn(raw) < older {
					r.World.Failf("an export passes for whole with %d of %d older points", pointsIn(raw), older)
				}
				for range 200 { // the logs pass the unknown slices' jobs
					_ = r.write(m, r.newPoints()[:1])
				}
				r.Sleep(5 * time.Minute)
			}
			left := strings.Join(m.Disk.Files(), " ") // one whose ID was used again has a longer name
			if len(unknown) == 0 || slices.ContainsFunc(unknown, func(path string) bool { return !strings.Contains(left, path) }) {
				r.World.Failf("the rewritten slices were %q, and the disk has %q", unknown, filesLike(m.Disk, ".slice"))
			}
		})
	})
}

// Entries of its own would soon take the places of those that it lacks, and so hide that.
func TestALeaderBehindTheCutDoesNoUpkeep(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1} }, func(r *rig) {
			r.homeTuning.SealPoints, r.homeTuning.SealAge = 1<<20, time.Hour
			r.roll(r.Machines, 0)
			m := r.loseLogEnd()
			r.homeTuning.SealPoints = 1
			putBack(m, m.Disk)
			for r.nodes[m.Process] == nil || !r.nodes[m.Process].Host.Status(0).Leading {
				r.Sleep(100 * time.Microsecond)
			}
			host := r.nodes[m.Process].Host
			first := host.Status(0).Commit
			for end := r.World.Now() + 10*time.Second; host.Status(0).Commit <= first && r.World.Now() < end; {
				r.Sleep(100 * time.Microsecond)
			}
			if next := host.Status(0).Commit; !cluster.Leapt(first, next) {
				r.World.Failf("its log went from %d to %d, and not past the cut in one leap", first, next)
			}
		})
	})
}

// A new leader's first entry would take the place of the lost one.
func TestLoneNodeOneEntryBehindTheCutServesNothing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result { // in some, an entry of upkeep is lost too
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1} }, func(r *rig) {
			m := r.loseEntriesOf(func(m *sim.Machine) error {
				err := r.write(m, []point{{key{r.ledger.slots[0].series, sim.Epoch.Add(r.World.Now()).UnixNano()}, 1}})
				n := r.nodes[m.Process]
				m.Process.Go(func() { // hastens the checkpoint
					for hold := true; ; hold = !hold {
						_, err := n.HoldVersion(context.Background(), admin.VersionChange{Hold: hold})
						r.Must(err)
					}
				})
				return err
			})
			r.startWithoutCutAhead(m)
			for range 4 { // nor do the elections of several starts add up
				r.Sleep(10 * time.Second)
				r.Must(r.showsContradictedCut(m))
				m.Kill()
				putBack(m, m.Disk)
			}
			m.Kill()
			disk := m.Disk.Copy()
			r.Must(durable.WriteFile(disk.Mount(r.World.Main()), cutAheadPath, nil))
			putBack(m, disk)
			r.Sleep(10 * time.Second)
			r.Await(recoveryLimit, r.ready)
			r.Must(r.writeBulkAndSeal(m)) // without the lost write
		})
	})
}

func (r *rig) startWithoutCutAhead(m *sim.Machine) {
	disk := m.Disk.Copy()
	r.Must(disk.Mount(r.World.Main()).Remove(cutAheadPath))
	putBack(m, disk)
}

func (r *rig) showsContradictedCut(m *sim.Machine) error {
	if problems := r.problems(m); !strings.Contains(strings.Join(problems, "\n"), "contradicts the cut") {
		return fmt.Errorf("the status has %q", problems)
	}
	return nil
}
