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
//	stretch     | size uvarint, doubled, plus one for a row | a numbered part, or a row |
//	coded row   | ID of the device's first series, uvarint | points uvarint | as in a head.Sequence |
//	plain row   | ID of the device's first series, uvarint | points uvarint | as for head.ReadPlain | typeBits |
//
// The stretches are in the order of the part's columns, and a coded row's columns in the order of their names. So ordinals
// stay the same.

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
		own := data[n:][:tag>>1]
		if data = data[n+len(own):]; tag&1 == 0 {
			all = append(all, stretch{part: own})
			continue
		}
		first, n := binary.Uvarint(own)
		points, m := binary.Uvarint(own[n:])
		st, ok := stretch{first: uint32(first), points: int(points), coded: w.Coded}, false
		if w.Coded {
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

// shortener makes what the leader logs in place of a part whose series it knows, and whose columns are short.
type shortener struct {
	makesRows bool
	failed    bool // the part is to be logged as it came

	numbered batch.Numberer // the columns since the last row
	inStep   bool           // its last is the reader's previous one
	rows     []byte         // all stretches before those
	sequence head.Sequence

	roster *roster // of the columns in the coder, or nil
	name   []byte  // of the last of those
	coder  head.Coder
	line   lineFields
	record []byte
	block  head.Block
}

var shorteners = sync.Pool{New: func() any { return new(shortener) }}

func newShortener(partBytes int, makesRows bool) *shortener {
	sh := shorteners.Get().(*shortener)
	sh.makesRows, sh.failed, sh.sequence = makesRows, false, head.Sequence{}
	sh.line.known = sh.line.known[:0]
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
	if ro != sh.roster || ro != nil && bytes.Compare(col.Name, sh.name) <= 0 {
		sh.beginRow(ro)
	}
	switch {
	case ro != nil && !col.NewTimes && !sh.coder.Empty():
		sh.coder.Add(place, col.Type, nil, col.PackedValues())
	case ro != nil:
		sh.coder.Add(place, col.Type, col.T, col.PackedValues())
	case sh.inStep:
		sh.numbered.Add(col, at.id(r))
	default:
		sh.numbered.AddPacked(at.id(r), col.Type, col.T[0], times, col.PackedValues())
	}
	sh.inStep, sh.name = ro == nil, col.Name
}

// beginRow first ends the row in the coder. With nil it begins none.
func (sh *shortener) beginRow(ro *roster) {
	if last := sh.roster; last != nil {
		if row, ok := sh.coder.Row(&last.rows, last.ids[0]); ok {
			sh.addRow(&row)
		} else {
			sh.coder.Each(func(place int, as series.Type, t []int64, v []float64) {
				sh.numbered.AddPoints(last.ids[place], as, t, v)
			}, &sh.block)
		}
		sh.coder.Reset()
	}
	sh.roster = ro
}

func (sh *shortener) addRow(row *head.Row) {
	if sh.rows == nil {
		sh.rows = buffers.Get(cap(sh.numbered.Data))[:0]
	}
	sh.endNumbered()
	sh.record = binary.AppendUvarint(binary.AppendUvarint(sh.record[:0], uint64(sh.roster.ids[0])), uint64(sh.coder.Points()))
	sh.record = sh.sequence.Append(sh.record, row)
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
	sh.numbered.Data, sh.rows, sh.name = nil, nil, nil
	shorteners.Put(sh)
	return data, rows
}
