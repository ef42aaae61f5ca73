package promises

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

const anySeries = `{__name__=~".+"}`

// deleteVia tries until a node answers or refuses.
func (r *rig) deleteVia(m *sim.Machine, d chart.Deletion) (done chart.Deleted, err error) {
	if d.End == 0 {
		d.Start, d.End = math.MinInt64, math.MaxInt64
	}
	r.Await(recoveryLimit, func() error {
		err = r.on(m, time.Minute, func(ctx context.Context, n *node.Node) (err error) {
			done, err = n.Leaders.Delete(ctx, &d, nil)
			return err
		})
		if cluster.Is(err, cluster.BadRequest) {
			return nil
		}
		return err
	})
	return done, err
}

func (r *rig) countVia(m *sim.Machine) int64 {
	done, err := r.deleteVia(m, chart.Deletion{Selectors: []string{anySeries}, DryRun: true})
	r.Must(err)
	return done.Points
}

func (r *rig) deleteAllVia(m *sim.Machine) {
	_, err := r.deleteVia(m, chart.Deletion{Selectors: []string{anySeries}})
	r.Must(err)
}

// writeAndBackUp returns the backup's ID.
func (r *rig) writeAndBackUp() string {
	for range 8 { // not through the ledger, which knows no deletes
		var builder batch.Builder
		for d := range 4 {
			t, v := make([]int64, 1+r.World.Rand.IntN(2*bulkPoints)), []float64{}
			for i := range t {
				t[i], v = sim.Epoch.Add(-history).UnixNano()+int64(i)*int64(history)/int64(len(t))+int64(r.World.Now()), append(v, r.World.Rand.Float64())
			}
			builder.AddColumn(device(d), "power", t, v, 0)
		}
		r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, builder.Split(len(r.topologies[0].Groups)))
			return err
		}))
	}
	made, err := r.act(backups.Request{Action: backups.Create}, time.Minute, ignoreProgress)
	r.Must(err)
	return made.Backups[0].ID
}

// A node is cut off or paused during a restore, perhaps the one that was asked. It comes back when the others have
// finished, and the points have been deleted again.
func TestARestoreThatHasEndedWritesNoMore(t *testing.T) {
	t.Parallel()
	const quick = 60
	totals := sim.Seeds(t, quick, func(seed uint64) sim.Result { return simulate(seed, []int{3, 4}, (*rig).restoreWithoutOne) })
	if totals["seeds"] >= quick && totals["restores that lost a node"] == 0 {
		t.Error("the simulation no longer strikes during a restore")
	}
}

func (r *rig) restoreWithoutOne() {
	w := r.World
	r.writeAndBackUp()
	victim := r.Any()
	other := r.Machines[int(victim.ID)%len(r.Machines)]
	points := r.countVia(other)
	r.deleteAllVia(other)

	req, begun, done := backups.Request{Action: backups.Restore, Store: backupPlace}, false, false
	if w.Chance(0.7) {
		req.Selectors = []string{anySeries}
	}
	struck := false
	w.Main().Go(func() {
		for !begun {
			r.Sleep(time.Millisecond)
		}
		r.Sleep(w.Between(0, 200*time.Millisecond))
		if !done {
			r.Counts["restores that lost a node"]++
		}
		if w.Chance(0.5) {
			victim.Isolate()
		} else {
			victim.Process.Pause()
		}
		struck = true
	})
	var result *backups.Result
	asked := []*sim.Machine{victim, other}[w.Rand.IntN(2)]
	r.Await(recoveryLimit, func() error {
		m, own := asked, req
		asked = other
		var answer *backups.Result
		err := r.on(m, 20*time.Second, func(ctx context.Context, n *node.Node) (err error) {
			answer, err = n.Backups.Do(ctx, &own, func(p backups.Progress) {
				req.Attempt = cmp.Or(p.Attempt, req.Attempt)
				begun = begun || p.Attempt != ""
			})
			return err
		})
		result = answer
		return err
	})
	for done = true; !struck; {
		r.Sleep(time.Millisecond)
	}
	if back := r.countVia(other); back != points || len(req.Selectors) > 0 && result.Points != (backups.Points{Restored: points}) {
		w.Failf("%d points of %d came back, and the restore says %+v", back, points, result.Points)
	}
	r.deleteAllVia(other)
	r.Network.Heal()
	victim.Process.Resume()
	r.Sleep(15 * time.Second)
	if back := r.countVia(other); back != 0 {
		w.Failf("%d deleted points are back", back)
	}
}

// The second cluster may have another number of groups, and so other owners of the IDs.
func TestARestoredClusterKnowsItsDeletes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		var (
			files map[string]string
			first chart.Deleted
		)
		d := chart.Deletion{Selectors: []string{anySeries}, ID: "x", Digest: 1}
		made := simulate(seed, []int{1, 3}, func(r *rig) {
			r.writeAndBackUp()
			first, _ = r.deleteVia(r.Any(), d)
			r.writeAndBackUp()
			files = r.storedFiles()
		})
		if made.Err != nil {
			return made
		}
		return simulate(seed+1000, []int{1, 3}, func(r *rig) {
			for _, name := range slices.Sorted(maps.Keys(files)) {
				r.storeFile(name, files[name])
			}
			_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
			r.Must(err)
			before := r.countVia(r.Any())
			again, err := r.deleteVia(r.Any(), d)
			other := d
			other.Digest = 2
			_, refusal := r.deleteVia(r.Any(), other)
			if after := r.countVia(r.Any()); err != nil || refusal == nil || again.Points != first.Points || after != before || after == 0 {
				r.World.Failf("a repeat of %+v got %+v and %v, another request got %v, and %d points of %d are left", first, again, err, refusal, after, before)
			}
		})
	})
}

// storedFiles returns the store's catalogues and data.
func (r *rig) storedFiles() map[string]string {
	files := map[string]string{}
	for _, name := range r.backups.Files() {
		if strings.Contains(name, "backups/backups/") || strings.Contains(name, "backups/data/") || strings.Contains(name, "/offload/") {
			file, _ := r.backups.Mount(r.World.Main()).Open(name)
			data, _ := io.ReadAll(file)
			files[name] = string(data)
		}
	}
	return files
}

func (r *rig) storeFile(name, data string) {
	fs := r.backups.Mount(r.World.Main())
	r.Must(cmp.Or(durable.MkdirAll(fs, path.Dir(name)), durable.WriteFile(fs, name, []byte(data))))
}

// The older backup's points are deleted, so a restore of it that went ahead would show.
func TestARefusedPruneOrRestoreChangesNothing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result { return simulate(seed, []int{1, 3}, (*rig).askInVain) })
}

func (r *rig) askInVain() {
	r.writeAndBackUp()
	older := r.storedFiles()
	r.deleteAllVia(r.Any())
	newest := r.writeAndBackUp()
	everything := func() string {
		var lines []chart.Line
		r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			return n.Query.Export(ctx, &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}, func(string) error { return nil }, collect(&lines))
		}))
		t := r.nodes[r.Machines[0].Process].Control.Topology()
		return fmt.Sprint(lines, t.Restore, t.Retention, t.Suspended, t.SliceNanos, r.storedFiles())
	}
	refuse := func(req backups.Request) {
		req.Store = backupPlace
		before := everything()
		var result *backups.Result
		err := r.on(r.Any(), 10*time.Minute, func(ctx context.Context, n *node.Node) (err error) {
			result, err = n.Backups.Do(ctx, &req, ignoreProgress)
			return err
		})
		if !cluster.Is(err, cluster.BadRequest) && (err != nil || result.ProblemCount == 0) {
			r.World.Failf("%+v was not refused: %v", req, err)
		}
		if everything() != before {
			r.World.Failf("%+v changed something, and got %v", req, err)
		}
	}
	oldest, match := slices.Min(slices.Collect(maps.Keys(r.readBackups()))), []string{anySeries}
	for _, req := range []backups.Request{
		{Backup: oldest}, // the cluster is not empty
		{Backup: oldest, Selectors: match, Start: chart.BoundOf("20260301")},
		{Backup: oldest, Selectors: match, End: chart.Bound{Given: true}},
		{Backup: oldest, Selectors: []string{anySeries, "{"}},
		{Backup: "none", Selectors: match},
		{Abandon: true},
	} {
		req.Action = backups.Restore
		refuse(req)
	}
	for _, req := range []backups.Request{{}, {Keep: -1}, {Backup: "none"}} {
		req.Action = backups.Prune
		refuse(req)
	}
	files := r.storedFiles()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if _, shared := older[name]; !shared && strings.HasSuffix(name, ".image") {
			r.storeFile(name, strings.Repeat("x", len(files[name])))
		}
	}
	r.Logf("backup %s is damaged", newest)
	refuse(backups.Request{Action: backups.Prune, Keep: 1})
}

// The restore's command and node die together, and nobody hangs up, so the other nodes go on with their steps.
// They may add points until the first delete, and must leave alone what is written after it.
func TestARestoreWhoseNodeDiedUndoesNoDelete(t *testing.T) {
	t.Parallel()
	const quick = 40
	totals := sim.Seeds(t, quick, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 4}, func(r *rig) {
			victim, other, _ := r.pauseRestore()
			victim.Isolate()
			victim.Kill()
			r.deleteAllVia(other)
			r.Sleep(30 * time.Second)
			if back := r.countVia(other); back != 0 {
				r.World.Failf("%d deleted points are back", back)
			}
		})
	})
	if totals["seeds"] >= quick && totals["restores that lost a node"] == 0 {
		t.Error("the simulation no longer strikes during a restore")
	}
}

// A delete that takes a paused node for dead costs the restore only another try. One beside a live node costs nothing.
func TestARestoreOutlastsDeletes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 20, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 4}, func(r *rig) {
			victim, other, outcome := r.pauseRestore()
			paused := seed%2 == 0
			if !paused {
				victim.Process.Resume()
			}
			_, err := r.deleteVia(other, chart.Deletion{Selectors: []string{"absent"}})
			r.Must(err)
			victim.Process.Resume()
			if err := outcome(); err != nil && (!paused || !cluster.Is(err, cluster.Unavailable)) {
				r.World.Failf("the restore failed: %v", err)
			}
		})
	})
}

// pauseRestore begins a restore through a node, and pauses that once the steps have begun. outcome waits for its end.
func (r *rig) pauseRestore() (asked, other *sim.Machine, outcome func() error) {
	r.writeAndBackUp()
	asked = r.Any()
	other = r.Machines[int(asked.ID)%len(r.Machines)]
	r.deleteAllVia(other)
	var selectors []string
	if r.World.Chance(0.7) {
		selectors = []string{anySeries}
	}
	var latest backups.Progress
	outcome = r.startRestore(asked, selectors, func(p backups.Progress) { latest = p })
	for latest.Total == 0 {
		r.Sleep(time.Millisecond)
	}
	r.Sleep(r.World.Between(0, 20*time.Millisecond))
	if latest.Done < latest.Total {
		r.Counts["restores that lost a node"]++
	}
	asked.Process.Pause()
	return asked, other, outcome
}

// A second run has the later epoch, but is held up before it opens that. The first succeeds, and its points are deleted.
func TestARestoreThatSucceedsEndsTheRunsBesideIt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeAndBackUp()
			first, firstEnds := r.holdRestore(r.Machines[0])
			r.deleteAllVia(r.Any())
			second, secondEnds := r.holdRestore(r.Machines[1])
			first()
			r.Must(firstEnds())
			r.deleteAllVia(r.Any())
			second()
			if err := secondEnds(); err == nil || r.countVia(r.Any()) != 0 {
				r.World.Failf("the second run went on, and got %v", err)
			}
		})
	})
}

// holdRestore begins a restore, and holds it up once it has its epoch.
func (r *rig) holdRestore(m *sim.Machine) (release func(), outcome func() error) {
	var held, released bool
	outcome = r.startRestore(m, []string{anySeries}, func(p backups.Progress) {
		for held = held || p.Attempt != ""; held && !released; {
			m.Process.Sleep(time.Millisecond)
		}
	})
	for !held {
		r.Sleep(time.Millisecond)
	}
	return func() { released = true }, outcome
}

// startRestore returns at once. outcome waits for the restore's end.
func (r *rig) startRestore(m *sim.Machine, selectors []string, report func(backups.Progress)) (outcome func() error) {
	var (
		done bool
		err  error
	)
	r.World.Main().Go(func() {
		err = r.on(m, recoveryLimit, func(ctx context.Context, n *node.Node) error {
			_, err := n.Backups.Do(ctx, &backups.Request{Action: backups.Restore, Store: backupPlace, Selectors: selectors}, report)
			return err
		})
		done = true
	})
	return func() error {
		for !done {
			r.Sleep(time.Millisecond)
		}
		return err
	}
}

// repeatUnheardRestore ends a restore, and repeats it as a client does that has heard nothing from a node that then failed.
func (r *rig) repeatUnheardRestore() error {
	restore := func(attempt string) error {
		_, err := r.act(backups.Request{Action: backups.Restore, Attempt: attempt}, time.Minute, ignoreProgress)
		return err
	}
	r.writeAndBackUp()
	points := r.countVia(r.Any())
	for _, attempt := range []string{"earlier", "", "latest"} {
		r.deleteAllVia(r.Any())
		r.Must(restore(attempt))
		for _, other := range []string{"", "another"} {
			if err := restore(other); !cluster.Is(err, cluster.BadRequest) {
				r.World.Failf("attempt %q after %q gives %v", other, attempt, err)
			}
		}
		if attempt != "earlier" && restore("earlier") == nil {
			r.World.Failf("an earlier attempt passes for %q", attempt)
		}
	}
	err := restore("latest")
	if back := r.countVia(r.Any()); back != points {
		r.World.Failf("%d points of %d came back", back, points)
	}
	return err
}

func TestARestoreWhoseAnswerWasLostSucceedsWhenRepeated(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) { r.Must(r.repeatUnheardRestore()) })
	})
}
