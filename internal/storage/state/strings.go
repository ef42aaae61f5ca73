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

// unsealedStrings are the long ones of the points that are in no file.
type unsealedStrings struct {
	inHeads spell.Book // one for each code
	buried  spell.Book
	// twins are the points in heads whose strings are not those that inHeads has for their codes.
	twins map[pointAt]string
}

// stringsOf returns the long strings of a write, or nil. If two of them have one code, it makes their points conflicts.
func (s *State) stringsOf(w *Write, part []byte) *spell.Book {
	all := w.Strings
	if len(all) == 0 && !w.Rows {
		s.reader.Reset(part)
		all = s.reader.Strings()
	}
	if len(all) == 0 {
		return nil
	}
	brought := spell.Of(all)
	if brought.Clashes() {
		s.eachText(w, part, func(_ *record, col *batch.Reader) {
			for i, code := range col.AppendValues(nil) {
				if _, err := brought.String(code); err != nil {
					w.Conflicts = append(w.Conflicts, col.Ordinal+uint32(i))
				}
			}
		})
		slices.Sort(w.Conflicts)
	}
	return brought
}

// eachText goes through a write's columns of text. The record of a new series is nil.
func (s *State) eachText(w *Write, part []byte, f func(*record, *batch.Reader)) {
	col, ordinal := &s.reader, uint32(0)
	for st := range w.stretches(part) {
		var at cursor
		col.SkipValues = true
		col.Reset(s.columnsOf(&st))
		for col.Ordinal = ordinal; col.Next(); {
			if r := at.find(&s.index, &col.Column); r == nil && series.IsText(col.Name) || r != nil && series.IsText(r.name) {
				f(r, col)
			}
		}
		ordinal = col.Ordinal + uint32(len(col.T))
	}
}

// keepStrings keeps those of the points that a write has stored.
func (s *State) keepStrings(w *Write, part []byte, brought *spell.Book, receipt *Receipt) {
	kept := &s.strings
	s.HeadBytes -= kept.headBytes()
	if receipt.Replays+len(receipt.Conflicts)+len(receipt.TooOld)+len(receipt.NoRoom) == 0 && kept.inHeads.Agrees(brought) {
		kept.inHeads.AddAll(brought.All())
	} else {
		s.eachText(w, part, func(r *record, col *batch.Reader) {
			if r == nil {
				return
			}
			points := head.Between(col.T[0], col.T[len(col.T)-1])
			points.Reset()
			for i, index := range points.Of(&r.head).Index {
				if index == s.Applied {
					kept.keep(pointAt{r.id, points.T[i]}, points.V[i], brought)
				}
			}
		})
	}
	s.HeadBytes += kept.headBytes()
}

// sortStrings must follow whatever takes points out of heads or tombstones.
func (s *State) sortStrings() {
	old := s.strings
	if old.inHeads.Bytes()+old.buried.Bytes() == 0 {
		return
	}
	s.strings = unsealedStrings{}
	all := head.WrittenBy(math.MaxUint64)
	for r := range s.eachSeries {
		if !series.IsText(r.name) {
			continue
		}
		if !r.head.Empty() {
			for i, code := range all.Of(&r.head).V {
				s.strings.inHeads.Take(&old.inHeads, code)
				if twin, ok := old.twins[pointAt{r.id, all.T[i]}]; ok {
					s.strings.addTwin(pointAt{r.id, all.T[i]}, twin)
				}
			}
		}
		for _, t := range r.tombstones {
			for i := 0; t.Unsealed != nil && i < len(t.Unsealed.V); i++ {
				s.strings.buried.Take(&old.buried, t.Unsealed.V[i])
				s.strings.buried.Take(&old.inHeads, t.Unsealed.V[i])
				s.strings.buried.Add(old.twins[pointAt{r.id, t.Unsealed.T[i]}])
			}
		}
	}
	s.HeadBytes += s.strings.headBytes() - old.headBytes()
}

// findStrings returns the long strings of the series' unsealed points, and adds a probe for each of their runs.
// It leaves a pattern to its caller, as none may run under the lock.
func (rd *reading) findStrings(records []*record) []string {
	var (
		found            spell.Book
		unsealed, newest head.Selection
	)
	last, wanted := rd.sel.Last, rd.sel.Strings.Codes
	take := func(from *spell.Book, code float64) {
		if _, listed := slices.BinarySearch(wanted, code); listed || len(wanted) == 0 {
			found.Take(from, code)
		}
	}
	unsealed.Reset()
	for _, r := range records {
		first := rd.first(r)
		if !series.IsText(r.name) || first > last {
			continue
		}
		if rd.sel.OnlyLast {
			if k := rd.seeker(r); k != nil {
				first = k.first
			}
			first = rd.latestKnown(r, first, &newest)
		}
		for _, run := range rd.appendRuns(nil, r, first, last) {
			if i, j := head.Span(rd.sel.Strings.Times, run.First, run.Last); i >= j && len(rd.sel.Strings.Times) > 0 {
				continue
			}
			if r.shows(run, first, last, rd.index) && (rd.inManifest(run.file) || rd.inHead(run.file) && slices.Contains(rd.visible(r, run), true)) {
				u := &rd.unsealing
				u.Probes = append(u.Probes, manifest.Probe{File: u.place(run.file), Series: r.id, Times: []int64{first, last}})
			}
		}
		unsealed.Aim(first, last, rd.index)
		for i, code := range unsealed.Of(&r.head).V {
			if twin, ok := rd.s.strings.twins[pointAt{r.id, unsealed.T[i]}]; ok {
				found.Add(twin)
			} else {
				take(&rd.s.strings.inHeads, code)
			}
		}
		for _, p := range r.buried(first, last, rd.index) {
			take(&rd.s.strings.buried, p.V)
		}
	}
	return found.All()
}

// spell fills in the Strings of a column of text.
func (c *Column) spell(r *record, book *spell.Book) (err error) {
	if series.IsText(r.name) {
		c.Strings, err = book.Append(nil, c.V)
	}
	return err
}
