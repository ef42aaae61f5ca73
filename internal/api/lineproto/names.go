package lineproto

import (
	"bytes"
	"encoding/binary"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// nameTable turns field keys into names. It keeps the keys of earlier requests, as a fleet's are all the same.
// It has open addressing, is at most half full, and holds only keys that mean the same wherever they stand: they need
// no unescaping, and begin with no blank, which would be skipped before a line's first field.
type nameTable struct {
	slots [nameSlots]knownName
	used  int
	text  []byte

	lineStart knownName // only its next is used
}

const (
	nameSlotBits = 10
	nameSlots    = 1 << nameSlotBits
	startBytes   = 32

	hashEven, hashOdd = 0x1e3779b97f4a7c15, 0x42b2ae3d27d4eb4f
)

// knownName fills a cache line.
type knownName struct {
	start   [startBytes]byte // of the key and its '=', filled up with zeros
	tail    uint64           // the last bytes of a longer key
	length  int              // with the '='; zero in a free slot
	request uint64           // for which id holds
	id      batch.NameID
	next    uint32 // the slot of the key that followed it last; only a guess
}

// words is a start, in registers.
type words struct{ a, b, c, d uint64 }

func wordsOf(start *[startBytes]byte) words {
	le := binary.LittleEndian
	return words{le.Uint64(start[0:]), le.Uint64(start[8:]), le.Uint64(start[16:]), le.Uint64(start[24:])}
}

// startMasks has, for each length, the bits of a start that are in use.
var startMasks = func() (masks [startBytes + 1][startBytes / 8]uint64) {
	for n := range masks {
		for i := range n {
			masks[n][i/8] |= 0xff << (i % 8 * 8)
		}
	}
	return masks
}()

// read returns the name at the start of text, and its length with the '='. The length is zero if there is no key.
func (x *nameTable) read(b *batch.Builder, request uint64, text []byte) (batch.NameID, int, error) {
	slot, n, tail := x.find(text)
	if n <= 1 {
		return 0, 0, errField
	}
	k := &x.slots[slot]
	switch {
	case k.length > 0 && n <= startBytes:
		return k.idFor(b, request), n, nil
	case k.length > 0 && k.request == request && bytes.Equal(b.NameText(k.id), text[:n-1]):
		return k.id, n, nil
	}
	id, n, err := x.readAny(b, text)
	if err == nil && len(x.text) == n-1 && skipBlanks(text, 0) == 0 {
		key := knownName{tail: tail, length: n, request: request, id: id}
		copy(key.start[:], text[:n])
		x.keep(k, &key)
	}
	return id, n, err
}

// find returns the slot of the key at the start of text, or the free one where it belongs. n is its length with the '='.
func (x *nameTable) find(text []byte) (slot uint32, n int, tail uint64) {
	n = bytes.IndexByte(text, '=') + 1
	w, mask := wordsOf(window(text)), &startMasks[min(n, startBytes)]
	w = words{w.a & mask[0], w.b & mask[1], w.c & mask[2], w.d & mask[3]}
	if n > startBytes {
		tail = binary.LittleEndian.Uint64(text[n-8:])
	}
	for i := ((w.a^w.c)*hashEven + (w.b^w.d^tail)*hashOdd) >> (64 - nameSlotBits); ; i++ {
		if k := &x.slots[i%nameSlots]; k.length == 0 || wordsOf(&k.start) == w && k.tail == tail {
			return uint32(i % nameSlots), n, tail
		}
	}
}

// follow returns the short key at the start of text, and expects it after another from now on. It returns nil if it is not known.
func (x *nameTable) follow(last *knownName, text []byte) *knownName {
	slot, n, _ := x.find(text)
	if n > startBytes || x.slots[slot].length == 0 {
		return nil
	}
	last.next = slot
	return &x.slots[slot]
}

func (x *nameTable) keep(slot, key *knownName) {
	if slot.length == 0 {
		x.used++
	}
	*slot = *key
	if x.used > nameSlots/2 {
		clear(x.slots[:])
		x.used = 0
	}
}

// idFor is for a key that fits in its start.
func (k *knownName) idFor(b *batch.Builder, request uint64) batch.NameID {
	if k.request != request {
		k.define(b, request)
	}
	return k.id
}

func (k *knownName) define(b *batch.Builder, request uint64) {
	k.id, k.request = b.Name(k.start[:k.length-1]), request
}

func (x *nameTable) readAny(b *batch.Builder, text []byte) (batch.NameID, int, error) {
	var n int
	x.text, n = token(x.text[:0], text, 0, keyStops, nameEscapes)
	if n == 0 || n == len(text) || text[n] != '=' {
		return 0, 0, errField
	}
	if err := series.CheckName(x.text); err != nil {
		return 0, n + 1, err
	}
	return b.Name(x.text), n + 1, nil
}

// window returns the start of text, and then any bytes.
func window(text []byte) *[startBytes]byte {
	if cap(text) < startBytes {
		text = append(make([]byte, 0, startBytes), text...)
	}
	return (*[startBytes]byte)(text[:startBytes])
}
