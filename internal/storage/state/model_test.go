package state

import (
	"fmt"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

const (
	testWindow = 100
	testSpan   = 400
)

var testSeries = func() (all []series.Series) {
	for _, turbine := range []string{"T1", "T2"} {
		for _, name := range []string{"power", "wind"} {
			all = append(all, series.Series{Name: name, Device: series.NewDevice(map[string]string{"turbine": turbine})})
		}
	}
	return all
}()

// wideSeries give the first device enough for rows.
var wideSeries = func() []series.Series {
	all := slices.Clone(testSeries)
	for i := range 10 {
		all = append(all, series.Series{Name: fmt.Sprint("temp", i), Device: all[0].Device})
	}
	return all
}()

func (w *world) series() []series.Series {
	if w.wide {
		return wideSeries
	}
	return testSeries
}

type stored struct {
	v     float64
	index uint64
}

// erased is a point that was stored before index until.
type erased struct {
	stored
	t     int64
	until uint64
}

type expiry struct {
	index    uint64
	keepFrom int64
}

// world drives a State as a leader would, with the steps of several jobs interleaved, beside a plain model.
type world struct {
	t     *testing.T
	rng   *rand.Rand
	s     *State
	index uint64
	term  uint64
	now   int64
	files map[cluster.FileID]map[uint32]manifest.Points
	steps []func() // the unfinished halves of jobs

	points     map[series.Series]map[int64]stored
	erased     map[series.Series][]erased
	expires    map[series.Series][]expiry
	wide       bool
	oldRelease bool // it logs Expire, and no Delete
	pins       []uint64
	arena      Arena
	layouts    map[uint64]uint64 // an index, and the layout of some read of it

	twin      *State // a replica that never restarts
	thawing   thawing
	manifests map[cluster.FileID][]byte
	busy      bool // jobs go on during each fetch of a manifest
	fetches   int
}

func (w *world) apply(e Entry, rest []byte) *Result {
	w.index++
	if w.twin != nil {
		w.thawing.check(w.t, w.twin)
		w.twin.Apply(w.index, w.term, Encode(e, rest))
	}
	if w.index%2 == 0 && !w.oldRelease { // the twin makes its own tables
		e = tabulated(w.s, e)
	}
	return w.s.Apply(w.index, w.term, Encode(e, rest)).(*Result)
}

func (w *world) keepFrom(s series.Series, index uint64) int64 {
	from := int64(math.MinInt64)
	for _, e := range w.expires[s] {
		if e.index <= index {
			from = e.keepFrom
		}
	}
	return from
}

// strays returns how many unrelated columns a part has. Calm spells let the series keep sharing their times.
func (w *world) strays() int {
	if w.index/100%2 == 0 {
		return 0
	}
	return 1 + w.rng.IntN(3)
}

func (w *world) newPart() batch.Part {
	var b batch.Builder
	for range w.strays() {
		s := w.series()[w.rng.IntN(len(w.series()))]
		at := w.rng.Int64N(testSpan) - testSpan/4
		var r manifest.Points
		for range 1 + w.rng.IntN(8) {
			at += w.rng.Int64N(9) - 2
			r.T, r.V = append(r.T, at), append(r.V, []float64{0, math.Copysign(0, -1), 1}[w.rng.IntN(3)])
		}
		b.AddColumn(s.Device, s.Name, r.T, r.V, 1)
	}
	// Live rows, in which series share their times, with a field left out now and then. Some rows come late.
	for range 1 + w.rng.IntN(3) {
		w.now += 2
		at := w.now - w.rng.Int64N(2)*w.rng.Int64N(12)
		for _, s := range w.series() {
			if b.Points() == 0 || w.rng.IntN(12) > 0 {
				b.AddColumn(s.Device, s.Name, []int64{at}, []float64{w.rng.Float64()}, 1)
			}
		}
	}
	if w.index%2 == 0 {
		b.ListFields()
	}
	return b.Split(1)[0]
}

// asSpans returns a set of the kind that irregular times get, with a span for each.
func asSpans(times []int64) *manifest.TimeSet {
	set := &manifest.TimeSet{Base: times[0], Shift: uint8(max(bits.Len64(uint64(times[len(times)-1]-times[0]))-32, 0))}
	for _, t := range times {
		cell := uint32(uint64(t-set.Base) >> set.Shift)
		set.Edges = append(set.Edges, cell, cell)
	}
	return set
}

// check does the leader's look-up in files.
func (w *world) check(part batch.Part) *Write {
	known := cache.New[cluster.FileID, *ProbedFile](1 << 30)
	for _, f := range w.s.Files() {
		var times []int64
		for _, run := range w.files[f.Ref.ID] {
			times = append(times, run.T...)
		}
		slices.Sort(times)
		times = slices.Compact(times)
		probed := new(ProbedFile)
		probed.Times.Store(manifest.NewTimeSet(times[:len(times)*int(w.index%2)])) // unknown half of the time
		if w.index%4 == 1 && len(times) > 0 {
			probed.Times.Store(asSpans(times))
		}
		known.Put(f.Ref.ID, probed, 0)
	}
	w.busy = true
	l, err := w.s.Lookups(part.Data, known)
	w.busy = false
	if err != nil {
		w.t.Fatal(err)
	}
	var hits []manifest.Hit
	for p, probe := range l.Probes {
		run := w.files[l.Files[probe.File].ID][probe.Series]
		for i, t := range probe.Times {
			if at, ok := slices.BinarySearch(run.T, t); ok {
				hits = append(hits, manifest.Hit{Probe: p, Time: i, Value: run.V[at]})
			}
		}
	}
	return l.Write(WriteID{Low: w.rng.Uint64()}, hits)
}

// settle applies a write to the model, and compares the outcomes. Expiry is judged as of index judged.
func (w *world) settle(part batch.Part, result *Result, judged uint64) {
	if result.Stale {
		return
	}
	want := Receipt{ID: result.Receipt.ID, Index: w.index}
	var r batch.Reader
	for r.Reset(part.Data); r.Next(); {
		s := series.Series{Name: string(r.Name), Device: string(r.Device)}
		for i, t := range r.T {
			old, exists := w.points[s][t]
			switch ordinal := r.Ordinal + uint32(i); {
			case t < w.keepFrom(s, judged):
				want.TooOld = append(want.TooOld, ordinal)
			case !exists:
				w.points[s][t] = stored{r.V[i], w.index}
			case math.Float64bits(old.v) == math.Float64bits(r.V[i]):
				want.Replays++
				want.Replayed.Add(ordinal)
			default:
				want.Conflicts = append(want.Conflicts, ordinal)
			}
		}
	}
	if result.Receipt.Replayed == nil { // a bulk job's receipt has come through the log
		want.Replayed = nil
	}
	if got, want := fmt.Sprint(*result.Receipt), fmt.Sprint(want); got != want {
		w.t.Fatalf("receipt %s, want %s", got, want)
	}
	result.Receipt.Replayed = nil // as in the receipt of a repeat
	if got := w.s.Replayed(result.Receipt); !slices.Equal(got, want.Replayed) {
		w.t.Fatalf("the state remembers the replays %v, want %v", got, want.Replayed)
	}
}

// someLength is that of a span. A release may put a series' points in any.
func someLength(n uint64) int64 { return []int64{1, 1, 1, 4, 1, 4, 16}[n%7] }

func (w *world) build(job uint64, columns []Column) []manifest.Built {
	var built []manifest.Built
	for _, col := range columns {
		for i, t := range col.T {
			span := cluster.SpanAround(cluster.WindowOf(t, testWindow), someLength(job+uint64(col.Series/4)))
			k := slices.IndexFunc(built, func(b manifest.Built) bool { return b.Ref.SpanAt(b.Window) == span })
			if k < 0 {
				id := cluster.FileID{Job: job, Seq: uint32(len(built))}
				w.files[id] = map[uint32]manifest.Points{}
				ref := cluster.FileRef{ID: id, Holders: []cluster.NodeID{1}, Span: span.Stored()}
				k, built = len(built), append(built, manifest.Built{Ref: ref, Window: span.Pivot()})
			}
			b := &built[k]
			run := w.files[b.Ref.ID][col.Series]
			if len(run.T) == 0 {
				b.Runs = append(b.Runs, manifest.RunInfo{Series: col.Series, First: t})
			}
			b.Runs[len(b.Runs)-1].Count++
			b.Runs[len(b.Runs)-1].Last = t
			w.files[b.Ref.ID][col.Series] = manifest.Points{T: append(run.T, t), V: append(run.V, col.V[i])}
		}
	}
	for i := range built {
		built[i].Runs = manifest.JoinRuns(built[i].Runs)
	}
	return built
}

func (w *world) later(f func()) { w.steps = append(w.steps, f) }

func (w *world) write() {
	part := w.newPart()
	entry, logged := w.check(part), part.Data
	if !w.oldRelease {
		w.s.CodeRows(w.now + w.rng.Int64N(40) - 20)
	}
	if l, _ := w.s.Lookups(logged, nil); (w.rng.IntN(2) == 0 || l.rows) && l.short != nil {
		logged, entry.Rows, entry.Coded = l.short, l.rows, l.rows && l.coded
	}
	w.later(func() {
		result := w.apply(entry, logged)
		w.settle(part, result, w.index)
		if !result.Stale && w.rng.IntN(4) == 0 {
			if again := w.apply(entry, part.Data); !reflect.DeepEqual(again.Receipt, result.Receipt) {
				w.t.Fatalf("a repeated entry got %v, want its first receipt %v", again.Receipt, result.Receipt)
			}
		}
	})
}

func (w *world) bulk() {
	part := w.newPart()
	entry := w.check(part)
	var (
		begin Begin
		r     batch.Reader
	)
	for r.Reset(part.Data); r.Next(); {
		begin.Define = append(begin.Define, series.Series{Name: string(r.Name), Device: string(r.Device)})
	}
	ids, job := w.apply(&begin, nil).Series, w.index
	w.later(func() {
		columns, commit := w.s.Sift(entry, part.Data, ids)
		if commit == nil {
			return
		}
		judged := w.index
		commit.Job, commit.Files = job, w.build(job, columns)
		w.later(func() { w.settle(part, w.apply(commit, nil), judged) })
	})
}

func (w *world) seal() {
	var only []string
	if w.index%3 == 0 && !w.oldRelease {
		only = []string{w.series()[int(w.index/3)%len(w.series())].Device}
	}
	w.apply(&Begin{Seal: w.index%4 > 0, Only: only}, nil)
	job := w.index
	w.later(func() {
		w.s.PlanSeal()
		var columns []Column
		_ = w.s.EachUnsealed(job, only, func(c Column) error {
			columns = append(columns, Column{Series: c.Series, T: slices.Clone(c.T), V: slices.Clone(c.V)})
			return nil
		})
		files := w.build(job, columns)
		w.later(func() {
			w.apply(&Seal{Job: job, Files: files, Only: only}, nil)
			w.checkHeadCounters()
		})
	})
}

func (w *world) checkHeadCounters() {
	points, bytes, all := 0, w.s.strings.inHeads.bytes(), head.WrittenBy(math.MaxUint64)
	for _, r := range w.s.index.series {
		points, bytes = points+len(all.Of(&r.head).T), bytes+int64(len(r.head.Own()))
		if ro := r.endsRoster(); ro != nil {
			bytes += int64(ro.rows.Bytes())
		}
	}
	if int64(points) != w.s.HeadPoints || bytes != w.s.HeadBytes {
		w.t.Fatalf("the heads have %d points in %d bytes, and count %d in %d", points, bytes, w.s.HeadPoints, w.s.HeadBytes)
	}
}

// compact merges any of a span's files, as a release may choose them as it likes.
func (w *world) compact() {
	span := cluster.SpanAround(w.rng.Int64N(2*testSpan/testWindow)-1, someLength(w.index))
	files := slices.DeleteFunc(w.liveFiles(span), func(*LiveFile) bool { return w.rng.IntN(4) == 0 })
	if len(files) > 0 {
		w.merge(files)
	}
}

func (w *world) merge(files []*LiveFile) {
	merge, err := w.s.MergeOf(files)
	if err != nil {
		w.t.Fatal(err)
	}
	w.apply(&Begin{}, nil)
	entry := &Compact{Job: w.index}
	for _, input := range merge.Inputs {
		entry.Inputs = append(entry.Inputs, input.ID)
	}
	w.later(func() {
		if w.s.Trim(merge) != nil {
			return
		}
		var columns []Column
		for _, s := range merge.Series {
			var all []head.Point
			for _, i := range s.Files {
				all = head.MergeInto(all, around(w.files[merge.Inputs[i].ID][s.Series], s.Hidden.In(merge.Inputs[i].ID)))
			}
			t, v := head.AppendColumns(nil, nil, head.Within(all, s.KeepFrom, math.MaxInt64))
			columns = append(columns, Column{Series: s.Series, T: t, V: v})
		}
		entry.Files = w.build(entry.Job, columns)
		w.later(func() { w.apply(entry, nil) })
	})
}

func around(run manifest.Points, holes manifest.Holes) []head.Point {
	return slices.DeleteFunc(head.AppendPoints(nil, run.T, run.V, nil), func(p head.Point) bool {
		rank, _ := slices.BinarySearch(run.T, p.T)
		return slices.ContainsFunc(holes, func(h manifest.Hole) bool { return h.First <= p.T && p.T <= h.Last && !h.Leaves(rank) })
	})
}

// tidy raises the floor, and deletes what the state then calls dead.
func (w *world) tidy() {
	entry, floor := &Tidy{Floor: w.index - min(w.index, w.rng.Uint64N(30))}, w.s.Stats().Floor
	if len(w.pins) > 0 && w.rng.IntN(15) == 0 {
		i := w.rng.IntN(len(w.pins))
		entry.Unpin = []uint64{w.pins[i]}
		w.pins = slices.Delete(w.pins, i, i+1)
	}
	if entry.Floor > floor && len(w.pins) < 3 && w.rng.IntN(4) == 0 {
		entry.Pin = []uint64{floor + w.rng.Uint64N(entry.Floor-floor)}
		w.pins = append(w.pins, entry.Pin...)
	}
	w.apply(entry, nil)
	_, _, dead := w.s.Inventory(1, manifest.Listing{Sound: slices.SortedFunc(maps.Keys(w.files), cluster.CompareFileIDs)})
	for _, id := range dead {
		delete(w.manifests, id)
		// A running job may still read or name a dead file, and then fails; keep the bytes for it, but not for reads.
		w.files[id][math.MaxUint32] = manifest.Points{}
	}
}

func (w *world) run(id cluster.FileID, series uint32) manifest.Points {
	if _, dead := w.files[id][math.MaxUint32]; dead {
		w.t.Fatalf("a read needs file %v, which was declared dead", id)
	}
	return w.files[id][series]
}

func (w *world) read() {
	floor := w.s.Stats().Floor
	index := floor + w.rng.Uint64N(w.index-floor+1)
	if len(w.pins) > 0 && w.rng.IntN(3) == 0 {
		index = w.pins[w.rng.IntN(len(w.pins))]
	}
	first := w.rng.Int64N(testSpan) - testSpan/2
	sel := &Selection{Exact: w.series(), First: first, Last: first + w.rng.Int64N(3*testSpan)>>w.rng.IntN(2)>>(6*w.rng.IntN(2)), Layout: w.layouts[index]}
	if index%2 == 0 {
		sel.Arena = &w.arena
	}
	w.busy = true
	reading, unsealing, err := w.s.Read(index, sel)
	w.busy = false
	if err != nil {
		w.t.Fatal(err)
	}
	w.layouts[index], sel.Layout = reading.Layout, reading.Layout
	var runs []manifest.Points
	for part := range unsealing.Parts(1 + int(index%8)) {
		runs = runs[:0]
		for _, p := range part.Probes {
			runs = append(runs, w.run(part.Files[p.File].ID, p.Series))
		}
		part.Finish(reading, runs, sel.Last)
	}
	w.checkKept(index, *sel)
	w.checkShapes(index, first, sel.Last)
	sealed := w.count(reading.Views, sel.Last)
	w.busy = true
	names, _, err := w.s.Read(index, &Selection{Exact: w.series(), First: first, Last: sel.Last, NamesOnly: true})
	w.busy = false
	if err != nil {
		w.t.Fatal(err)
	}
	for _, s := range w.series() {
		var got []head.Point
		want, count := w.visible(s, index, first, sel.Last), 0
		for i, view := range reading.Views {
			if view.Series != s {
				continue
			}
			got, count = head.AppendPoints(nil, view.T, view.V, nil), len(view.T)+int(sealed[i])
			for _, r := range view.Runs {
				got = head.MergeInto(got, around(w.run(r.File.ID, view.ID), view.Hidden.In(r.File.ID)))
			}
			got = head.Within(got, view.First, sel.Last)
			w.checkSince(index, *sel, &view, want)
		}
		if !slices.EqualFunc(got, want, func(a, b head.Point) bool { return a.T == b.T && sameBits(a.V, b.V) }) || count != len(want) {
			w.t.Fatalf("%v at index %d of %d, counted as %d:\n got %v\nwant %v", s, index, w.index, count, got, want)
		}
		w.checkLatest(index, *sel, s, want)
		at := slices.IndexFunc(names.Views, func(v View) bool { return v.Series == s })
		if at < 0 && len(want) > 0 || at >= 0 && !names.Views[at].MayBeEmpty && len(want) == 0 {
			w.t.Fatalf("%v has %d points at index %d, but the listing is %+v", s, len(want), index, names.Views)
		}
	}
	if _, _, err := w.s.Read(floor-1, sel); floor > 0 && !slices.Contains(w.pins, floor-1) && !cluster.Is(err, cluster.SnapshotExpired) {
		w.t.Fatalf("a read below the floor gave %v", err)
	}
}

func (w *world) restart() {
	data := w.s.Snapshot()
	if w.twin != nil && w.s.hash() != w.twin.hash() {
		w.t.Fatal("a replica that has restarted differs from one that has not")
	}
	w.s = New(0)
	w.s.Fetch = w.fetch
	if err := w.s.Restore(w.index, data); err != nil {
		w.t.Fatal(err)
	}
	if again := w.s.Snapshot(); !slices.Equal(again, data) {
		w.t.Fatal("a restored state encodes differently")
	}
}

func (w *world) step() {
	if len(w.steps) > 0 {
		i := w.rng.IntN(len(w.steps))
		f := w.steps[i]
		w.steps = slices.Delete(w.steps, i, i+1)
		f()
	}
}

func TestEveryReadableIndexAgreesWithAPlainModel(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := &world{
				t: t, rng: rand.New(rand.NewPCG(seed, 0)), s: New(0), term: 1, now: testSpan * 3 / 4,
				files:  map[cluster.FileID]map[uint32]manifest.Points{},
				points: map[series.Series]map[int64]stored{}, layouts: map[uint64]uint64{},
				erased: map[series.Series][]erased{}, expires: map[series.Series][]expiry{}, oldRelease: seed%4 == 0,
				wide: seed >= 300, twin: New(0), manifests: map[cluster.FileID][]byte{},
			}
			w.s.Fetch = w.fetch
			var begin Begin
			for _, s := range w.series() {
				w.points[s] = map[int64]stored{}
				if s.Name == "wind" || w.oldRelease && s.Name != "power" { // the model of Expire assumes that these exist from the start
					begin.Define = append(begin.Define, s)
				}
			}
			w.apply(&begin, nil)
			actions := []func(){w.write, w.write, w.write, w.bulk, w.seal, w.compact, w.tidy, w.read, w.read, w.read}
			for range 8 {
				actions = append(actions, w.step)
			}
			shelves := seed >= 100
			if shelves {
				actions = append(actions, w.shelve, w.review, w.step, w.step)
			}
			rare := []func(){w.restart, w.expire, func() { w.term++ }}
			hadRows := false
			for step := range 1000 {
				if d := w.s.index.devices[testSeries[0].Device]; d != nil && d.roster != nil && d.roster.rows.Bytes() > 0 {
					hadRows = true
				}
				w.oldRelease = w.oldRelease && step < 500
				if seed%2 == 0 && !w.oldRelease && w.rng.IntN(12) == 0 {
					w.delete()
				}
				if w.rng.IntN(40) == 0 {
					rare[w.rng.IntN(len(rare))]()
				}
				actions[w.rng.IntN(len(actions))]()
			}
			if stats := w.s.Stats(); !shelves && stats.LastSeal == 0 || stats.Floor == 0 || shelves && w.fetches == 0 {
				t.Fatalf("the run never sealed, tidied or read a manifest: %+v", stats)
			}
			if hadRows != w.wide {
				t.Errorf("the device had rows: %v", hadRows)
			}
			w.purge()
			w.apply(&Tidy{Floor: w.index, Unpin: w.pins}, nil)
			if len(w.s.entombed) > 0 {
				t.Errorf("%d series still have tombstones", len(w.s.entombed))
			}
			windows := map[int64]struct{}{}
			for _, f := range w.s.FilesOf(cluster.SliceFile) {
				windows[f.Window] = struct{}{}
			}
			if all, fresh := w.s.WindowsWith(windows); all != len(windows) || fresh != 0 {
				t.Errorf("%d windows are counted as %d, and %d of them as new", len(windows), all, fresh)
			}
			before := w.s.IndexBytes()
			_, pinned := w.s.Pins()
			if passing := w.s.PassingBytes() + pinned; passing != 0 {
				t.Errorf("%d bytes are counted for old snapshots, which are all gone", passing)
			}
			w.restart()
			if w.s.IndexBytes() != before {
				t.Errorf("the index was counted as %d bytes, and as %d once restored", before, w.s.IndexBytes())
			}
		})
	}
}
