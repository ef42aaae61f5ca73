package state

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// Selection picks series of one group, and a span of time.
type Selection struct {
	Selectors   []selector.Selector // bring the series that may have points in the span
	Exact       []series.Series     // those that exist come as if a selector matched them
	IDs         []uint32            // series that an earlier Read returned
	First, Last int64               // inclusive
	MaxSeries   int                 // more matches fail with cluster.OverBudget; zero is no limit
	MaxRuns     int                 // more runs, or their memory in unsealed points, fail with ErrTooManyRuns; zero is no limit
	NamesOnly   bool                // leave Runs, T and V empty
	Layout      uint64              // from an earlier Read of this index, on any replica, to get the same Runs, T and V
	Since       uint64              // if not zero, an earlier index, for View.UnchangedBefore
	Generation  uint64              // of the snapshot: see cluster.Placement
	Drawn       bool                // the lines will come from levels, and so cost little
	OnlyLast    bool                // lets each View begin as late as still includes its last point
	Arena       *Arena              // if not nil, the views lie in it, and last only until the next Read that is given it
	Trial       *Trial              // may be nil
	Pause       Pause
	Fetch       Fetch // if not nil, it stands in for the state's
	// KeepSealed lets points that were sealed after the index come as Runs. A later Read must be given Reading.KeptSealed
	// along with Layout.
	KeepSealed bool
	Masks      bool // lets the holes of those have masks
	perEdge    int  // lets tests keep short runs
	// Spare, if not nil, is charged for what the read would fetch: see Selection.Charge.
	Spare *atomic.Int64
	// Visit, with NamesOnly, is given the views a few at a time, and the Reading has none. They last until it returns.
	Visit func([]View)
	// OnePerShape lets Selectors leave out a series if another of its shape comes, and surely has a point. It must not go with
	// series.NumbersElseText, Enders, Spared or a Trial.
	OnePerShape bool
	// Kinds, if not nil, narrows Selectors and Exact, which otherwise bring a field's numbers, text and stale markers.
	Kinds *series.Kinds
	// Enders has each series that Selectors or Exact stand for bring its series.Series.Enders too, even if it has no point in the span.
	Enders bool
	// HavePoints, which series.NumbersElseText needs, says which of some series have any at the index. It is never called under the lock.
	HavePoints func([]series.Series) (map[series.Series]bool, error)
	// Strings, if not nil, asks for Reading.Strings in place of views.
	Strings *manifest.Wanted
	// Spared also brings the series whose spared values may lie in the span, and asks for View.Expired. With a Clock that
	// is not zero, the points that will have expired by that time count for those values too.
	Spared bool
	Clock  int64
	// Expired reads from the earliest expired point that may be a series' spared value.
	Expired bool
	// Twins gives some long strings other codes than those that are stored. A series that has one comes with no Runs.
	Twins map[string]float64
}

// ErrTooManyRuns says that a Read has passed Selection.MaxRuns.
var ErrTooManyRuns = errors.New("the series have too many runs for one read")

// Run is a series' points in one file.
type Run struct {
	File        *cluster.FileRef // shared: do not change it
	First, Last int64            // the times of its first and last point, which may lie outside the span
	Count       int64
}

// View is one series at one log index.
//
// Its points are those of Runs, less Hidden, and of T and V that lie in [First, Selection.Last]. They share no time, but may
// interleave. Every Read of an index gives the same points, but a seal moves them from T to Runs
// unless Selection.Layout is set.
type View struct {
	ID     uint32
	Series series.Series
	Type   series.Type
	First  int64   // Selection.First, or later if retention has cut the series
	Runs   []Run   // sorted by First
	T      []int64 // shared, like V: do not change them
	V      []float64
	Hidden manifest.Holes // what has been erased from Runs
	// Renumbered says that Selection.Twins has put all its points in T and V. A read of another span may leave them in Runs.
	Renumbered bool
	// MayBeEmpty is set only with Selection.NamesOnly, if it takes a file to tell whether the series has points in the span.
	MayBeEmpty bool
	// Before this time the series has the points that it had at Selection.Since, less perhaps some of the first.
	UnchangedBefore int64
	// With Selection.Since, this stands for T and V where they would all come after Runs, to save decoding them.
	Outline head.Outline
	// Expired is nil if the series surely has no spared value in the span. See Selection.Spared.
	Expired *Expired
	// Ends, with Selection.Spared, are the times at which lost points end the series' values, also outside the span. They are shared.
	Ends []int64
}

// Reading is the result of a Read.
type Reading struct {
	Views []View // sorted by ID
	// Layout says how the points were divided between Runs and T. It is one more than the index up to
	// which a seal's files may be in Runs.
	Layout uint64
	// KeptSealed says that Selection.KeepSealed had an effect.
	KeptSealed bool
	// Strings are long ones that the series have in the span. Those of files are left to the Unsealing's probes.
	Strings []string
}

// Read returns series as of an index. It fails unless the replica has applied that index, and sel.Layout-1.
// The Reading is whole once the Unsealing's runs have been given to Finish, and Hide has been called.
func (s *State) Read(index uint64, sel *Selection) (*Reading, *Unsealing, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.readable(index, index+1) {
		return nil, nil, cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")
	}
	rd := s.newReading(index, sel)
	if sel.Layout != 0 {
		rd.lastSeal = sel.Layout - 1
	}
	// No cut need cover a seal after the index, so a restart of the group may have lost it, or brought another.
	if rd.lastSeal > index && cluster.Leapt(rd.lastSeal, s.Applied) {
		if sel.Layout != 0 {
			return nil, nil, cluster.Errorf(cluster.Unavailable, "group %d was restarted during the read", s.group)
		}
		rd.lastSeal = s.Applied // which no replica of the former history reaches
	}
	if s.Applied < max(index, rd.lastSeal) {
		return nil, nil, cluster.Errorf(cluster.Unavailable, "this replica of group %d is behind", s.group)
	}
	records, err := rd.choose()
	if err != nil {
		return nil, nil, err
	}
	if sel.NamesOnly && sel.Visit != nil {
		return &Reading{Layout: rd.lastSeal + 1}, &rd.unsealing, rd.visit(records)
	}
	if !sel.NamesOnly && !rd.recall(records, rd.needs) {
		return nil, nil, rd.err
	}
	if sel.Strings != nil {
		return &Reading{Strings: rd.findStrings(records)}, &rd.unsealing, rd.err
	}
	views := new([]View)
	if sel.Arena != nil {
		views = &sel.Arena.views
	}
	if *views = rd.views(*views, records); rd.err != nil {
		return nil, nil, rd.err
	}
	return &Reading{Views: *views, Layout: rd.lastSeal + 1, KeptSealed: rd.keptSealed}, &rd.unsealing, nil
}

func (s *State) newReading(index uint64, sel *Selection) *reading {
	return &reading{s: s, index: index, sel: sel, lastSeal: s.LastSeal, cutoffs: s.cutoffsAt(index)}
}

// visit lets go of the lock for each call of Selection.Visit.
func (rd *reading) visit(records []*record) error {
	var views []View
	for some := range slices.Chunk(records, seriesPerPause) {
		views = rd.views(views, some)
		if !rd.unlocked(func() error { rd.sel.Visit(views); return nil }) {
			break
		}
	}
	return rd.err
}

// views reuses the memory of old. Unless they are only names, it must follow recall.
func (rd *reading) views(old []View, records []*record) []View {
	views := slices.Grow(old[:0], len(records))[:len(records)]
	for i, r := range records {
		views[i] = View{ID: r.id, Series: r.series(), Type: rd.s.typeAt(r, rd.index), First: rd.first(r), MayBeEmpty: rd.sel.NamesOnly && !rd.surelyHasPoints(r)}
		if rd.sel.Spared {
			views[i].Expired, views[i].Ends = rd.expiredOf(r), rd.s.sparings.at(r.id, rd.index).Ends
			views[i].MayBeEmpty = views[i].MayBeEmpty && views[i].Expired == nil
		}
	}
	if !rd.sel.NamesOnly {
		rd.fill(views, records)
	}
	return views
}

// reading is one Read in progress.
type reading struct {
	s           *State
	index       uint64
	lastSeal    uint64
	sel         *Selection
	unsealing   Unsealing
	keptSealed  bool
	cutoffs     cutoffs
	outlined    outlined
	sealedLater sealedLater
	masked      *record          // the series that masks are about
	masks       map[*file][]bool // see visible
	recalled    seekers
	sure        map[*record]bool // series of which a manifest has shown a point in the span

	choosingSpared bool
	choosingLost   bool // see hasLogged

	tried int   // series and devices, by selectors
	err   error // why a pause ended the read
}

// pointsPerRun is how many unsealed points count as one towards Selection.MaxRuns.
const pointsPerRun = 8

// tooMany reports whether so many runs end the read.
func (rd *reading) tooMany(runs int) bool {
	if rd.sel.MaxRuns == 0 || runs <= rd.sel.MaxRuns {
		return false
	}
	rd.err = ErrTooManyRuns
	return true
}

func (rd *reading) first(r *record) int64 { return max(rd.sel.First, rd.earliest(r)) }

// inHead reports whether the file's points were still unsealed, at the index or in the layout.
func (rd *reading) inHead(f *file) bool {
	return f.Sealed > rd.index && (f.From > rd.index || f.Sealed > rd.lastSeal)
}

func (rd *reading) inManifest(f *file) bool {
	return f.From <= rd.index && (f.live() || rd.index < f.Until) && !rd.inHead(f)
}

// mayHavePoints errs only where the span lies inside a run, between two of its visible points.
func (rd *reading) mayHavePoints(r *record) bool {
	first, last := rd.first(r), rd.sel.Last
	if first > last {
		return false
	}
	return rd.hasUnsealed(r, first) || rd.hasRun(r, first, last, func(run run) bool {
		return r.shows(run, first, last, rd.index) &&
			(rd.inManifest(run.file) || rd.inHead(run.file) && slices.Contains(rd.visible(r, run), true))
	})
}

func (rd *reading) hasUnsealed(r *record, first int64) bool {
	return r.head.Holds(first, rd.sel.Last, 0, rd.index) || len(r.buried(first, rd.sel.Last, rd.index)) > 0
}

// surelyHasPoints looks for a point whose time the state knows: an unsealed one, or the end of a run.
func (rd *reading) surelyHasPoints(r *record) bool {
	first := rd.first(r)
	return first <= rd.sel.Last && (rd.sure[r] || rd.hasUnsealed(r, first) || r.hasRun(first, rd.sel.Last, func(run run) bool {
		return rd.inManifest(run.file) && rd.showsAnEnd(r, run)
	}))
}

func (rd *reading) showsAnEnd(r *record, run run) bool {
	shows := func(t int64) bool { return rd.first(r) <= t && t <= rd.sel.Last && r.shows(run, t, t, rd.index) }
	return shows(run.First) || shows(run.Last)
}

// visible says which points of a sealed run had arrived by the index. A seal may have thousands of windows, so it
// works that out for all of the series' runs in the seal at once.
func (rd *reading) visible(r *record, of run) []bool {
	if rd.masked != r {
		rd.masked, rd.masks = r, map[*file][]bool{}
	}
	if mask, known := rd.masks[of.file]; known {
		return mask
	}
	arrivals := rd.s.manifest.arrivalsOf(of.file)
	if arrivals == nil { // the index is pinned, and this seal took only later points
		return nil
	}
	runs := rd.runsOfSeal(r, of.file.Sealed)
	sortRuns(runs)
	rest := arrivals.visible(r, rd.index, rd.s.LastForget)
	for _, run := range runs {
		rd.masks[run.file], rest = rest[:run.Count], rest[run.Count:]
	}
	return rd.masks[of.file]
}

// runsOfSeal looks only into the slices of a seal that came after the index.
func (rd *reading) runsOfSeal(r *record, seal uint64) (runs []run) {
	if k := rd.seeker(r); k != nil {
		for _, run := range k.runs {
			if run.file.Sealed == seal {
				runs = append(runs, run)
			}
		}
	}
	if l := &rd.sealedLater; l.device != r.device || l.applied != rd.s.Applied {
		*l = sealedLater{r.device, rd.s.Applied, map[uint64][]*file{}}
		for _, f := range r.device.files {
			if f.Sealed > rd.index {
				l.bySeal[f.Sealed] = append(l.bySeal[f.Sealed], f)
			}
		}
	}
	for _, f := range rd.sealedLater.bySeal[seal] {
		if run, ok := f.table().runOf(r.id); ok {
			runs = append(runs, run)
		}
	}
	return runs
}

// sealedLater is the slices of a device whose seals came after a reading's index, as of an applied one.
type sealedLater struct {
	device  *device
	applied uint64
	bySeal  map[uint64][]*file
}

func (rd *reading) fill(views []View, records []*record) {
	arena := cmp.Or(rd.sel.Arena, new(Arena))
	arena.t, arena.v, arena.runs = arena.t[:0], arena.v[:0], arena.runs[:0]
	arena.unsealed.Reset()
	var (
		last     = rd.sel.Last
		unsealed = &arena.unsealed
		newest   head.Selection
		t        []int64 // its times, for good
		found    int     // runs
		copied   int     // unsealed points
	)
	for i, r := range records {
		view := &views[i]
		if view.First > last {
			continue
		}
		if rd.sel.OnlyLast {
			if k := rd.seeker(r); k != nil { // its earlier runs have not been recalled
				view.First = k.first
			}
			view.First = rd.latestKnown(r, view.First, &newest)
		}
		arena.own = rd.appendRuns(arena.own[:0], r, view.First, last)
		own := arena.own
		if found += len(own); rd.tooMany(found) {
			return
		}
		runs := spare(&arena.runs, len(own))
		for _, run := range own {
			whole := Run{run.file.ref, run.First, run.Last, int64(run.Count)}
			switch {
			case len(r.tombstones) > 0 && !r.shows(run, view.First, last, rd.index):
			case rd.inManifest(run.file):
				runs = append(runs, whole)
			case !rd.inHead(run.file):
			case rd.keep(i, r, run, whole):
				runs, rd.keptSealed = append(runs, whole), true
			default:
				rd.unsealing.add(i, r.id, run.file, rd.visible(r, run))
			}
		}
		view.Runs = slices.Clip(runs)
		if rd.sel.Since != 0 && rd.compare(view, r, own) {
			continue
		}
		unsealed.Aim(view.First, last, rd.index)
		if !unsealed.Of(&r.head).SameTimes && !slices.Equal(t, unsealed.T) {
			t = append(spare(&arena.t, len(unsealed.T)), unsealed.T...)
		}
		if copied += len(unsealed.T); rd.tooMany(found + copied/pointsPerRun) {
			return
		}
		if len(unsealed.T) > 0 {
			view.T, view.V = t, append(spare(&arena.v, len(unsealed.V)), unsealed.V...)
		}
		if len(r.tombstones) > 0 {
			rd.applyTombstones(view, r, own)
		}
	}
}

func (rd *reading) applyTombstones(view *View, r *record, runs []run) {
	outside := func(h manifest.Hole) bool { return h.Last < view.First || h.First > rd.sel.Last }
	for _, run := range runs {
		if rd.inManifest(run.file) && r.shows(run, view.First, rd.sel.Last, rd.index) {
			view.Hidden = r.appendHoles(view.Hidden, run, rd.index)
		}
	}
	view.Hidden = slices.DeleteFunc(view.Hidden, outside)
	if buried := r.buried(view.First, rd.sel.Last, rd.index); len(buried) > 0 {
		view.T, view.V = head.AppendColumns(nil, nil, head.MergeInto(head.AppendPoints(nil, view.T, view.V, nil), buried))
	}
}
