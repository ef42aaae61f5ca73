package state

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
)

// judge records a point whose time already holds the value stored.
func (r *Receipt) judge(ordinal uint32, v, stored float64) {
	if sameBits(v, stored) {
		r.replay(ordinal)
	} else {
		r.Conflicts = append(r.Conflicts, ordinal)
	}
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// ordinals is an ascending list that is asked about in ascending order.
type ordinals []uint32

func (o *ordinals) has(ordinal uint32) bool {
	for len(*o) > 0 && (*o)[0] < ordinal {
		*o = (*o)[1:]
	}
	return len(*o) > 0 && (*o)[0] == ordinal
}

// sieve is the duplicate check: it sorts a part's points into new ones, replays, conflicts and expired ones.
type sieve struct {
	replays, conflicts ordinals // found in files
	noRoom             ordinals
	receipt            *Receipt
	spelt              *spell.Book // the write's strings, if they meet twins
}

func (w *Write) sieve(receipt *Receipt) sieve {
	return sieve{w.Replays, w.Conflicts, w.NoRoom, receipt, nil}
}

// idle reports whether the leader has judged none of the points that are left.
func (sv *sieve) idle() bool { return len(sv.replays)+len(sv.conflicts)+len(sv.noRoom) == 0 }

// judgesAny reports whether it has judged any of the points in [from, to).
func (sv *sieve) judgesAny(from, to uint32) bool {
	for _, list := range [...]*ordinals{&sv.replays, &sv.conflicts, &sv.noRoom} {
		if list.has(from) || len(*list) > 0 && (*list)[0] < to {
			return true
		}
	}
	return false
}

// sift appends the column's new points to fresh, and puts the others on the receipt. stored is what the series'
// head has at its times.
func (sv *sieve) sift(fresh []head.Point, r *record, col *batch.Column, stored []head.Point) []head.Point {
	for i, t := range col.T {
		for len(stored) > 0 && stored[0].T < t {
			stored = stored[1:]
		}
		ordinal, v := col.Ordinal+uint32(i), col.V[i]
		switch {
		case t < r.keepFrom:
			sv.receipt.TooOld = append(sv.receipt.TooOld, ordinal)
		case sv.noRoom.has(ordinal):
			sv.receipt.NoRoom = append(sv.receipt.NoRoom, ordinal)
		case sv.replays.has(ordinal):
			sv.receipt.replay(ordinal)
		case sv.conflicts.has(ordinal):
			sv.receipt.Conflicts = append(sv.receipt.Conflicts, ordinal)
		case len(fresh) > 0 && fresh[len(fresh)-1].T == t:
			sv.receipt.judge(ordinal, v, fresh[len(fresh)-1].V)
		case len(stored) > 0 && stored[0].T == t:
			sv.receipt.judge(ordinal, v, stored[0].V)
		default:
			fresh = append(fresh, head.Point{T: t, V: v})
		}
	}
	return fresh
}

// apply adds a part's new points to the heads.
func (w *Write) apply(s *State, part []byte) *Result {
	s.SharesBuried = s.SharesBuried || w.Coded
	if first := s.receipts.find(w.ID); first != nil {
		return &Result{Receipt: first}
	}
	if s.LastForget > w.Checked && (w.Rows || s.namesForgotten(part)) || s.regroupedSince(w.Checked) {
		return &Result{Stale: true}
	}
	warmPart(part)
	s.stretches = w.readStretches(s.stretches, part)
	defer s.endWrite(len(part))
	s.warmRows()
	if !s.bindRows() || s.LastAdded > w.Checked && s.meetsAdded(w) {
		return &Result{Stale: true}
	}
	if s.LastErasure > w.Checked && len(w.Replays)+len(w.Conflicts) > 0 { // the points that it found may be gone
		return &Result{Stale: true}
	}
	if s.Bars(w.Awaited) || s.fencedOff(w.By) || s.MayUndoErasure(w.Sent) {
		return &Result{Stale: true}
	}
	if s.meetsEmptied(w) {
		return &Result{Stale: true}
	}
	brought := s.stringsOf(w, part)
	sv := w.sieve(&Receipt{ID: w.ID, Index: s.Applied})
	if s.meetsTwins(brought) {
		sv.spelt, brought = brought, nil
	}
	before, ordinal := s.HeadPoints, uint32(0)
	for i := range s.stretches {
		st := &s.stretches[i]
		if st.part == nil && sv.spelt == nil && s.addRow(st, &sv, ordinal) {
			ordinal += uint32(st.points)
		} else {
			ordinal = s.addColumns(w, s.columnsOf(st), &sv, ordinal)
		}
	}
	if brought != nil {
		s.keepStrings(brought, sv.receipt)
	}
	if w.Carries && len(sv.receipt.TooOld) > 0 {
		s.spareTooOld(w.By, sv.receipt.TooOld, cmp.Or(brought, sv.spelt))
	}
	if s.HeadPoints > before {
		s.markWrite(w.By)
		s.noteSentWrite(w.By)
		s.checkCarriedWrite(w)
	}
	if w.By.Epoch != 0 && !s.restoresMarkers() {
		s.credit(w.By, s.HeadPoints-before)
	}
	s.receipts.add(sv.receipt)
	return &Result{Receipt: sv.receipt}
}

// endWrite lets go of an entry of so many bytes.
func (s *State) endWrite(bytes int) {
	s.reader.Reset(nil)
	clear(s.fragments)
	clear(s.stretches)
	s.fragments, s.stretches = s.fragments[:0], s.stretches[:0]
	if bytes > 1<<20 {
		s.shedScratch()
	}
}

// keptScratchBytes is what a state keeps between entries, of the memory that follows the length of a column or a head.
// An entry's size tells nothing of that, and each of a node's replicas would keep what its longest one took.
const keptScratchBytes = 512 << 10

func (s *State) columnScratchBytes() int {
	return 16*(cap(s.fresh)+cap(s.stored)) + 8*(cap(s.t)+cap(s.v)+cap(s.reader.T)+cap(s.reader.V)) + s.heads.ScratchBytes()
}

func (s *State) shedScratch() {
	s.scratch = scratch{}
	s.heads.Shed()
}

// meetsAdded reports whether a write may have points in files that its leader did not look at.
func (s *State) meetsAdded(w *Write) bool {
	for _, st := range s.stretches {
		if st.earliest() > s.SealedLast {
			continue
		}
		if late, _ := s.lateLookups(s.columnsOf(&st), w.Checked, nil, nil); len(late.Probes) > 0 || s.shelvedSince(late.First, late.Last, w.Checked) {
			return true
		}
	}
	return false
}

// addColumns takes a part whose ordinals go on from one, and returns the next. Series that report together have the same
// times, so once one column has been sifted and added, the next ones follow it and skip the duplicate check.
func (s *State) addColumns(w *Write, part []byte, sv *sieve, ordinal uint32) uint32 {
	unjudged := sv.idle() && sv.spelt == nil
	var (
		at    cursor
		shape head.Shape // that the last head had before its column went through the sieve
		whole bool       // the column before this one was taken whole, as one fragment
	)
	s.reader.SkipValues = true
	s.reader.Reset(part)
	for s.reader.Ordinal = ordinal; s.reader.Next(); {
		col := &s.reader.Column
		r := at.find(&s.index, col)
		if r == nil && (!w.hasRoom(&s.index, at.device) || sv.refusesAll(col)) {
			for i := range col.T {
				sv.receipt.NoRoom = append(sv.receipt.NoRoom, col.Ordinal+uint32(i))
			}
			whole = false
			continue
		}
		if r == nil {
			r = s.define(series.Series{Name: string(col.Name), Device: string(col.Device)})
			at.moveTo(r)
		}
		s.changing(r)
		at.warm(&s.index, r, use{byName: !col.Numbered, writing: true})
		retypes := s.changesType(r, col.Type, false)
		if whole && !retypes && !col.NewTimes && r.head.HasShape(shape) && col.T[0] >= r.keepFrom {
			s.HeadBytes += int64(s.heads.Follow(&r.head, col.T, s.reader.PackedValues(), s.Applied))
			s.noteWritten(r, col.T)
			continue
		}
		shape = r.head.Shape()
		if retypes {
			whole = s.addRetyping(r, sv)
		} else {
			whole = s.addColumn(r, sv)
		}
		whole = whole && unjudged && len(col.T) <= packed.BlockLen
	}
	return s.reader.Ordinal + uint32(len(s.reader.T))
}

// addColumn adds the new points of the reader's column to a head, and reports whether that is all of them.
func (s *State) addColumn(r *record, sv *sieve) (whole bool) {
	if sv.spelt != nil && series.IsText(r.name) {
		s.addSpelt(r, sv)
		return false
	}
	col := &s.reader.Column
	s.stored = s.heads.AppendStored(s.stored[:0], &r.head, col.T)
	if len(s.stored) == 0 && sv.passes(r, col) {
		s.HeadBytes += int64(s.heads.AddPacked(&r.head, col.T, s.reader.PackedTimes(), s.reader.PackedValues(), s.Applied))
		s.noteWritten(r, col.T)
		return true
	}
	col.V = s.reader.AppendValues(col.V[:0])
	s.fresh = sv.sift(s.fresh[:0], r, col, s.stored)
	if len(s.fresh) > 0 {
		s.t, s.v = head.AppendColumns(s.t[:0], s.v[:0], s.fresh)
		s.HeadBytes += int64(s.heads.Add(&r.head, s.t, s.v, s.Applied))
		s.noteWritten(r, s.t)
	}
	return false
}

// scratch is memory that Apply reuses.
type scratch struct {
	reader        batch.Reader
	stretches     []stretch // of the write at hand
	fragments     []head.Fragment
	places        []int
	block         head.Block
	columns       []byte
	fresh, stored []head.Point
	t             []int64
	v             []float64
}

// freeLatePoints is how many late points of a series go uncounted. So few cost a chart little, and a large fleet
// always has some.
const freeLatePoints = 64

// noteWritten is told the ascending times that a series' head has gained.
func (s *State) noteWritten(r *record, t []int64) {
	s.countInHead(r, t)
	s.noteAdded(t[0], r)
}

// countInHead adds points at ascending times to the head's counters.
func (s *State) countInHead(r *record, t []int64) {
	s.HeadPoints += int64(len(t))
	s.dense.add(r.device, len(t), r.head.MarkedPoints())
	if t[0] <= s.SealedLast && t[0] <= r.device.sealedLast {
		s.countLate(r, t)
	}
}

// sealedSpan returns the times at which a point of the series counts as late. It is right within [first, last].
func (s *State) sealedSpan(r *record, first, last int64) span {
	sealed := r.device.shelved
	if s.isAhead(sealed.last) {
		sealed = noSpan
	}
	r.hasRun(first, math.MaxInt64, func(run run) bool {
		if !s.isAhead(run.First) {
			sealed.last = max(sealed.last, run.Last)
		}
		return sealed.last >= last
	})
	if len(r.device.files) > 0 {
		sealed.first = min(sealed.first, r.device.files[0].first)
	}
	return sealed
}

func (s *State) countLate(r *record, t []int64) {
	sealed := s.sealedSpan(r, t[0], t[len(t)-1])
	from, to := head.Span(t, sealed.first, sealed.last)
	late := max(to-from, 0)
	free := min(late, freeLatePoints-int(r.late))
	r.late += uint8(free)
	s.noteLate(r.device, late-free)
}

// define returns the record of a series, which it adds if need be.
func (s *State) define(name series.Series) *record {
	r := s.index.find(name)
	if r == nil {
		s.changingRows(s.index.devices[name.Device])
		r = s.index.add(name)
		s.applyRules(r)
		s.recallLoss(r)
	}
	return r
}

// refusesAll reports whether the leader found no room for any point of the column, which then defines no series.
func (sv *sieve) refusesAll(col *batch.Column) bool {
	n := len(col.T)
	return sv.noRoom.has(col.Ordinal) && len(sv.noRoom) >= n && sv.noRoom[n-1] == col.Ordinal+uint32(n-1)
}

// passes is a quick test that sift would keep the whole column, if the head has nothing in its span.
func (sv *sieve) passes(r *record, col *batch.Column) bool {
	return !col.Repeats && sv.idle() && col.T[0] >= r.keepFrom
}
