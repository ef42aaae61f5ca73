package batch

import "hash/maphash"

var seed = maphash.MakeSeed()

// dictionary numbers byte strings in order of first sight. Unlike a map it allocates nothing for a new
// string, which matters when every line of a request names another device.
type dictionary struct {
	text  []byte
	ends  []uint32
	slots []slot // open addressing; the length is a power of two
}

type slot struct {
	hash   uint32
	idPlus uint32 // the string's number plus one; zero is an empty slot
}

func (d *dictionary) len() int { return len(d.ends) }

func (d *dictionary) at(id uint32) []byte {
	if id == 0 {
		return d.text[:d.ends[0]]
	}
	return d.text[d.ends[id-1]:d.ends[id]]
}

func (d *dictionary) id(s []byte) uint32 {
	if 2*len(d.ends) >= len(d.slots) {
		d.grow()
	}
	hash, mask := uint32(maphash.Bytes(seed, s)), uint32(len(d.slots)-1)
	i := hash & mask
	for ; d.slots[i].idPlus != 0; i = (i + 1) & mask {
		if found := d.slots[i]; found.hash == hash && string(d.at(found.idPlus-1)) == string(s) {
			return found.idPlus - 1
		}
	}
	d.text = append(d.text, s...)
	d.ends = append(d.ends, uint32(len(d.text)))
	d.slots[i] = slot{hash, uint32(len(d.ends))}
	return uint32(len(d.ends) - 1)
}

func (d *dictionary) grow() {
	old := d.slots
	d.slots = make([]slot, max(64, 4*len(old)))
	mask := uint32(len(d.slots) - 1)
	for _, s := range old {
		if s.idPlus == 0 {
			continue
		}
		i := s.hash & mask
		for d.slots[i].idPlus != 0 {
			i = (i + 1) & mask
		}
		d.slots[i] = s
	}
}

func (d *dictionary) reset() {
	d.text, d.ends = d.text[:0], d.ends[:0]
	clear(d.slots)
}
