package state

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/cluster"
)

// run is the points of a series in one file.
type run struct {
	First, Last int64
	Count       uint32
	file        *file
}

// A group has a run for each series and window, and up to 17 in the newest. So they are not objects: each file has a
// runTable, and each device lists the files that have any of its series. Old files have neither in memory: see shelve.go.

func newRunTable(runs []manifest.RunInfo) runTable {
	t := runTable{First: math.MaxInt64, LeastLast: math.MaxInt64, LeastCount: math.MaxUint32}
	unit := packed.Second
	for _, r := range runs {
		t.First, t.LeastLast, t.LeastCount = min(t.First, r.First), min(t.LeastLast, r.Last), min(t.LeastCount, r.Count)
		unit = unit.Fit(r.First).Fit(r.Last)
	}
	fields := func(r *manifest.RunInfo) [3]uint64 {
		return [3]uint64{
			uint64(unit.Count(r.First) - unit.Count(t.First)), uint64(unit.Count(r.Last) - unit.Count(t.LeastLast)), uint64(r.Count - t.LeastCount),
		}
	}
	rows := uint32(0)
	for i, r := range runs {
		for k, x := range fields(&r) {
			t.Widths[k] = max(t.Widths[k], uint8(packed.WidthFor(x)))
		}
		if i == 0 || r.Series != runs[i-1].Series+runs[i-1].More+1 {
			t.Series, t.Ends = append(t.Series, r.Series), append(t.Ends, 0)
		}
		rows += r.More + 1
		t.Ends[len(t.Ends)-1] = rows
	}
	t.Unit, t.Rows = uint8(unit), make([]byte, 0, int(rows)*t.rowBytes()+8)
	for i := 0; i < len(runs) && t.rowBytes() > 0; i++ {
		row := fields(&runs[i])
		for range runs[i].More + 1 {
			for k, x := range row {
				t.Rows = packed.Width(t.Widths[k]).Append(t.Rows, x)
			}
		}
	}
	return t
}

func (t *runTable) rowBytes() int { return bytesOfRow(t.Widths) }

func bytesOfRow(widths [3]uint8) int { return int(widths[0]) + int(widths[1]) + int(widths[2]) }

func (t *runTable) bytes() int64 { return int64(len(t.Rows) + stretchBytes*len(t.Series)) }

// stretch returns the first series of a stretch, and its rows.
func (t *runTable) stretch(i int) (series, from, to uint32) {
	if i > 0 {
		from = t.Ends[i-1]
	}
	return t.Series[i], from, t.Ends[i]
}

// sound checks a table that was read from a file.
func (t *runTable) sound() bool {
	if len(t.Series) == 0 || len(t.Series) != len(t.Ends) || slices.Max(t.Widths[:]) > 8 {
		return false
	}
	rows := 0
	for i := range t.Series {
		series, from, to := t.stretch(i)
		if to <= from || uint64(series)+uint64(to-from) > math.MaxUint32 {
			return false
		}
		rows = int(to)
	}
	if t.nested() {
		return t.soundNested()
	}
	return len(t.Rows) == rows*t.rowBytes()
}

// hasSeriesOf reports whether all the series of a sound table exist.
func (x *index) hasSeriesOf(t *runTable) bool {
	for i := range t.Series {
		if series, from, to := t.stretch(i); !x.hasAll(&manifest.RunInfo{Series: series, More: to - from - 1}) {
			return false
		}
	}
	return true
}

// outline is what is known of a slice without its runs.
type outline struct {
	first, last             int64 // the times of its earliest point and its latest
	leastLast               int64 // no run ends earlier
	points                  int64
	longest, series         uint32 // the points of its longest run, and how many runs it has
	firstSeries, lastSeries uint32
}

func (t *runTable) outline() outline {
	o := outline{first: t.First, last: math.MinInt64, leastLast: t.LeastLast, firstSeries: math.MaxUint32}
	for id, run := range (table{runTable: t}).eachRun {
		o.last, o.points, o.series, o.longest = max(o.last, run.Last), o.points+int64(run.Count), o.series+1, max(o.longest, run.Count)
		o.firstSeries, o.lastSeries = min(o.firstSeries, id), id
	}
	return o
}

// table is a slice with its runs. Its methods need no lock, as runs never change.
type table struct {
	*runTable
	file *file
}

// table needs the lock, and a slice that is not shelved.
func (f *file) table() table { return table{f.runs, f} }

// runAt returns the run of a stretch's nth series. The stretch's first row is from.
func (t table) runAt(stretch int, from, n uint32) run {
	r := run{First: t.First, Last: t.LeastLast, Count: t.LeastCount, file: t.file}
	if t.nested() {
		t.addNested(&r, stretch, n)
	} else {
		r.addRow(packed.Unit(t.Unit), t.Widths, t.Rows, int(from+n))
	}
	return r
}

func (r *run) addRow(unit packed.Unit, widths [3]uint8, rows []byte, row int) {
	first, last, count := packed.Width(widths[0]), packed.Width(widths[1]), packed.Width(widths[2])
	at, nanos := row*bytesOfRow(widths), unit.Nanos()
	r.First += nanos * int64(first.At(rows, at))
	r.Last += nanos * int64(last.At(rows, at+int(first)))
	r.Count += uint32(count.At(rows, at+int(first)+int(last)))
}

// runOf returns a series' run, if the file has one.
func (t table) runOf(id uint32) (run, bool) {
	i, starts := slices.BinarySearch(t.Series, id)
	if !starts {
		i--
	}
	if i >= 0 {
		if series, from, to := t.stretch(i); id-series < to-from {
			return t.runAt(i, from, id-series), true
		}
	}
	return run{}, false
}

// eachRun yields every series of the file, with its run.
func (t table) eachRun(yield func(uint32, run) bool) {
	for i := range t.Series {
		series, from, to := t.stretch(i)
		for n := range to - from {
			if !yield(series+n, t.runAt(i, from, n)) {
				return
			}
		}
	}
}

func (t table) runInfos() []manifest.RunInfo {
	infos := make([]manifest.RunInfo, 0, t.file.series)
	for id, run := range t.eachRun {
		infos = append(infos, manifest.RunInfo{Series: id, Count: run.Count, First: run.First, Last: run.Last})
	}
	return manifest.JoinRuns(infos)
}

// devicesOf yields the devices that have series in a file, some of them more than once.
func (x *index) devicesOf(f *file) iter.Seq[*device] {
	return func(yield func(*device) bool) {
		var last *device
		for i := range f.runs.Series {
			series, from, to := f.runs.stretch(i)
			for left := x.from(series)[:to-from]; len(left) > 0; left = left[inTurn(left):] {
				if d := left[0].device; d != last && !yield(d) {
					return
				}
				last = left[0].device
			}
		}
	}
}

// inTurn counts some of the first records that are of one device, and reads only one. Their IDs are consecutive.
func inTurn(records []*record) (n int) {
	ro := records[0].device.roster
	if ro == nil {
		return 1
	}
	ids := ro.ids[ro.placeOf(records[0].id):]
	for n < min(len(ids), len(records)) && ids[n] == ids[0]+uint32(n) {
		n++
	}
	return n
}

func compareFiles(a, b *file) int {
	if a.first != b.first {
		return cmp.Compare(a.first, b.first)
	}
	return cluster.CompareFileIDs(a.ref.ID, b.ref.ID)
}

// list adds a file to the device's, and reports whether it is new there.
func (d *device) list(f *file) bool {
	at, listed := slices.BinarySearchFunc(d.files, f, compareFiles)
	if !listed {
		d.files, d.sealedLast = slices.Insert(d.files, at, f), max(d.sealedLast, f.last)
	}
	return !listed
}

func (d *device) unlist(f *file) {
	if at, listed := slices.BinarySearchFunc(d.files, f, compareFiles); listed {
		d.files = slices.Delete(d.files, at, at+1)
	}
	if cap(d.files) > 4*len(d.files)+16 { // as after a load of history
		d.files = append([]*file(nil), d.files...)
	}
}

// hasRun reports whether is accepts any of the series' runs that reach into [first, last]. It leaves out shelved ones.
func (r *record) hasRun(first, last int64, is func(run) bool) bool {
	if first > r.device.sealedLast {
		return false
	}
	for _, f := range r.device.files {
		if f.first > last {
			break
		}
		if f.last < first {
			continue
		}
		if run, ok := f.table().runOf(r.id); ok && run.First <= last && run.Last >= first && is(run) {
			return true
		}
	}
	return false
}

// appendRuns appends the series' runs that reach into [first, last], sorted by First.
func (r *record) appendRuns(runs []run, first, last int64) []run {
	from := len(runs)
	r.hasRun(first, last, func(run run) bool {
		runs = append(runs, run)
		return false
	})
	sortRuns(runs[from:])
	return runs
}

func sortRuns(runs []run) {
	slices.SortFunc(runs, func(a, b run) int {
		if a.First != b.First {
			return cmp.Compare(a.First, b.First)
		}
		return cluster.CompareFileIDs(a.file.ref.ID, b.file.ref.ID)
	})
}

// FirstWindow returns the window of the first of some ascending times, and how many of them lie in it.
func FirstWindow(t []int64, sliceNanos int64) (window int64, n int) {
	window = cluster.WindowOf(t[0], sliceNanos)
	return window, sort.Search(len(t), func(i int) bool { return cluster.WindowOf(t[i], sliceNanos) > window })
}
