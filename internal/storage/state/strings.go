package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
)

// stringsOf returns the long strings of a write, or nil.
func (s *State) stringsOf(w *Write, part []byte) *spell.Book {
	all := w.Strings
	if len(all) == 0 && !w.Rows {
		s.reader.Reset(part)
		all = s.reader.Strings()
	}
	if len(all) == 0 {
		return nil
	}
	return spell.Of(all)
}

// meetsTwins reports whether a code of a write's strings may stand for another string in the heads.
func (s *State) meetsTwins(brought *spell.Book) bool {
	kept := &s.strings.inHeads
	return brought != nil && brought.Bytes() > 0 && (len(brought.Twins())+len(kept.twins) > 0 || !kept.book.Agrees(brought))
}

// addSpelt is addColumn for the text of a write that meets twins. It compares by the codes of the write's own book.
func (s *State) addSpelt(r *record, sv *sieve) {
	col, kept := &s.reader.Column, &s.strings.inHeads
	s.stored = s.heads.AppendStored(s.stored[:0], &r.head, col.T)
	for i, p := range s.stored {
		one, _ := kept.of(pointAt{series: r.id, t: p.T}, p.V) // it has those of all the heads' points
		s.stored[i].V = sv.spelt.Add(one)
	}
	col.V = s.reader.AppendValues(col.V[:0])
	if s.fresh = sv.sift(s.fresh[:0], r, col, s.stored); len(s.fresh) == 0 {
		return
	}
	s.t, s.v = head.AppendColumns(s.t[:0], s.v[:0], s.fresh)
	s.HeadBytes -= kept.bytes()
	for i, code := range s.v {
		one, _ := sv.spelt.String(code) // a part has those of its points
		s.v[i] = kept.keep(pointAt{series: r.id, t: s.t[i]}, one)
	}
	s.HeadBytes += kept.bytes() + int64(s.heads.Add(&r.head, s.t, s.v, s.Applied))
	s.noteWritten(r, s.t)
}

// eachColumn goes through the columns of the write at hand whose series the group has.
func (s *State) eachColumn(f func(*record, *batch.Reader)) {
	col, ordinal := &s.reader, uint32(0)
	for _, st := range s.stretches {
		var at cursor
		col.SkipValues = true
		col.Reset(s.columnsOf(&st))
		for col.Ordinal = ordinal; col.Next(); {
			if r := at.find(&s.index, &col.Column); r != nil {
				f(r, col)
			}
		}
		ordinal = col.Ordinal + uint32(len(col.T))
	}
}

// keepStrings keeps those of the points that a write has stored, if it met no twins.
func (s *State) keepStrings(brought *spell.Book, receipt *Receipt) {
	kept := &s.strings.inHeads.book
	s.HeadBytes -= kept.Bytes()
	if receipt.Replays+len(receipt.Conflicts)+len(receipt.TooOld)+len(receipt.NoRoom) == 0 {
		kept.AddAll(brought.All())
	} else {
		s.eachColumn(func(r *record, col *batch.Reader) {
			if !series.IsText(r.name) {
				return
			}
			points := head.Between(col.T[0], col.T[len(col.T)-1])
			points.Reset()
			for i, index := range points.Of(&r.head).Index {
				if index == s.Applied {
					kept.Take(brought, points.V[i])
				}
			}
		})
	}
	s.HeadBytes += kept.Bytes()
}

// findStrings returns the long strings of the series' unsealed points, uncopied, and adds a probe for each of their runs. A series' runs
// that also have later points than the index come after its others. It leaves a pattern to its caller, as none may run under the lock.
func (rd *reading) findStrings(records []*record) (found []string) {
	var unsealed, newest head.Selection
	last, wanted, seen, before := rd.sel.Last, rd.sel.Strings.Codes, map[string]bool{}, ""
	take := func(from *keptStrings, at pointAt, code float64) {
		if _, listed := slices.BinarySearch(wanted, code); listed || len(wanted) == 0 && spell.IsLong(code) {
			one, _ := from.of(at, code) // whoever shows it reports its lack
			if len(one) > spell.ShortBytes && one != before && !seen[one] {
				found, seen[one] = append(found, one), true
			}
			before = one
		}
	}
	unsealed.Reset()
	for _, r := range records {
		first := rd.first(r)
		if names := rd.sel.Strings.Names; !series.IsText(r.name) || first > last || len(names) > 0 && !slices.Contains(names, r.name) {
			continue
		}
		if rd.sel.OnlyLast {
			if k := rd.seeker(r); k != nil {
				first = k.first
			}
			first = rd.latestKnown(r, first, &newest)
		}
		runs := rd.appendRuns(nil, r, first, last)
		rd.probeStrings(r, runs, first, func(run run) bool { return rd.inManifest(run.file) })
		rd.probeStrings(r, runs, first, func(run run) bool { return rd.inHead(run.file) && slices.Contains(rd.visible(r, run), true) })
		unsealed.Aim(first, last, rd.index)
		for i, code := range unsealed.Of(&r.head).V {
			take(&rd.s.strings.inHeads, pointAt{series: r.id, t: unsealed.T[i]}, code)
		}
		for _, t := range r.tombstones {
			for i := 0; t.Index > rd.index && t.Unsealed != nil && i < len(t.Unsealed.T); i++ {
				if at := t.Unsealed.T[i]; t.Unsealed.Index[i] <= rd.index && first <= at && at <= last {
					take(&rd.s.strings.buried, pointAt{r.id, at, t.Index}, t.Unsealed.V[i])
				}
			}
		}
	}
	return found
}

// probeStrings adds a probe for each stretch between the holes of the chosen runs.
func (rd *reading) probeStrings(r *record, runs []run, first int64, chosen func(run) bool) {
	times, u := rd.sel.Strings.Times, &rd.unsealing
	for _, run := range runs {
		if i, j := head.Span(times, run.First, run.Last); i >= j && len(times) > 0 || !chosen(run) {
			continue
		}
		for from, to := range r.appendHoles(nil, run, rd.index).Around(max(first, run.First), min(rd.sel.Last, run.Last)) {
			u.Probes = append(u.Probes, manifest.Probe{File: u.place(run.file), Series: r.id, Times: rd.narrowToLast([]int64{from, to}, r, run)})
		}
	}
}

// narrowToLast adds to a probe's span how many of the run's points are visible, if only the last of those is wanted and no
// hidden one lies among them. See holder.Store.Strings.
func (rd *reading) narrowToLast(span []int64, r *record, of run) []int64 {
	if !rd.sel.OnlyLast {
		return span
	}
	if !rd.inHead(of.file) {
		return append(span, math.MaxInt64)
	}
	visible := slices.Concat(rd.visible(r, of), []bool{false})
	if n := slices.Index(visible, false); !slices.Contains(visible[n:], true) {
		return append(span, int64(n))
	}
	return span
}

// spell fills in the Strings of a column of text.
func (c *Column) spell(r *record, book *spell.Book) (err error) {
	if series.IsText(r.name) {
		c.Strings, err = book.Append(nil, c.V)
	}
	return err
}
