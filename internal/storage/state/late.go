package state

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// Lookups is what must be read from files before a part can be logged: its points that lie inside sealed runs.
type Lookups struct {
	Files  []cluster.FileRef
	Probes []manifest.Probe
	Costs  []FileCost // for each of Files

	// MayBeEmptied are the series that may need an Emptied before the part.
	MayBeEmptied []uint32
	typed        bool // the part has integers for a float series

	// These describe the whole part.
	Columns       int
	First, Last   int64
	maxSeriesCost int64
	short         []byte   // nil if the part is to be logged as it came
	rows          bool     // short has some
	coded         bool     // they may be
	named         bool     // it has series by their names
	strings       []string // which short leaves out

	index  uint64
	places map[*file]int
	points []lookedUp // for each probe

	known  *ProbedFiles
	times  map[*file]*manifest.TimeSet // what it has answered
	absent []*file                     // by the place of a file in a device's list: that file, if it lacks all times of the column at hand
	vacant vacancy
	cold   []lateColumn // those that may have times in shelved slices
}

// vacancy is a span of time in which a device's files have no point.
type vacancy struct {
	device      *device
	first, last int64
}

// FileCost says what it takes to read all of a file, and how many probes that might have saved.
type FileCost struct {
	Runs   func() []manifest.RunInfo
	Points int64
	Probes int
}

// ProbedFile is what a leader has learnt of a file that late points keep probing.
type ProbedFile struct {
	Probes   atomic.Int64
	Fetching atomic.Bool
	Times    atomic.Pointer[manifest.TimeSet] // nil until they are fetched
}

// ProbedFiles is a node's cache of those.
type ProbedFiles = cache.Cache[cluster.FileID, *ProbedFile]

type lookedUp struct {
	ordinal uint32
	values  []float64
	text    bool
}

// Lookups returns what must be read for a part. known may be nil.
// It fails with cluster.BadRequest if the part cannot be decoded.
func (s *State) Lookups(part []byte, known *ProbedFiles) (*Lookups, error) {
	return s.lookups(part, 0, known)
}

// Describe is Lookups with no probes, for a part that replaces what the files have.
func (s *State) Describe(part []byte) (*Lookups, error) {
	return s.lookups(part, noFiles, nil)
}

// noFiles is an index after which none has been added.
const noFiles = math.MaxUint64

func (s *State) lookups(part []byte, since uint64, known *ProbedFiles) (*Lookups, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	short := s.newShortener(len(part))
	l, err := s.lateLookups(part, since, known, short)
	if short.finish(l); err != nil {
		l.dropShort()
		return nil, cluster.Errorf(cluster.BadRequest, "group %d: %v", s.group, err)
	}
	if err := l.addShelved(s); err != nil {
		l.dropShort()
		return nil, cluster.Errorf(cluster.Unavailable, "%v", err) // a write has no snapshot that could expire
	}
	return l, nil
}

// lateLookups considers only the files with points that were sealed or imported after index since.
// It leaves out shelved ones. With a shortener, the same pass prepares for addShelved and Encode.
func (s *State) lateLookups(part []byte, since uint64, known *ProbedFiles, short *shortener) (*Lookups, error) {
	l := &Lookups{index: s.Applied, known: known, First: math.MaxInt64, Last: math.MinInt64}
	warmPart(part)
	reader, at := batch.Scan(part), cursor{}
	defer reader.Close()
	dearestDevice, leading := int64(0), short != nil
	for ; reader.Next(); l.Columns++ {
		col := &reader.Column
		if col.NewTimes {
			clear(l.absent)
			l.First, l.Last = min(l.First, col.T[0]), max(l.Last, col.T[len(col.T)-1])
		}
		if col.NewDevice {
			dearestDevice = max(dearestDevice, deviceCost(len(col.Device), bytes.Count(col.Device, []byte{0xff})/2))
		}
		shortening, late := leading && !short.failed, since != noFiles && col.T[0] <= s.SealedLast
		integers := leading && col.Type == series.Integer
		if !shortening && !late && !integers {
			if !leading {
				l.Columns += reader.SkipFields()
			}
			continue
		}
		r := at.find(&s.index, col)
		if integers && r != nil && at.kind(r) == series.Float {
			if l.typed = true; s.mayBeEmptied(r) {
				l.MayBeEmptied = append(l.MayBeEmptied, r.id)
			}
		}
		if shortening {
			short.add(reader, &at, r)
		}
		if shortening && r != nil && at.roster == nil {
			at.warm(&s.index, r, use{byName: true})
		}
		probed := late && r != nil && col.T[0] <= at.device.sealedLast && !l.isVacant(at.device, col.T, since)
		if probed {
			l.addColumn(r, reader, since)
		}
		cold := leading && late && r != nil && at.device.shelved.meets(col.T[0], col.T[len(col.T)-1])
		if cold {
			l.noteCold(r, reader)
		}
		if shortening && !short.failed && (col.NewDevice || !col.NewTimes) && !probed && !cold {
			l.Columns += short.addFields(&s.index, reader, &at)
		}
	}
	if leading {
		l.strings = reader.Strings()
	}
	l.maxSeriesCost = seriesBytes + runReserve + dearestDevice + nameCost(reader.LongestName())
	return l, reader.Err()
}

func (l *Lookups) dropShort() {
	buffers.Put(l.short)
	l.short, l.rows = nil, false
}

// Encode returns what to log for the part, and sets w.Rows and w.Coded. That has its series' IDs in place of their labels, if its columns
// are short and the group has most of its series. IDs are committed and never reused, so every replica reads them alike.
func (l *Lookups) Encode(w *Write, part []byte) []byte {
	defer l.dropShort()
	if w.Rows, w.Coded = l.rows, l.rows && l.coded; l.rows || l.short != nil && len(l.short) < len(part) {
		part, w.Strings = l.short, l.strings
	}
	return Encode(w, part)
}

// isVacant reports whether some times lie in the vacancy around the device's first in this part. A backfill's request
// usually does as a whole, however many files and series it meets.
func (l *Lookups) isVacant(d *device, t []int64, since uint64) bool {
	if l.vacant.device != d {
		l.vacant = l.vacancyAt(d, t[0], since)
	}
	return l.vacant.first <= t[0] && t[len(t)-1] <= l.vacant.last
}

func (l *Lookups) vacancyAt(d *device, t int64, since uint64) vacancy {
	v := vacancy{d, math.MinInt64, math.MaxInt64}
	for _, f := range d.files {
		switch {
		case f.first > t:
			v.last = min(v.last, f.first-1)
			return v
		case f.last < t:
			v.first = max(v.first, f.last+1)
		case f.live() && f.Added > since:
			first, last, ok := l.timesOf(f).Gap(t)
			if !ok {
				return vacancy{d, math.MaxInt64, math.MinInt64}
			}
			v.first, v.last = max(v.first, first), min(v.last, last)
		}
	}
	return v
}

// timesOf returns nil if they are unknown.
func (l *Lookups) timesOf(f *file) *manifest.TimeSet {
	times, asked := l.times[f]
	if asked || l.known == nil {
		return times
	}
	if probed, ok := l.known.Get(f.ref.ID); ok {
		times = probed.Times.Load()
	}
	if l.times == nil {
		l.times = map[*file]*manifest.TimeSet{}
	}
	l.times[f] = times
	return times
}

// lateColumn is a copy of a part's column.
type lateColumn struct {
	*record
	ordinal uint32
	t       []int64
	v       []float64
}

func (l *Lookups) addColumn(r *record, col *batch.Reader, since uint64) {
	var late lateColumn
	for k, f := range r.device.files {
		if f.first > col.T[len(col.T)-1] {
			break
		}
		if f.last < col.T[0] || !f.live() || f.Added <= since || l.rulesOut(k, f, col.T) {
			continue
		}
		run, ok := f.table().runOf(r.id)
		if i, j := head.Span(col.T, run.First, run.Last); !ok || i >= j {
			continue
		}
		if late.record == nil {
			late = lateColumn{r, col.Ordinal, slices.Clone(col.T), col.AppendValues(nil)}
		}
		l.probe(&late, f.table(), run)
	}
}

// probe asks about the times of a column that lie in a run, and in none of its holes.
func (l *Lookups) probe(col *lateColumn, in table, run run) {
	for first, last := range col.appendHoles(nil, run, l.index).Around(run.First, run.Last) {
		i, j := head.Span(col.t, first, last)
		if i >= j {
			continue
		}
		place := l.place(in)
		l.Costs[place].Probes++
		l.Probes = append(l.Probes, manifest.Probe{File: place, Series: col.id, Times: col.t[i:j]})
		l.points = append(l.points, lookedUp{col.ordinal + uint32(i), col.v[i:j], series.IsText(col.name)})
	}
}

func (l *Lookups) noteCold(r *record, col *batch.Reader) {
	late := lateColumn{record: r, ordinal: col.Ordinal, v: col.AppendValues(nil)}
	if n := len(l.cold); n > 0 && slices.Equal(l.cold[n-1].t, col.T) {
		late.t = l.cold[n-1].t
	} else {
		late.t = slices.Clone(col.T)
	}
	l.cold = append(l.cold, late)
}

// addShelved adds the probes of shelved slices. The lock has been held since lateLookups, and is let go for each fetch.
func (l *Lookups) addShelved(s *State) error {
	cold := l.cold
	if l.cold = nil; len(cold) == 0 {
		return nil
	}
	slices.SortFunc(cold, func(a, b lateColumn) int { return compareRecords(a.record, b.record) })
	in := func(f *file) []lateColumn {
		some := cold[sort.Search(len(cold), func(i int) bool { return cold[i].id >= f.firstSeries }):]
		return some[:sort.Search(len(some), func(i int) bool { return some[i].id > f.lastSeries })]
	}
	files := slices.DeleteFunc(slices.Collect(s.manifest.shelvedIn(l.First, l.Last)), func(f *file) bool { return !f.live() })
	rd := s.newReading(l.index, &Selection{Fetch: s.FetchForWrite}) // while that index can be read, these files and their holes are known
	rd.open(files, func(f *file) bool {
		var tried *int64
		times := l.timesOf(f)
		return slices.ContainsFunc(in(f), func(col lateColumn) bool {
			if &col.t[0] == tried {
				return false
			}
			tried = &col.t[0]
			i, j := head.Span(col.t, f.first, f.last)
			return i < j && !times.Lacks(col.t[i:j])
		})
	}, func(t table) {
		some := in(t.file)
		for i := range some {
			if run, ok := t.runOf(some[i].id); ok {
				l.probe(&some[i], t, run)
			}
		}
	})
	return rd.err
}

// rulesOut reports whether a device's k-th file is known to lack all the times. Neighbouring
// series have the same times and files, so it remembers.
func (l *Lookups) rulesOut(k int, f *file, times []int64) bool {
	if k < len(l.absent) && l.absent[k] == f {
		return true
	}
	if i, j := head.Span(times, f.first, f.last); !l.timesOf(f).Lacks(times[i:j]) {
		return false
	}
	l.absent = append(l.absent, make([]*file, max(0, k+1-len(l.absent)))...)
	l.absent[k] = f
	return true
}

func (l *Lookups) place(t table) int {
	f := t.file
	i, ok := l.places[f]
	if !ok {
		if l.places == nil {
			l.places = map[*file]int{}
		}
		i, l.places[f] = len(l.Files), len(l.Files)
		l.Files, l.Costs = append(l.Files, *f.ref), append(l.Costs, FileCost{Runs: t.runInfos, Points: f.points})
	}
	return i
}

// Write returns the entry for the part, given what the files held.
func (l *Lookups) Write(id WriteID, hits []manifest.Hit) *Write {
	w := &Write{ID: id, Checked: l.index, Typed: l.typed}
	for _, hit := range hits {
		p := l.points[hit.Probe]
		if ordinal := p.ordinal + uint32(hit.Time); sameBits(p.values[hit.Time], hit.Value) {
			w.Replays = append(w.Replays, ordinal)
		} else {
			w.Conflicts = append(w.Conflicts, ordinal)
		}
	}
	slices.Sort(w.Replays)
	slices.Sort(w.Conflicts)
	return w
}

// overlapsAdded reports whether points of a series in [first, last] may have entered files after index since.
func (s *State) overlapsAdded(r *record, first, last int64, since uint64) bool {
	added := func(f *file) bool { return f.live() && f.Added > since }
	return r.hasRun(first, last, func(run run) bool { return added(run.file) }) || s.ShelvedAdded > since && s.suspect(r, first, last, added) != nil
}
