package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// The leader reads each column of a part anyway. So it makes the rows, and logs them as the replicas will keep them:
//
//	stretch     | size uvarint, above the bits of its form | a part, or a row |
//	coded row   | ID of the device's first series, uvarint | points uvarint | as in a head.Sequence |
//	plain row   | ID of the device's first series, uvarint | points uvarint | as for head.ReadPlain | typeBits |
//
// The stretches are in the order of the part's columns, and a coded row's columns in the order of their names. So ordinals
// stay the same. A part is numbered, but for a device's columns from a new series on, which keep their names.

// The forms of a stretch. Unless its Write is Coded, they have one bit.
const (
	partForm = iota
	plainForm
	codedForm
)

func formBits(coded bool) int {
	if coded {
		return 2
	}
	return 1
}

// stretch is a piece of a Write's points.
type stretch struct {
	part []byte // nil for a row

	row    head.Row
	coded  bool
	first  uint32
	name   uint64 // of the reference that bindRows gives the row, or zero
	points int
	kinds  typeBits
}

// readStretches appends those of what follows a Write in the log.
func (w *Write) readStretches(all []stretch, data []byte) []stretch {
	if !w.Rows {
		return append(all, stretch{part: data})
	}
	var sequence head.Sequence
	for len(data) > 0 {
		tag, n := binary.Uvarint(data)
		own, form := data[n:][:tag>>formBits(w.Coded)], tag&(1<<formBits(w.Coded)-1)
		if data = data[n+len(own):]; form == partForm {
			all = append(all, stretch{part: own})
			continue
		}
		first, n := binary.Uvarint(own)
		points, m := binary.Uvarint(own[n:])
		st := stretch{first: uint32(first), points: int(points), coded: form == codedForm}
		var ok bool
		if st.coded {
			st.row, st.name, ok = sequence.Read(own[n+m:])
		} else {
			st.row, st.kinds, ok = head.ReadPlain(own[n+m:])
		}
		if !ok { // the log's checksums held
			panic(fmt.Sprintf("the logged row of series %d cannot be read", first))
		}
		all = append(all, st)
	}
	return all
}

// bindRows gives the coded rows of the write at hand their references. It fails if one has gone since the leader's check.
func (s *State) bindRows() bool {
	for i := range s.stretches {
		st := &s.stretches[i]
		if !st.coded {
			continue
		}
		if st.name != 0 && !s.index.byID(st.first).device.roster.rows.Bind(&st.row, st.name) {
			return false
		}
		st.kinds = st.row.Types()
		warmList(st.kinds)
	}
	return true
}

// shortener makes what the leader logs in place of a part whose columns are short, and most of whose series it knows.
type shortener struct {
	codes    bool  // it may code rows
	liveFrom int64 // see State.CodeRows
	failed   bool  // the part is to be logged as it came

	numbered batch.Numberer // the columns since the last row
	inStep   bool           // its last is the reader's previous one
	named    batch.Excerpt  // or those
	nameRoom int            // the bytes that such stretches may still take
	hasNames bool
	hasRow   bool
	rows     []byte // all stretches before those
	sequence head.Sequence
	record   []byte

	roster *roster // of the row in the making, or nil
	coding bool    // that is in the coder, and not in the draft

	coder head.Coder
	name  []byte // of its last column
	line  lineFields
	block head.Block

	draft     head.Draft
	points    int
	kinds     typeBits
	fragments []head.Fragment
}

var shorteners = sync.Pool{New: func() any { return new(shortener) }}

func (s *State) newShortener(partBytes int) *shortener {
	sh := shorteners.Get().(*shortener)
	sh.failed, sh.sequence, sh.line.known = false, head.Sequence{}, sh.line.known[:0]
	sh.nameRoom, sh.hasNames, sh.hasRow = partBytes/2, false, false
	if from := s.liveFrom.Load(); from == nil {
		sh.codes = false
	} else {
		sh.codes, sh.liveFrom = true, *from
	}
	sh.numbered, sh.inStep = batch.NewNumberer(buffers.Get(max(partBytes, buffers.Smallest))), true
	return sh
}

// CodeRows lets Lookups make coded rows, which need cluster.Version7. Those from a time on are live, and are coded only if their
// columns share their times: charts read any others a third slower than plain ones. See journal/coded-rows.md.
func (s *State) CodeRows(liveFrom int64) {
	if last := s.liveFrom.Load(); last == nil || *last != liveFrom {
		s.liveFrom.Store(new(liveFrom))
	}
}

// add takes the reader's column. r is what the cursor has found for it.
func (sh *shortener) add(col *batch.Reader, at *cursor, r *record) {
	ro, place, times := at.roster, at.place, col.PackedTimes()
	if times == nil { // beside more than a block of points, labels are few bytes
		sh.failed = true
		return
	}
	if r == nil || sh.named.Size() > 0 && !col.NewDevice {
		sh.addNamed(col)
		return
	}
	sh.endNamed()
	if col.Repeats || place >= head.MaxPlaces {
		ro = nil
	}
	if ro != sh.roster || ro != nil && !sh.takes(col.Name, place) {
		sh.endRow()
		sh.beginRow(ro, col)
	}
	switch {
	case ro == nil && sh.inStep:
		sh.numbered.Add(col, at.id(r))
	case ro == nil:
		sh.numbered.AddPacked(at.id(r), col.Type, col.T[0], times, col.PackedValues())
	case !sh.coding:
		sh.draft.Add(place, col.T[0], col.T[len(col.T)-1], times, col.PackedValues(), !col.NewTimes)
		sh.kinds.set(place, col.Type)
		sh.points += len(col.T)
	case col.NewTimes || sh.coder.Empty():
		sh.coder.Add(place, col.Type, col.T, col.PackedValues())
	default:
		sh.coder.Add(place, col.Type, nil, col.PackedValues())
	}
	sh.inStep, sh.name = ro == nil, col.Name
}

// addNamed takes a column as it came. A part with many such gains little by rows.
func (sh *shortener) addNamed(col *batch.Reader) {
	if sh.failed = !sh.codes || col.Numbered || sh.named.Size() > sh.nameRoom; sh.failed {
		return
	}
	sh.endRow()
	sh.endNumbered()
	sh.named.Add(col)
	sh.inStep, sh.hasNames = false, true
}

func (sh *shortener) endNamed() {
	if size := sh.named.Size(); size > 0 {
		sh.nameRoom, sh.record = sh.nameRoom-size, sh.named.Finish(sh.record[:0])
		sh.addStretch(sh.record, partForm)
	}
}

// takes reports whether the row in the making can have another column of its device.
func (sh *shortener) takes(name []byte, place int) bool {
	if sh.coding {
		return bytes.Compare(name, sh.name) > 0
	}
	return sh.draft.Takes(place)
}

// beginRow begins none with nil.
func (sh *shortener) beginRow(ro *roster, col *batch.Reader) {
	sh.roster, sh.coding = ro, ro != nil && sh.codes && (col.T[0] < sh.liveFrom || col.NewDevice && col.SharesTimes())
	if ro != nil && !sh.coding {
		sh.points, sh.kinds = 0, append(sh.kinds[:0], ro.kinds.upTo(min(len(ro.ids), head.MaxPlaces))...)
	}
}

// endRow adds the row in the making, or its columns.
func (sh *shortener) endRow() {
	switch {
	case sh.coding:
		sh.endCodedRow()
	case sh.roster != nil:
		sh.endPlainRow()
	}
	sh.roster, sh.coding = nil, false
}

func (sh *shortener) endCodedRow() {
	defer sh.coder.Reset()
	ids := sh.roster.ids
	if row, ok := sh.coder.Row(&sh.roster.rows, ids[0]); ok {
		sh.addRow(sh.sequence.Append(sh.beginRecord(sh.coder.Points()), &row), codedForm)
		return
	}
	sh.coder.Each(func(place int, as series.Type, t []int64, v []float64) { sh.numbered.AddPoints(ids[place], as, t, v) }, &sh.block)
}

func (sh *shortener) endPlainRow() {
	row, dense := sh.draft.Finish()
	if dense {
		sh.addRow(append(row.AppendPlain(sh.beginRecord(sh.points)), sh.kinds.upTo(row.Places())...), plainForm)
		return
	}
	sh.fragments = row.Fragments(sh.fragments)
	numberFragments(&sh.numbered, sh.fragments, sh.roster, sh.kinds)
}

// numberFragments adds those of a plain row to a numbered part.
func numberFragments(to *batch.Numberer, fragments []head.Fragment, ro *roster, kinds typeBits) {
	for i := range fragments {
		f := &fragments[i]
		to.AddPacked(ro.ids[f.Place], kinds.at(f.Place), f.First, f.Block, f.Values)
	}
}

func (sh *shortener) beginRecord(points int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(sh.record[:0], uint64(sh.roster.ids[0])), uint64(points))
}

func (sh *shortener) addRow(record []byte, form uint64) {
	sh.record, sh.hasRow = record, true
	sh.endNumbered()
	sh.addStretch(record, form)
}

func (sh *shortener) addStretch(data []byte, form uint64) {
	if sh.rows == nil {
		sh.rows = buffers.Get(cap(sh.numbered.Data) * 3 / 2)[:0]
	}
	sh.rows = append(binary.AppendUvarint(sh.rows, uint64(len(data))<<formBits(sh.codes)|form), data...)
}

func (sh *shortener) endNumbered() {
	if part := sh.numbered.Data; !sh.numbered.Empty() {
		sh.addStretch(part, partForm)
		sh.numbered = batch.NewNumberer(part)
	}
}

// finish ends the shortener's use. It gives l stretches, or else one numbered part, in memory for buffers.Put. It gives
// nothing if the part is to be logged as it came.
func (sh *shortener) finish(l *Lookups) {
	sh.endRow()
	sh.endNamed()
	if l.short, l.rows = sh.numbered.Data, sh.rows != nil; l.rows {
		sh.endNumbered()
		buffers.Put(l.short)
		l.short = sh.rows
	}
	if l.coded, l.named = sh.codes, sh.hasNames; sh.failed || sh.hasNames && !sh.hasRow {
		l.dropShort()
	}
	sh.numbered.Data, sh.rows, sh.name = nil, nil, nil
	shorteners.Put(sh)
}
