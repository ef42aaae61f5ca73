package state

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/storage/head"
)

// The leader reads each column of a part anyway. So it makes the rows, and logs them as the replicas will keep them:
//
//	stretch   | size uvarint, doubled, plus one for a row | a numbered part, or a row |
//	row       | ID of the device's first series, uvarint | points uvarint | head.Row | typeBits |
//
// The stretches are in the order of the part's columns, so ordinals stay the same.

// stretch is one of a Write that has Rows.
type stretch struct {
	part []byte

	row    head.Row
	first  uint32
	points int // zero if it is no row
	kinds  typeBits
}

// stretches goes through what follows a Write in the log.
func (w *Write) stretches(data []byte) func(yield func(stretch) bool) {
	return func(yield func(stretch) bool) {
		if !w.Rows {
			yield(stretch{part: data})
			return
		}
		for rest := data; len(rest) > 0; {
			var st stretch
			if st, rest = readStretch(rest); !yield(st) {
				return
			}
		}
	}
}

func readStretch(data []byte) (st stretch, rest []byte) {
	tag, n := binary.Uvarint(data)
	data, rest = data[n:][:tag>>1], data[n:][tag>>1:]
	if tag&1 == 0 {
		return stretch{part: data}, rest
	}
	first, n := binary.Uvarint(data)
	points, m := binary.Uvarint(data[n:])
	row, kinds, ok := head.ReadRow(data[n+m:])
	if !ok { // the log's checksums held
		panic(fmt.Sprintf("the logged row of series %d cannot be read", first))
	}
	return stretch{row: row, first: uint32(first), points: int(points), kinds: kinds}, rest
}

// numberFragments adds those of a row to a numbered part.
func numberFragments(to *batch.Numberer, fragments []head.Fragment, ro *roster, kinds typeBits) {
	for i := range fragments {
		f := &fragments[i]
		to.AddPacked(ro.ids[f.Place], kinds.at(f.Place), f.First, f.Block, f.Values)
	}
}

// shortener makes what the leader logs in place of a part whose series it knows, and whose columns are short.
type shortener struct {
	makesRows bool
	failed    bool // the part is to be logged as it came

	numbered batch.Numberer // the columns since the last row
	inStep   bool           // its last is the reader's previous one
	rows     []byte         // all stretches before those

	roster    *roster // of the row in the draft, or nil
	draft     head.Draft
	points    int
	kinds     typeBits
	record    []byte
	fragments []head.Fragment
}

var shorteners = sync.Pool{New: func() any { return new(shortener) }}

func newShortener(partBytes int, makesRows bool) *shortener {
	sh := shorteners.Get().(*shortener)
	sh.makesRows, sh.failed = makesRows, false
	sh.numbered, sh.inStep = batch.NewNumberer(buffers.Get(max(partBytes, buffers.Smallest))), true
	return sh
}

// add takes the reader's column. r is what the cursor has found for it.
func (sh *shortener) add(col *batch.Reader, at *cursor, r *record) {
	ro, place, times := at.roster, at.place, col.PackedTimes()
	if r == nil || times == nil { // beside more than a block of points, labels are few bytes
		sh.failed = true
		return
	}
	if !sh.makesRows || col.Repeats || place >= head.MaxPlaces {
		ro = nil
	}
	if ro != sh.roster || ro != nil && !sh.draft.Takes(place) {
		sh.beginRow(ro)
	}
	switch {
	case ro != nil:
		sh.draft.Add(place, col.T[0], col.T[len(col.T)-1], times, col.PackedValues(), !col.NewTimes)
		sh.kinds.set(place, col.Type)
		sh.points += len(col.T)
	case sh.inStep:
		sh.numbered.Add(col, at.id(r))
	default:
		sh.numbered.AddPacked(at.id(r), col.Type, col.T[0], times, col.PackedValues())
	}
	sh.inStep = ro == nil
}

// beginRow first ends the row in the draft. With nil it begins none.
func (sh *shortener) beginRow(ro *roster) {
	if sh.roster != nil {
		if row, dense := sh.draft.Finish(); dense {
			sh.addRow(&row)
		} else {
			sh.fragments = row.Fragments(sh.fragments)
			numberFragments(&sh.numbered, sh.fragments, sh.roster, sh.kinds)
		}
	}
	if sh.roster, sh.points = ro, 0; ro != nil {
		sh.kinds = append(sh.kinds[:0], ro.kinds.upTo(min(len(ro.ids), head.MaxPlaces))...)
	}
}

func (sh *shortener) addRow(row *head.Row) {
	if sh.rows == nil {
		sh.rows = buffers.Get(cap(sh.numbered.Data) * 3 / 2)[:0]
	}
	sh.endNumbered()
	sh.record = binary.AppendUvarint(binary.AppendUvarint(sh.record[:0], uint64(sh.roster.ids[0])), uint64(sh.points))
	sh.record = append(row.Append(sh.record), sh.kinds.upTo(row.Places())...)
	sh.rows = append(binary.AppendUvarint(sh.rows, uint64(len(sh.record))<<1|1), sh.record...)
}

func (sh *shortener) endNumbered() {
	if part := sh.numbered.Data; !sh.numbered.Empty() {
		sh.rows = append(binary.AppendUvarint(sh.rows, uint64(len(part))<<1), part...)
		sh.numbered = batch.NewNumberer(part)
	}
}

// finish ends the shortener's use. It returns stretches, or else one numbered part, in memory for buffers.Put.
func (sh *shortener) finish() (data []byte, rows bool) {
	sh.beginRow(nil)
	if data, rows = sh.numbered.Data, sh.rows != nil; rows {
		sh.endNumbered()
		buffers.Put(data)
		data = sh.rows
	}
	sh.numbered.Data, sh.rows = nil, nil
	shorteners.Put(sh)
	return data, rows
}
