package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// The value that holds is the one that would hold had nothing expired, or none if that point is gone for good. From the
// KeepLosses on, all entries keep that by these steps:
//
//   - addPoints leaves no file's point behind the purge time, and no write can land there.
//   - Points that come too old from a restore, a move, a rename or a replacement are bestowed, as if they had expired here.
//   - eraseGone takes a span from the logged values and from the undeleted lost points alike.
//   - endOlderValues, after any entry, ends the values that a lost point would have ended.

// addPoints adds files of new points. Where the purge time has passed some of them while they were built, it goes back.
func (s *State) addPoints(files []manifest.Built, life Lifetime) {
	for _, built := range files {
		for i := 0; i < len(built.Runs) && s.keepsLosses(); i++ {
			for id := range built.Runs[i].EachSeries {
				s.unpurge(s.index.byID(id), built.Runs[i].First)
			}
		}
	}
	s.addFiles(files, life)
}

// unpurge takes a series' purge time back. Only some of the old points after that may be left, so it hides them all.
func (s *State) unpurge(r *record, from int64) {
	if s.noteAdded(from, r); from < r.keepFrom {
		s.doubtValues(r)
	}
	if before := s.purgeFrom(r); from < before {
		eraser := s.newEraser(from, before-1)
		eraser.spares = true
		eraser.erase(r)
		s.setSparing(r, s.logged(r), from)
	}
}

// eraseGone erases a span from what a series keeps of the points that are gone, and reports whether that had any.
func (s *State) eraseGone(r *record, first, last int64) (took bool) {
	if one := s.sparings.now(r.id); one.hasValueIn(first, last) {
		s.setLogged(r, one.values().Without(first, last))
		s.doubtValues(r)
		took = true
	}
	if lost := s.losses.at(r.id, math.MaxUint64).of(r.series()); lost.Undeleted.Meets(first, last) {
		lost.Undeleted = lost.Undeleted.Without(first, last)
		took = s.setLost(r, lost) || took
	}
	return took
}

// doubtValues has endOlderValues look at a series' field.
func (s *State) doubtValues(r *record) {
	if all := &s.losses; s.keepsLosses() && (len(all.doubted) == 0 || all.doubted[len(all.doubted)-1] != r) {
		all.doubted = append(all.doubted, r)
	}
}

// awaitReturn notes that a lost point up to a time may be stored again, which would change what ends its field's values.
func (s *State) awaitReturn(upTo int64) {
	if s.LastAwaited != 0 {
		upTo = max(upTo, s.AwaitedTo)
	}
	s.LastAwaited, s.AwaitedTo = s.Applied, upTo
}

// noteAdded is told the first time of the points that some series gain.
func (s *State) noteAdded(first int64, gaining ...*record) {
	if s.LastAwaited != 0 && first <= s.AwaitedTo {
		for _, r := range gaining {
			s.doubtValues(r)
		}
	}
}

// standIn is the value of a stale marker that nobody wrote, and that stands for a lost point. Those that were written are zero.
const standIn = 1

func isStandIn(r *record, v retention.Value) bool {
	return v.Has && v.V == standIn && series.IsStale(r.name)
}

// written returns a series' logged values but for those that stand in.
func (s *State) written(r *record) retention.Values {
	return slices.DeleteFunc(s.logged(r), func(v retention.Value) bool { return isStandIn(r, v) })
}

// endOlderValues spares a stale marker in the place of a field's last lost point, while that has left no value and an earlier one
// could hold past it. A standby's backups bring their own. It then sees to the ends of stored values.
func (s *State) endOlderValues() {
	for i := 0; i < len(s.losses.doubted); i++ {
		field := s.losses.doubted[i].series().Numbers()
		if !s.following() {
			s.endOlderValuesOf(field)
		}
		s.endStoredValues(s.kindsOf(field))
	}
	s.losses.doubted = nil
}

func namesOfKinds(field series.Series) [3]series.Series {
	return [...]series.Series{field, field.Text(), field.Stale()}
}

// kindsOf returns those that a field has of numbers, text and stale markers.
func (s *State) kindsOf(field series.Series) (kinds []*record) {
	for _, name := range namesOfKinds(field) {
		if r := s.index.find(name); r != nil {
			kinds = append(kinds, r)
		}
	}
	return kinds
}

func (s *State) endOlderValuesOf(field series.Series) {
	kinds := s.kindsOf(field)
	var wanted retention.Value
	if end, ends := s.lastGone(field, kinds); ends && slices.ContainsFunc(kinds, func(r *record) bool { return s.mayHoldPast(r, end) }) {
		wanted = retention.Value{Has: true, T: end, V: standIn}
	}
	if !wanted.Has && s.index.find(field.Stale()) == nil {
		return
	}
	markers := s.define(field.Stale())
	values := s.written(markers)
	if wanted.Outlasts(values.Last()) {
		values = values.With(wanted, markers.keepFrom)
	}
	if !values.Equal(s.logged(markers)) {
		if s.setLogged(markers, values); wanted.Has {
			s.awaitReturn(wanted.T)
		}
	}
}

// lastGone returns the time up to which a field has lost points that have left no value, unless a later value ends them all.
func (s *State) lastGone(field series.Series, kinds []*record) (end int64, ends bool) {
	text := s.index.find(field.Text())
	see := func(name series.Series, last int64) {
		if name == field && text != nil && last < math.MaxInt64 && !s.hasAgain(s.index.find(field), last) &&
			(s.sparings.now(text.id).hasValueIn(last, last) || s.mayStoreNow(text, max(last, s.purgeFrom(text)), last)) {
			last++ // a number also ends a text of its own time, and a marker does not
		}
		if !ends || last > end {
			end, ends = last, true
		}
	}
	for _, name := range namesOfKinds(field) {
		known := s.losses.forgotten[name]
		if last, has := known.Undeleted.End(); has && known.Until == 0 {
			see(name, last)
		}
	}
	var newest retention.Value // that has expired
	for _, r := range kinds {
		values := s.written(r)
		if value := values.Before(r.keepFrom); value.Outlasts(newest) {
			newest = value
		}
		if last, has := s.lostNow(r).Undeleted.End(); has && !values.Meets(last, math.MaxInt64) {
			see(r.series(), last)
		}
	}
	return end, ends && !newest.Outlasts(retention.Value{Has: true, T: end})
}

// mayHoldPast reports whether a series has a value from before a time, or could be given one.
func (s *State) mayHoldPast(r *record, t int64) bool {
	if series.IsStale(r.name) || t == math.MinInt64 {
		return false
	}
	return s.sparings.now(r.id).hasValueIn(math.MinInt64, t-1) || s.mayStoreNow(r, s.purgeFrom(r), t-1) ||
		r.keepFrom < t && s.mayLive(r.device, everyFile)
}

// LeftOut returns what stands for those of a part's points that were too old: the last of each column, and all their times.
func LeftOut(part []byte, tooOld []uint32) (*Bestow, error) {
	left := new(Bestow)
	if len(tooOld) == 0 {
		return left, nil
	}
	var reader batch.Reader
	reader.Reset(part)
	for book := spell.Of(reader.Strings()); len(tooOld) > 0 && reader.Next(); {
		n, _ := slices.BinarySearch(tooOld, reader.Ordinal+uint32(len(reader.T)))
		name := series.Series{Name: string(reader.Name), Device: string(reader.Device)}
		if err := left.leaveOut(name, reader.T[:n], reader.V, book); err != nil {
			return nil, err
		}
		tooOld = tooOld[n:]
	}
	return left, reader.Err()
}

// leaveOut adds the first points of a column. Of several at one time, the first counts.
func (e *Bestow) leaveOut(name series.Series, t []int64, v []float64, book *spell.Book) (err error) {
	if len(t) == 0 {
		return nil
	}
	at, _ := slices.BinarySearch(t, t[len(t)-1])
	value := retention.Value{Has: true, T: t[at], V: v[at]}
	if series.IsText(name.Name) {
		if value.Text, err = book.String(value.V); err != nil {
			return err
		}
		value.V = spell.Code(value.Text)
	}
	e.Values = append(e.Values, retention.Spared{Series: name, Value: value})
	e.Lost = append(e.Lost, retention.Lost{Series: name}.With(retention.SpansOf(t)))
	return nil
}

// spareTooOld bestows those points of the write at hand. book has its long strings, and may be nil.
func (s *State) spareTooOld(by Writer, tooOld []uint32, book *spell.Book) {
	if book == nil {
		book = new(spell.Book)
	}
	left := &Bestow{By: by}
	s.eachColumn(func(r *record, col *batch.Reader) {
		from, _ := slices.BinarySearch(tooOld, col.Ordinal)
		if to, _ := slices.BinarySearch(tooOld, col.Ordinal+uint32(len(col.T))); from < to {
			_ = left.leaveOut(r.series(), col.T[:to-from], col.AppendValues(nil), book) // a part has the strings of its points
		}
	})
	s.bestow(left)
}
