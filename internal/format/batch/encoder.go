package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/spell"
)

// encoder writes one Part's Data.
type encoder struct {
	body        []byte
	headerRoom  int // the bytes that body keeps free at its start
	points      int
	first, last int64
	names       []NameID
	nameIndex   []uint32 // by NameID
	strings     spell.Book
	lists       bool // it writes listingVersion
	listed      int  // the fieldList.number that the Part has last listed

	// Those of the previous column.
	device  []byte
	t, ownT []int64
}

// keptBodyBytes is the size from which a body is handed over, and not copied and reused.
const keptBodyBytes = 1 << 20

// reset starts a Part of about so many points.
func (e *encoder) reset(names *dictionary, points int, lists bool) {
	room := len(magic) + 1 + binary.MaxVarintLen32*(1+2*names.len()) + 2*len(names.text)
	*e = encoder{
		body: buffers.Grow(e.body[:0], room+9*points+points/8)[:room], headerRoom: room,
		names: e.names[:0], nameIndex: filled(e.nameIndex, 2*names.len()), ownT: e.ownT, first: math.MaxInt64, last: math.MinInt64,
		lists: lists,
	}
}

// indexOf returns a name's index in the Part, to which it adds the name if need be.
func (e *encoder) indexOf(name NameID) uint32 {
	if e.nameIndex[name] == none {
		e.nameIndex[name], e.names = uint32(len(e.names)), append(e.names, name)
		if e.lists {
			e.nameIndex[name]++
		}
	}
	return e.nameIndex[name]
}

func (e *encoder) column(device []byte, newDevice bool, name NameID, t []int64, v []float64) {
	tag := uint64(e.indexOf(name)) << flagBits
	if newDevice {
		tag |= flagDevice
	}
	if !slices.Equal(t, e.t) {
		tag |= flagTimes
	}
	body := binary.AppendUvarint(roomFor(e.body, 9*len(t)), tag)
	if newDevice {
		body, e.device = appendDevice(body, device, e.device), device
	}
	if tag&flagTimes != 0 {
		body, e.t = appendTimes(body, t, e.t), t
		e.first, e.last = min(e.first, t[0]), max(e.last, t[len(t)-1])
	}
	e.body, e.points = packed.AppendValues(body, v), e.points+len(t)
}

// copyTimes lets the caller reuse the times that it gave to column.
func (e *encoder) copyTimes() {
	e.ownT = buffers.Append(e.ownT[:0], e.t)
	e.t = e.ownT
}

// finish returns the Data in memory of its own.
func (e *encoder) finish(names *dictionary) []byte {
	// The names are known only now, but go first. They are written at the start, and moved up to the columns.
	header := binary.AppendUvarint(append(append(e.body[:0], magic...), version), uint64(len(e.names)))
	for _, name := range e.names {
		text, mark := names.at(name.number()), name.kind().Mark()
		header = append(append(binary.AppendUvarint(header, uint64(len(text)+len(mark))), text...), mark...)
		if mark != "" {
			header[len(magic)] = typedVersion
		}
	}
	if e.lists {
		header[len(magic)] = listingVersion
	}
	data := e.body[e.headerRoom-len(header):]
	copy(data, header)
	if len(data) < keptBodyBytes {
		return bytes.Clone(data)
	}
	e.body = nil
	return data
}

// appendDevice leaves out the whole words that a device shares with the start of the previous one.
func appendDevice(dst, device, previous []byte) []byte {
	n, most := 0, min(len(device), len(previous), math.MaxUint8)
	for n+8 <= most && binary.LittleEndian.Uint64(device[n:]) == binary.LittleEndian.Uint64(previous[n:]) {
		n += 8
	}
	if n == 0 {
		return appendText(dst, device)
	}
	dst = binary.AppendUvarint(dst, uint64(2+len(device)-n))
	return append(append(dst, sharedStart, byte(n)), device[n:]...)
}

func appendText(dst, text []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// appendTimes writes full blocks and then one that is not, which may be empty. The first counts from the previous
// column's first time, and each other from the time before it.
func appendTimes(dst []byte, t, previous []int64) []byte {
	var base int64
	if len(previous) > 0 {
		base = previous[0]
	}
	for ; len(t) >= packed.BlockLen; t = t[packed.BlockLen:] {
		dst, base = packed.AppendTimes(dst, t[:packed.BlockLen], base), t[packed.BlockLen-1]
	}
	return packed.AppendTimes(dst, t, base)
}
