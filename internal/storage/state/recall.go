package state

import (
	"maps"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/head"
)

// Shelved is a slice, and the manifest that lists it.
type Shelved struct{ Slice, Manifest *cluster.FileRef }

// Fetch returns the runs of each of some slices. It is never called under the lock.
type Fetch func([]Shelved) ([]*Table, error)

const (
	// A read holds so many manifests at once, however long its span.
	manifestsAtOnce = 8
	slicesAtOnce    = 1024
	// runsPerPause keeps a visit of many tables from holding up entries for more than a few milliseconds.
	runsPerPause = 256 << 10
)

// open visits those of some slices that are still wanted when their turn comes, and reports whether the read can go
// on. It lets go of the lock to fetch the runs of shelved ones. visit is called under the lock.
func (rd *reading) open(files []*file, wanted func(*file) bool, visit func(table)) bool {
	var (
		batch   []*file
		shelved []Shelved
		fetch   = rd.sel.Fetch
	)
	if fetch == nil {
		fetch = rd.s.Fetch
	}
	for most := 1; len(files) > 0; most = min(2*most, manifestsAtOnce) { // the first often settles the matter
		batch, shelved = batch[:0], shelved[:0]
		for shelves := 0; len(files) > 0 && len(batch) < slicesAtOnce; files = files[1:] {
			f := files[0]
			if f.runs == nil && f.shelf == nil || !wanted(f) { // the former has died
				continue
			}
			if f.runs != nil {
				visit(f.table())
				continue
			}
			if len(batch) == 0 || batch[len(batch)-1].shelf != f.shelf {
				if shelves++; shelves > most {
					break
				}
			}
			batch, shelved = append(batch, f), append(shelved, Shelved{f.ref, f.shelf.ref})
		}
		var tables []*Table
		if len(batch) > 0 && !rd.unlocked(func() (err error) { tables, err = fetch(shelved); return err }) {
			return false
		}
		for i, f := range batch {
			if f.shelf != nil {
				visit(table{(*runTable)(tables[i]), f})
			}
			if rd.tried += int(f.series); rd.tried >= runsPerPause && !rd.rest() {
				return false
			}
		}
	}
	return true
}

func (rd *reading) rest() bool {
	rd.tried = 0
	return rd.unlocked(func() error { return nil })
}

func everyFile(*file) bool { return true }

// tables returns those of some slices, in the same order.
func (s *State) tables(ids []cluster.FileID) ([]table, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	files, places := make([]*file, len(ids)), make(map[*file]int, len(ids))
	for i, id := range ids {
		if files[i] = s.manifest.find(id); files[i] == nil {
			return nil, ErrGone
		}
		places[files[i]] = i
	}
	rd, tables := s.newReading(s.Applied, new(Selection)), make([]table, len(ids))
	if !rd.open(files, everyFile, func(t table) { tables[places[t.file]] = t }) {
		return nil, rd.err
	}
	if slices.Contains(tables, table{}) {
		return nil, ErrGone
	}
	return tables, nil
}

// seeker is a series whose shelved runs are looked for.
type seeker struct {
	*record
	first int64 // of the times that matter
	runs  []run // latest first
	done  bool
}

// seekers are sorted by ID.
type seekers []seeker

// in returns those whose IDs a slice may have.
func (all seekers) in(f *file) seekers {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].id >= f.firstSeries }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].id > f.lastSeries })]
}

// want reports whether a slice may have a run for any of them that begins by last.
func (all seekers) want(f *file, last int64) bool {
	some := all.in(f)
	for i := range some {
		if k := &some[i]; !k.done && f.mayHave(k.record, k.first, last) {
			return true
		}
	}
	return false
}

// each calls found with each run of a slice that belongs to one that is not done.
func (all seekers) each(t table, found func(*seeker, run)) {
	some := all.in(t.file)
	for i := range some {
		if k := &some[i]; !k.done {
			if run, ok := t.runOf(k.id); ok {
				found(k, run)
			}
		}
	}
}

// unseals reports whether a slice has points that were in the head at the index. To tell which those are takes all of
// a series' runs in that seal, in whatever span.
func (rd *reading) unseals(f *file) bool { return rd.inHead(f) && rd.s.manifest.arrivalsOf(f) != nil }

func (m *fileList) arrivalsOf(f *file) *Arrivals {
	if at := slices.IndexFunc(m.arrivals, func(a *Arrivals) bool { return a.Sealed == f.Sealed }); at >= 0 {
		return m.arrivals[at]
	}
	return nil
}

// needs reports whether a view depends on a slice in its span.
func (rd *reading) needs(f *file) bool {
	since := rd.sel.Since
	return rd.inManifest(f) || since != 0 && f.mayHavePointsAfter(since, since < rd.s.Floor)
}

// toRecall returns the slices that were shelved after an index, and that the read unseals, or needs in its span.
func (rd *reading) toRecall(after uint64, needs func(*file) bool) (files []*file) {
	m := &rd.s.manifest
	for f := range m.shelvedIn(rd.sel.First, rd.sel.Last) {
		if f.shelvedAt > after && needs(f) && !rd.unseals(f) {
			files = append(files, f)
		}
	}
	if rd.s.ShelvedSeal > rd.index {
		for f := range m.shelved.each {
			if f.shelvedAt > after && rd.unseals(f) {
				files = append(files, f)
			}
		}
	}
	return files
}

// recall fetches the shelved runs of some series, which are sorted by ID, and reports whether the read can go on.
// From then on, and until the lock is let go, the reading's hasRun and appendRuns lack none that it needs.
func (rd *reading) recall(records []*record, needs func(*file) bool) bool {
	var (
		all   seekers
		found int // runs
		last  = rd.sel.Last
	)
	rd.recalled = nil
	for after := uint64(0); after < rd.s.LastShelve; { // more may be shelved during a fetch
		files := rd.toRecall(after, needs)
		if after = rd.s.LastShelve; len(files) == 0 {
			break
		}
		if all == nil {
			all = rd.seekersOf(records)
		}
		if len(all) > 0 && !rd.open(files, func(f *file) bool { return !rd.tooMany(found) && (rd.unseals(f) || all.want(f, last)) }, func(t table) {
			if rd.tooMany(found) {
				return
			}
			whole, visible := rd.unseals(t.file), rd.inManifest(t.file)
			all.each(t, func(k *seeker, run run) {
				if !whole && (run.First > last || run.Last < k.first) {
					return
				}
				k.runs, found = append(k.runs, run), found+1
				if rd.sel.OnlyLast && visible && rd.endsVisibly(k.record, run) {
					k.first = max(k.first, run.Last)
				}
			})
		}) || rd.tooMany(found) {
			return false
		}
	}
	rd.recalled = all
	return true
}

func (rd *reading) seekersOf(records []*record) seekers {
	var newest head.Selection
	all := make(seekers, len(records))
	for i, r := range records {
		all[i] = seeker{record: r, first: rd.first(r)}
		if rd.sel.OnlyLast && all[i].first <= rd.sel.Last {
			all[i].first = rd.latestKnown(r, all[i].first, &newest)
		}
	}
	return all
}

// seeker returns what has been recalled of a series, or nil.
func (rd *reading) seeker(r *record) *seeker {
	all := rd.recalled
	if at := sort.Search(len(all), func(i int) bool { return all[i].id >= r.id }); at < len(all) && all[at].record == r {
		return &all[at]
	}
	return nil
}

// hasRun is the record's, with the runs that have been recalled.
func (rd *reading) hasRun(r *record, first, last int64, is func(run) bool) bool {
	if k := rd.seeker(r); k != nil {
		for _, run := range slices.Backward(k.runs) {
			if run.First <= last && run.Last >= first && is(run) {
				return true
			}
		}
	}
	return r.hasRun(first, last, is)
}

// appendRuns is the record's, with the runs that have been recalled.
func (rd *reading) appendRuns(runs []run, r *record, first, last int64) []run {
	from := len(runs)
	rd.hasRun(r, first, last, func(run run) bool {
		runs = append(runs, run)
		return false
	})
	sortRuns(runs[from:])
	return runs
}

// settle adds those of the doubtful series that may have points in the span, and reports whether the read can go on.
// It keeps no runs, and fetches no more manifests than it takes to find one for each.
func (c *choice) settle() bool {
	if len(c.doubtful) == 0 {
		return true
	}
	records, last := slices.SortedFunc(maps.Keys(c.doubtful), compareRecords), c.sel.Last
	if !c.recall(records, func(*file) bool { return false }) {
		return false
	}
	var left seekers
	for _, r := range records {
		if c.mayHavePoints(r) {
			c.records = append(c.records, r)
		} else {
			left = append(left, seeker{record: r, first: c.first(r)})
		}
	}
	c.recalled, c.sure = nil, map[*record]bool{}
	files := slices.Collect(c.s.manifest.shelvedIn(c.sel.First, last))
	return c.open(files, func(f *file) bool { return c.inManifest(f) && left.want(f, last) }, func(t table) {
		found := len(c.records)
		left.each(t, func(k *seeker, run run) {
			if k.shows(run, k.first, last, c.index) {
				k.done, c.records, c.sure[k.record] = true, append(c.records, k.record), c.showsAnEnd(k.record, run)
			}
		})
		if len(c.records)-found > len(left)/8 {
			left = slices.DeleteFunc(left, func(k seeker) bool { return k.done })
		}
	})
}
