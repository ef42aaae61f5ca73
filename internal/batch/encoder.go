package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// encoder writes one Part's Data.
type encoder struct {
	body      []byte
	points    int
	names     []NameID
	nameIndex []uint32 // each of the request's names' place in names

	// Those of the previous column.
	device []byte
	t      []int64
}

func (e *encoder) reset(names int) {
	*e = encoder{body: e.body[:0], names: e.names[:0], nameIndex: filled(e.nameIndex, names), t: e.t[:0]}
}

func (e *encoder) column(device []byte, newDevice bool, name NameID, t []int64, v []float64) {
	if e.nameIndex[name] == none {
		e.nameIndex[name], e.names = uint32(len(e.names)), append(e.names, name)
	}
	tag := uint64(e.nameIndex[name]) << flagBits
	if newDevice {
		tag |= flagDevice
	}
	if !slices.Equal(t, e.t) {
		tag |= flagTimes
	}
	body := binary.AppendUvarint(e.body, tag)
	if newDevice {
		body, e.device = appendDevice(body, device, e.device), device
	}
	if tag&flagTimes != 0 {
		body, e.t = appendTimes(body, t, e.t), append(e.t[:0], t...)
	}
	e.body, e.points = appendValues(body, v), e.points+len(t)
}

// finish returns the Data in memory of its own. The names are known only now, but go first.
func (e *encoder) finish(names *dictionary) []byte {
	split := len(e.body)
	e.body = binary.AppendUvarint(append(append(e.body, magic...), version), uint64(len(e.names)))
	for _, name := range e.names {
		e.body = appendText(e.body, names.at(uint32(name)))
	}
	return bytes.Join([][]byte{e.body[split:], e.body[:split]}, nil)
}

// appendDevice leaves out the whole words that a device shares with the start of the previous one.
func appendDevice(dst, device, previous []byte) []byte {
	n, most := 0, min(len(device), len(previous), math.MaxUint8)
	for n+8 <= most && [8]byte(device[n:]) == [8]byte(previous[n:]) {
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

func appendValues(dst []byte, values []float64) []byte {
	for _, v := range values {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(v))
	}
	return dst
}

// appendTimes writes the first time as a distance from the previous column's, and then each change of step.
// The arithmetic wraps, as the reader's does.
func appendTimes(dst []byte, t, previous []int64) []byte {
	var base, step int64
	if len(previous) > 0 {
		base = previous[0]
	}
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(len(t))), t[0]-base)
	for i := 1; i < len(t); i++ {
		if next := t[i] - t[i-1]; next == step {
			dst = append(dst, 0)
		} else {
			dst, step = binary.AppendVarint(dst, next-step), next
		}
	}
	return dst
}
