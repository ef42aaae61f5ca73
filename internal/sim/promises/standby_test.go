package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// A source writes, deletes, corrects, expires and prunes between its backups, and is then restored as another cluster.
// Its store is played back to a standby under faults, whose every answer must be all of one backup, and none earlier
// than the last. The standby is promoted at some moment, often in a round and with the store gone.
func TestAStandbyShowsOneWholeBackup(t *testing.T) {
	t.Parallel()
	const quick = 12
	for name, mode := range map[string]uint64{"steady": 0, "splits": growing, "transfers": shuffling, "offloading": offloading} {
		t.Run(name, func(t *testing.T) {
			totals := sim.Seeds(t, quick, func(seed uint64) sim.Result { return followUnderFaults(seed | mode) })
			for _, name := range []string{"answers during a round", "answers between rounds", "promotions in a round", "refused writes"} {
				if totals["seeds"] >= quick && totals[name] == 0 {
					t.Errorf("the simulation no longer reaches any %s", name)
				}
			}
		})
	}
}

// In seed 44 a node was asked about a group that it had not yet heard of.
func TestAStandbyOutlastsTheSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	sim.Replay(t, followUnderFaults, 44|growing)
}

func TestStandbySeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, followUnderFaults)
}

func followUnderFaults(seed uint64) sim.Result {
	var past storeHistory
	for _, own := range []uint64{seed, seed + 1<<20} {
		made := simulateShape(own, func(w *sim.World) shape {
			return shape{nodes: 1 + 2*w.Rand.IntN(2), groups: 1 + w.Rand.IntN(3), windows: 1}
		}, past.extend)
		if made.Err != nil {
			return made
		}
	}
	return simulateShape(seed+1<<21, func(w *sim.World) shape {
		return shape{nodes: []int{1, 3, 3, 4, 5}[w.Rand.IntN(5)], groups: 1 + w.Rand.IntN(3), windows: 1}
	}, func(r *rig) { (&secondSite{rig: r, past: past}).run() })
}

// storeHistory is a store after each of its backups.
type storeHistory []storeState

type storeState struct {
	files  map[string][]byte
	made   backups.Summary
	points map[string]string // as the source exported them
}

// nearest says how some points differ from the backup that is most like them.
func (h *storeHistory) nearest(got map[string]string) (best string) {
	for i, state := range *h {
		text, both := fmt.Sprint("against backup ", i, " it has"), maps.Clone(got)
		maps.Copy(both, state.points)
		for _, key := range slices.Sorted(maps.Keys(both)) {
			if got[key] != state.points[key] {
				text += fmt.Sprintf(" %s=%q, want %q;", key, got[key], state.points[key])
			}
		}
		if best == "" || len(text) < len(best) {
			best = text
		}
	}
	return best
}

// ownObject returns the path of the first object of a kind that came with a backup, or of its last catalogue.
func (h *storeHistory) ownObject(backup int, suffix string) string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys((*h)[backup].files)), func(name string) bool {
		return !strings.HasSuffix(name, suffix) || backup > 0 && (*h)[backup-1].files[name] != nil
	})
	if suffix == ".catalogue" {
		return names[len(names)-1]
	}
	return names[0]
}

// Points lie on a grid, and cut-offs between its lines, so that no clock decides what has expired.
const standbyStep, standbySlots = 20 * time.Minute, 24

type pointSink map[string]string

func (pointSink) Expect(_, _ bool) {}

func (p pointSink) Emit(s series.Series, t []int64, all []string) error {
	for i := range t {
		p[fmt.Sprintf("%q %q %d", s.Name, s.Device, t[i])] = all[i]
	}
	return nil
}

func (r *rig) everyPoint(m *sim.Machine) (map[string]string, error) {
	got := pointSink{}
	scope := &chart.Scope{Start: math.MinInt64, End: math.MaxInt64, Kinds: series.NumbersAndText, Types: true, Text: got, Timeout: requestLimit}
	return got, r.on(m, 2*requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Query.Export(ctx, scope, func(string) error { return nil }, func(s series.Series, t []int64, v []float64) error {
			return got.Emit(s, t, strings.Fields(strings.Trim(fmt.Sprint(v), "[]")))
		})
	})
}

func (r *rig) surely(f func(context.Context, *node.Node) error) {
	r.Await(recoveryLimit, func() error { return r.on(r.Any(), 20*time.Second, f) })
}

// extend adds the backups of a cluster that goes on from one of the earlier ones.
func (h *storeHistory) extend(r *rig) {
	w := r.World
	if n := len(*h); n > 0 {
		r.putStore((*h)[n-1].files)
		listed, err := r.act(backups.Request{Action: backups.List}, time.Minute, ignoreProgress)
		r.Must(err)
		_, err = r.act(backups.Request{Action: backups.Restore, Backup: listed.Backups[0].ID}, recoveryLimit, ignoreProgress)
		r.Must(err)
	}
	for range 4 {
		for range 1 + w.Rand.IntN(8) {
			r.changeTheSource()
		}
		r.Sleep(w.Between(0, 4*time.Second))
		h.backUp(r, w.Chance(0.3))
	}
	r.stopping = true
}

func (h *storeHistory) backUp(r *rig, prune bool) {
	made, err := r.act(backups.Request{Action: backups.Create}, recoveryLimit, ignoreProgress)
	if r.Must(err); prune {
		_, err = r.act(backups.Request{Action: backups.Prune, Keep: 1}, recoveryLimit, ignoreProgress)
		r.Must(err)
	}
	state := storeState{files: map[string][]byte{}, made: made.Backups[0]}
	r.Await(recoveryLimit, func() (err error) { state.points, err = r.everyPoint(r.Any()); return err })
	for _, name := range r.backups.Files() {
		if strings.HasPrefix(name, "/backups/") {
			file, _ := r.backups.Mount(r.World.Main()).Open(name)
			state.files[name], _ = io.ReadAll(file)
		}
	}
	*h = append(*h, state)
}

func (r *rig) enforce(rules []cluster.RetentionRule) {
	r.surely(func(ctx context.Context, n *node.Node) error {
		return cmp.Or(n.Control.Edit(ctx, func(t *cluster.Topology) error { t.Retention = rules; return nil }), n.Leaders.AwaitRetention(ctx))
	})
}

func (r *rig) changeTheSource() {
	w := r.World
	slot := func(i int) int64 { return sim.Epoch.Add(time.Duration(i-standbySlots) * standbyStep).UnixNano() }
	field, from := []string{"power", "count", "mode"}[w.Rand.IntN(3)], w.Rand.IntN(standbySlots)
	switch roll := w.Rand.IntN(10); roll {
	case 0, 1, 2:
		d := chart.Deletion{Selectors: []string{field}, Start: slot(from), End: slot(from + 1 + w.Rand.IntN(8))}
		if roll == 0 {
			d.Start, d.End = math.MinInt64, math.MaxInt64
		}
		_, err := r.deleteVia(r.Any(), d)
		r.Must(err)
	case 3:
		r.enforce([]cluster.RetentionRule{{Selector: field, KeepNanos: int64(time.Duration(from+1)*standbyStep - time.Minute)}}[:min(1, w.Rand.IntN(4))])
	case 4:
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	default:
		var b batch.Builder
		for d := w.Rand.IntN(3); d < 6; d += 1 + w.Rand.IntN(2) {
			var (
				t        []int64
				v, codes []float64
			)
			for i := from / 2; i < standbySlots; i += 1 + w.Rand.IntN(4) {
				t, v, codes = append(t, slot(i)), append(v, float64(w.Rand.IntN(3))), append(codes, b.Code(strings.Repeat("stop ", 1+w.Rand.IntN(3))))
			}
			b.AddColumn(device(d), "power", t, v, 0)
			b.AddTyped(series.Series{Name: "count", Device: device(d)}, []series.Type{series.Integer, series.Integer, series.Float}[w.Rand.IntN(3)], t, v, 0)
			b.AddTyped(series.Series{Name: "mode", Device: device(d)}.Text(), series.Float, t, codes, 0)
		}
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
			return err
		})
	}
}

// putStore changes the store in the order of a backup and a prune: objects, then catalogues, then deletes.
func (r *rig) putStore(files map[string][]byte) {
	fs, had := r.backups.Mount(r.World.Main()), r.backups.Files()
	for _, suffix := range []string{".slice", ".image", ".json", ".catalogue"} {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if strings.HasSuffix(name, suffix) && !slices.Contains(had, name) {
				r.Must(cmp.Or(durable.MkdirAll(fs, path.Dir(name)), durable.WriteFile(fs, name, files[name])))
			}
		}
	}
	for _, name := range had {
		if _, stays := files[name]; !stays && strings.HasPrefix(name, "/backups/") {
			r.Must(fs.Remove(name))
		}
	}
}

// secondSite is a standby and its clients.
type secondSite struct {
	*rig
	past       storeHistory
	stored     int  // the state that the store has, or is getting
	seen       int  // the latest that an answer has surely shown
	playing    bool // the store is changing, or the standby is being told of its new source
	promoting  bool
	promotedAt time.Duration
}

func (s *secondSite) order(c admin.StandbyChange) {
	s.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.ChangeStandby(ctx, c)
		return err
	})
}

func (s *secondSite) writeOwn() error {
	var b batch.Builder
	b.AddColumn(device(0), "own", []int64{7}, []float64{7}, 0)
	return s.on(s.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
}

func (s *secondSite) run() {
	w := s.World
	s.putStore(s.past[0].files)
	used := w.Chance(0.25)
	if used {
		s.Await(recoveryLimit, s.writeOwn)
		s.changeTheSource()
	}
	s.order(admin.StandbyChange{From: backupPlace.URL, Overwrite: used})
	s.every(8*time.Second, s.playBack)
	s.every(300*time.Millisecond, func() { _ = s.read() })
	s.every(time.Second, func() {
		if s.promoting {
			return
		}
		if err := s.writeOwn(); err == nil && !s.promoting {
			w.Failf("a standby took a write")
		} else if strings.Contains(fmt.Sprint(err), "is a standby") {
			s.Counts["refused writes"]++
		}
	})
	if from := w.Now() + w.Between(0, 30*time.Second); w.Chance(0.6) {
		s.every(100*time.Millisecond, func() {
			if sb := s.topology().Standby; !s.promoting && !s.playing && w.Now() > from && sb != nil && sb.Round != nil && sb.Shown.Backup != "" {
				s.promoteInARound()
			}
		})
	}
	s.Torment(sim.Plan{
		For: 45 * time.Second, LoseData: len(s.Machines) > 1,
		Moments: []string{"backup.Match", "backup.Retract", "backup.Outline", "backup.Step", "home.Fence", "home.Write", "topology"},
	})
	s.stopClients()
	s.finish()
}

func (s *secondSite) playBack() {
	if s.promoting || s.stored == len(s.past)-1 {
		return
	}
	s.stored, s.playing = s.stored+1, true
	now := s.past[s.stored]
	s.putStore(now.files)
	if now.made.Cluster != s.past[s.stored-1].made.Cluster {
		s.order(admin.StandbyChange{From: backupPlace.URL, Cluster: now.made.Cluster})
	}
	s.playing = false
}

func (s *secondSite) promoteInARound() {
	s.promoting, s.promotedAt = true, s.World.Now()
	s.Counts["promotions in a round"]++
	s.Sleep(s.World.Between(0, 300*time.Millisecond))
	if s.World.Chance(0.7) {
		s.putStore(nil)
	}
	s.order(admin.StandbyChange{Promote: []admin.Promotion{admin.PromoteNewest, admin.PromoteShown}[s.World.Rand.IntN(2)]})
}

func (s *secondSite) read() error {
	from, inRound := s.seen, s.topology().StandbyRound() != nil
	got, err := s.everyPoint(s.Any())
	if err != nil {
		return err
	}
	if s.promoting {
		delete(got, s.ownPoint())
	}
	at := slices.IndexFunc(s.past[from:s.stored+1], func(state storeState) bool { return s.agree(got, state.points) })
	if at < 0 {
		s.World.Failf("an answer is that of no backup from %d to %d: %s; the standby is %+v", from, s.stored, s.past.nearest(got), s.topology().Standby)
	}
	s.seen = max(s.seen, from+at)
	s.Counts[map[bool]string{true: "answers during a round", false: "answers between rounds"}[inRound]]++
	if sb := s.topology().Standby; sb != nil && sb.Round != nil && sb.Stage == cluster.Retreating {
		s.Counts["answers during a retreat"]++
	}
	return nil
}

// agree lets points be missing only as in any cluster: after the promotion, if their rule has expired them by two clocks at once.
func (s *secondSite) agree(got, want map[string]string) bool {
	if t, ahead := s.topology(), s.twoClocksAhead(); t.Standby == nil && ahead > 0 {
		latest := sim.Epoch.Add(s.World.Now() + ahead).UnixNano()
		want = maps.Clone(want)
		maps.DeleteFunc(want, func(key, _ string) bool {
			at, _ := strconv.ParseInt(key[strings.LastIndexByte(key, ' ')+1:], 10, 64)
			return got[key] == "" && slices.ContainsFunc(t.Retention, func(r cluster.RetentionRule) bool {
				return strings.HasPrefix(key, `"`+r.Selector) && at < latest-r.KeepNanos
			})
		})
	}
	return maps.Equal(got, want)
}

// twoClocksAhead returns the most that two were ahead together since the promotion was ordered.
func (s *secondSite) twoClocksAhead() (most time.Duration) {
	for i, m := range s.Machines {
		for _, other := range s.Machines[:i] {
			for _, a := range m.Jumps {
				for _, b := range other.Jumps {
					if min(a.Skew, b.Skew) > standbyStep*3/4 && min(a.To, b.To) > max(a.From, b.From, s.promotedAt) {
						most = max(most, min(a.Skew, b.Skew))
					}
				}
			}
		}
	}
	return most
}

func (*secondSite) ownPoint() string { return fmt.Sprintf("%q %q 7", "own", device(0)) }

func (s *secondSite) awaitNewest() {
	s.Await(recoveryLimit, func() error {
		if sb := s.topology().Standby; sb == nil || sb.Shown.Backup != s.past[s.stored].made.ID || !sb.Settled {
			return fmt.Errorf("the standby is %+v", sb)
		}
		return nil
	})
}

// finish checks that the promoted cluster has the backup that it names, and keeps what it is sent.
func (s *secondSite) finish() {
	if !s.promoting {
		for s.stored < len(s.past)-1 {
			s.playBack()
		}
		s.awaitNewest()
		s.promoting, s.promotedAt = true, s.World.Now()
		s.order(admin.StandbyChange{Promote: admin.PromoteNewest})
	}
	var last *admin.Standby
	s.surely(func(ctx context.Context, n *node.Node) (err error) {
		if last, err = n.Standby(ctx); err == nil && last.From != "" {
			return errors.New("it is still a standby: " + last.Trouble)
		}
		return err
	})
	s.Await(recoveryLimit, s.writeOwn)
	s.Sleep(15 * time.Second) // for any node that would go on with a round
	want := maps.Clone(s.past[slices.IndexFunc(s.past, func(state storeState) bool { return state.made.ID == last.Backup })].points)
	want[s.ownPoint()] = "7"
	s.Await(recoveryLimit, func() error {
		got, err := s.everyPoint(s.Any())
		if err == nil && !s.agree(got, want) {
			s.World.Failf("the promoted cluster differs from backup %s: %s", last.Backup, s.past.nearest(got))
		}
		return err
	})
}

// The second backup lacks a file, so its round stays unfinished for longer than any snapshot lives, and than a point is
// kept. The third has the very files of the first.
func TestAStandbyOutlastsARoundThatCannotEnd(t *testing.T) {
	t.Parallel()
	following(t, 3, (*storeHistory).addAndTakeBack, func(s *secondSite) {
		s.playBack()
		s.Sleep(3 * time.Minute)
		if s.Must(s.read()); s.seen != 0 || !strings.Contains(s.topology().Standby.Trouble, "is damaged") {
			s.World.Failf("the standby is %+v", s.topology().Standby)
		}
		s.playBack()
		s.awaitNewest()
		if s.Must(s.read()); s.seen != 0 {
			s.World.Failf("the standby shows the damaged backup")
		}
	})
}

func (h *storeHistory) addAndTakeBack(r *rig) {
	write := func(field string) {
		var b batch.Builder
		for d := range 12 {
			b.AddColumn(device(d), field, []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
		}
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
			return cmp.Or(err, n.Leaders.Seal(ctx))
		})
	}
	r.enforce([]cluster.RetentionRule{{Selector: "power", KeepNanos: int64(2 * time.Minute)}})
	write("power")
	h.backUp(r, false)
	write("wind")
	h.backUp(r, false)
	_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"wind"}})
	r.Must(err)
	h.backUp(r, false)
	for _, name := range slices.Sorted(maps.Keys((*h)[1].files)) {
		if _, old := (*h)[0].files[name]; !old && strings.HasSuffix(name, ".slice") {
			delete((*h)[1].files, name)
			delete((*h)[2].files, name)
			return
		}
	}
}

// The source expires points once a minute, and its standby by each backup's time. The rule goes before the source's next turn.
func TestAStandbyReadsABucketsRuleAsItsSourceDoes(t *testing.T) {
	t.Parallel()
	following(t, 3, (*storeHistory).keepABucketForAWhile, func(s *secondSite) {
		for range 2 {
			s.playBack()
			s.awaitNewest()
		}
		s.mustShow(2)
	})
	withTheRule := func(h *storeHistory, r *rig) { h.keepABucketForAWhile(r); *h = (*h)[1:] }
	besideAStore(t, 3, 0, withTheRule, func(s *secondSite) {
		s.Sleep(time.Minute)
		s.Must(s.followVia(s.Any()))
		s.awaitNewest()
	})
	besideAStore(t, 3, 0, withTheRule, func(s *secondSite) {
		s.mustHaveProblems(backups.Restore, 0)
		s.Sleep(2 * time.Minute)
		s.mustShow(0)
		s.enforce(s.topology().Suspended)
		if left := s.countVia(s.Any()); left != 0 {
			s.World.Failf("the restored rule has left %d points", left)
		}
	})
}

func (h *storeHistory) keepABucketForAWhile(r *rig) {
	inBucket := series.NewDevice(map[string]string{"_db": "plant", series.PolicyLabel: "long"})
	for i := range 30 {
		r.Must(r.writePoint(inBucket, sim.Epoch.Add(time.Duration(i)*time.Second-time.Hour).UnixNano()))
	}
	r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	h.backUp(r, false)
	r.enforce([]cluster.RetentionRule{{Selector: `{_db="plant/long"}`, KeepNanos: int64(time.Hour + r.World.Now() + time.Second)}})
	r.Sleep(20 * time.Second)
	h.backUp(r, false)
	r.enforce(nil)
	h.backUp(r, false)
}
