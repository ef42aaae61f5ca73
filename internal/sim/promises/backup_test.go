package promises

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

var backupPlace = backups.Location{URL: "file:///backups"}

// One cluster is backed up and pruned under faults, and another is restored from its last backup under faults.
func TestBackups(t *testing.T) {
	t.Parallel()
	const quick = 16
	totals := sim.Seeds(t, quick, backUpAndRestore)
	for _, name := range []string{"backups checked", "files pruned", "restores by file", "restores by point", "restore that failed"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func TestBackupSeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, backUpAndRestore)
}

func backUpAndRestore(seed uint64) sim.Result {
	var source backedUp
	first := simulate(seed, []int{1, 3, 3, 4, 5}, source.make)
	if first.Err != nil {
		return first
	}
	second := simulateShape(seed, func(w *sim.World) shape {
		size := shape{nodes: 1 + w.Rand.IntN(5), groups: source.groups, windows: 1 + w.Rand.IntN(6)}
		if w.Chance(0.25) {
			size.groups++
		}
		return size
	}, source.restore)
	for name, count := range first.Counts {
		second.Counts[name] += count
	}
	second.Trace ^= first.Trace >> 1
	return second
}

// backedUp is a store, and the points of its newest backup.
type backedUp struct {
	files  map[string][]byte
	lines  []chart.Line
	groups int
}

func (r *rig) act(req backups.Request, limit time.Duration, report func(backups.Progress)) (result *backups.Result, _ error) {
	req = withNotify(req)
	req.Store = backupPlace
	err := r.on(r.Any(), limit, func(ctx context.Context, n *node.Node) (err error) {
		result, err = n.Backups.Do(ctx, &req, report)
		return err
	})
	r.Logf("%s: %v", req.Action, err)
	if err != nil {
		r.Counts[string(req.Action)+" that failed"]++
		return nil, err
	}
	if result.ProblemCount > 0 {
		r.World.Failf("%s: %q", req.Action, result.Problems)
	}
	return result, nil
}

func ignoreProgress(backups.Progress) {}

func (b *backedUp) make(r *rig) {
	w, op := r.World, operator{rig: r}
	r.backups.MaxSync = w.Between(time.Millisecond, 100*time.Millisecond)
	for range 2 {
		r.every(w.Between(100*time.Millisecond, time.Second), r.writeSome)
		r.every(4*time.Second, r.backUpSome)
	}
	r.every(w.Between(time.Second, 10*time.Second), op.act)
	r.every(time.Second, func() {
		if result, err := r.act(backups.Request{Action: backups.Prune, Keep: 1}, 10*time.Second, ignoreProgress); err == nil {
			r.Counts["files pruned"] += int(result.Files)
		}
	})
	r.Torment(sim.Plan{For: 20 * time.Second, LoseData: len(r.Machines) > 1, Moments: []string{"backup.Describe", "backup.Upload", ".slice"}})
	r.stopClients()
	op.awaitRecovery()
	from := sim.Epoch.Add(-w.Between(0, history)).UnixNano()
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
		_, err := n.Leaders.Delete(ctx, &chart.Deletion{Selectors: []string{"wind"}, Start: from, End: from + int64(history/8)}, nil)
		return err
	}))

	result, err := r.act(backups.Request{Action: backups.Create}, recoveryLimit, ignoreProgress)
	r.Must(err)
	_, err = r.act(backups.Request{Action: backups.Verify}, recoveryLimit, ignoreProgress)
	r.Must(err)
	b.lines, b.groups, b.files = r.readBackups()[result.Backups[0].ID], result.Backups[0].Groups, map[string][]byte{}
	live, err := r.raw(r.Any(), "")
	r.Must(err)
	expiring := func(l chart.Line) bool { return r.ledger.expiring && l.Series.Device == device(0) }
	if !slices.EqualFunc(slices.DeleteFunc(slices.Clone(b.lines), expiring), slices.DeleteFunc(live, expiring), samePoints) {
		w.Failf("the last backup differs from the cluster")
	}
	for _, name := range r.backups.Files() {
		if strings.Contains(name, "/offload/") { // a restore must do without that store
			continue
		}
		file, _ := r.backups.Mount(w.Main()).Open(name)
		b.files[name], _ = io.ReadAll(file)
	}
}

func samePoints(a, b chart.Line) bool {
	return a.Series == b.Series && slices.Equal(a.T, b.T) && slices.EqualFunc(a.V, b.V, same)
}

// backUpSome holds a backup to the promises of any other snapshot. Some are cut short.
func (r *rig) backUpSome() {
	w := r.World
	began, limit := w.Now(), []time.Duration{w.Between(0, time.Second), 15 * time.Second, 15 * time.Second}[w.Rand.IntN(3)]
	result, err := r.act(backups.Request{Action: backups.Create}, limit, ignoreProgress)
	all := r.readBackups()
	if err != nil {
		return
	}
	if lines, kept := all[result.Backups[0].ID]; kept {
		r.Counts["backups checked"]++
		r.ledger.snapshot(lines, began, w.Now())
	}
}

// readBackups returns the points of every backup in the catalogue, and fails the run if one is not whole. It takes no time.
func (r *rig) readBackups() map[string][]chart.Line {
	ctx, main := context.Background(), r.World.Main()
	from, err := store.Open(backupPlace, r.backups.Mount(main), main)
	r.Must(err)
	catalogue, err := archive.Open(ctx, from)
	r.Must(err)
	all := map[string][]chart.Line{}
	for _, entry := range catalogue.Backups {
		id := entry.ID
		c, err := archive.ReadBackup(ctx, from, id)
		r.Must(err)
		points := map[series.Series]map[int64]float64{}
		for g := range cluster.GroupID(len(c.Groups)) {
			r.Must(readGroup(from, c, g, points))
		}
		all[id] = []chart.Line{}
		for _, name := range slices.SortedFunc(maps.Keys(points), series.Compare) {
			line := chart.Line{Series: name, T: slices.Sorted(maps.Keys(points[name]))}
			for _, t := range line.T {
				line.V = append(line.V, points[name][t])
			}
			all[id] = append(all[id], line)
		}
	}
	return all
}

// readGroup follows the format as plainly as can be.
func readGroup(from store.Store, c *archive.Backup, g cluster.GroupID, points map[series.Series]map[int64]float64) error {
	image, err := archive.ReadImage(context.Background(), from, c.Image(g), c.Shape(g))
	if err != nil {
		return err
	}
	for _, f := range image.Files {
		data, err := archive.SliceBlob(c.ClusterID, &f.Ref, f.Upload).Read(context.Background(), from)
		if err != nil {
			return err
		}
		file, err := slice.Open(data)
		if err != nil {
			return err
		}
		for _, info := range f.Runs {
			for _, s := range image.SeriesOf(&info) {
				run, runErr := file.Run(s.ID)
				t, v, err := run.AppendPoints(nil, nil, 0, run.Len())
				if err := cmp.Or(runErr, err); err != nil {
					return err
				}
				for i := range t {
					if t[i] < s.KeepFrom || s.Hidden.In(f.Ref.ID).Cover(t[i], t[i]) {
						continue
					}
					if _, twice := points[s.Name][t[i]]; twice {
						return errors.New("a backup has a point twice")
					}
					if points[s.Name] == nil {
						points[s.Name] = map[int64]float64{}
					}
					points[s.Name][t[i]] = v[i]
				}
			}
		}
	}
	return nil
}

// restore asks one node after another, as the command does, and at times gives up early or asks two at once.
func (b *backedUp) restore(r *rig) {
	w, fs := r.World, r.backups.Mount(r.World.Main())
	for _, name := range slices.Sorted(maps.Keys(b.files)) {
		r.Must(cmp.Or(durable.MkdirAll(fs, path.Dir(name)), durable.WriteFile(fs, name, b.files[name])))
	}
	req, done := backups.Request{Action: backups.Restore}, false
	try := func(limit time.Duration) error {
		_, err := r.act(req, limit, func(p backups.Progress) { req.Attempt = cmp.Or(p.Attempt, req.Attempt) })
		done = done || err == nil
		return err
	}
	for range 2 {
		r.every(time.Second, func() {
			if !done {
				_ = try(w.Between(0, time.Second))
			}
		})
	}
	if w.Chance(0.4) {
		r.every(w.Between(time.Millisecond, 200*time.Millisecond), func() {
			if req.Attempt != "" && !done {
				b.writeAgain(r)
			}
		})
	}
	r.Torment(sim.Plan{For: 8 * time.Second, Moments: []string{"backup.Step", "backup.Load", ".slice", "control.Propose", "home.Write"}})
	r.stopClients()
	r.Await(recoveryLimit, func() error {
		if done {
			return nil
		}
		return try(recoveryLimit)
	})
	r.Await(recoveryLimit, r.settled)
	r.Sleep(w.Between(0, 30*time.Second)) // merges rewrite the files, and retention would have struck
	var got []chart.Line
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
		return n.Query.Export(ctx, &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}, func(string) error { return nil }, collect(&got))
	}))
	if !slices.EqualFunc(got, b.lines, samePoints) {
		w.Failf("the restored cluster differs from the backup")
	}
	if len(r.topologies[0].Groups) == b.groups {
		r.Counts["restores by file"]++
	} else {
		r.Counts["restores by point"]++
	}
}

// writeAgain sends one of the backup's points, as a sender may while the restore runs.
func (b *backedUp) writeAgain(r *rig) {
	if len(b.lines) == 0 {
		return
	}
	var builder batch.Builder
	line := b.lines[r.World.Rand.IntN(len(b.lines))]
	i := r.World.Rand.IntN(len(line.T))
	builder.AddColumn(line.Series.Device, line.Series.Name, line.T[i:i+1], line.V[i:i+1], 0)
	_ = r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, builder.Split(len(r.topologies[0].Groups)))
		return err
	})
}
