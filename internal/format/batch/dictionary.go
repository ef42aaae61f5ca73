package batch

import (
	"hash/maphash"
	"unsafe"

	"github.com/shardline/shardline/internal/base/vector"
)

var seed = maphash.MakeSeed()

// dictionary numbers byte strings in order of first sight. Unlike a map it allocates nothing for a new
// string, which matters when every line of a request names another device.
type dictionary struct {
	text []byte
	ends []uint32
	// slots is an open-addressing table whose length is a power of two. A slot has a string's number plus one
	// in the bits that index the table, and the rest of its hash above them. Zero is an empty slot.
	slots []uint32
}

func (d *dictionary) len() int { return len(d.ends) }

func (d *dictionary) at(id uint32) []byte {
	if id == 0 {
		return d.text[:d.ends[0]]
	}
	return d.text[d.ends[id-1]:d.ends[id]]
}

func hashOf(s []byte) uint32 { return uint32(maphash.Bytes(seed, s)) }

// expect starts to load the slot that a string of this hash will need.
func (d *dictionary) expect(hash uint32) {
	if len(d.slots) > 0 {
		vector.Claim([]uintptr{uintptr(unsafe.Pointer(&d.slots[hash&uint32(len(d.slots)-1)]))})
	}
}

func (d *dictionary) id(s []byte, hash uint32) uint32 {
	if 2*len(d.ends) >= len(d.slots) {
		d.slots = make([]uint32, max(64, 2*len(d.slots)))
		for id := range uint32(len(d.ends)) {
			slot, high := d.find(d.at(id), hashOf(d.at(id)))
			*slot = high | (id + 1)
		}
	} else if len(d.ends) == 0 {
		clear(d.slots) // now and not in reset, as it also brings the table into this core's cache
	}
	slot, high := d.find(s, hash)
	if *slot == 0 {
		d.text = append(d.text, s...)
		d.ends = append(d.ends, uint32(len(d.text)))
		*slot = high | uint32(len(d.ends))
	}
	return *slot - high - 1
}

// find returns the string's slot, or the empty one where it belongs, and the high bits of its hash.
func (d *dictionary) find(s []byte, hash uint32) (slot *uint32, high uint32) {
	mask := uint32(len(d.slots) - 1)
	for i := hash; ; i++ {
		slot, high = &d.slots[i&mask], hash&^mask
		if *slot == 0 || *slot&^mask == high && string(d.at(*slot&mask-1)) == string(s) {
			return slot, high
		}
	}
}

func (d *dictionary) reset() { d.text, d.ends = d.text[:0], d.ends[:0] }
