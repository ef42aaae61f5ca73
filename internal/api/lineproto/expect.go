package lineproto

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// A device sends the same keys in each line. So each known key remembers which one followed it last, and a field that
// has that key needs neither a search for its '=' nor a hash.

// expectedRoom is how many bytes are loaded from the start of a field on.
const expectedRoom = startBytes + 1 + 8

// readExpected takes fields from line[at] on, for as long as they are plain: a known key, a sound number and a comma.
// It returns the start of the first other field, which may be the last. So what a line means is still decided by parseLine.
func (p *Parser) readExpected(line []byte, at int) int {
	x, room := &p.scanner.names, line[:cap(line)]
	ids, values := p.ids, p.values
	for last := &x.lineStart; at+expectedRoom <= len(room); {
		text := (*[expectedRoom]byte)(room[at : at+expectedRoom])
		k := &x.slots[last.next%nameSlots]
		if !k.begins(text) {
			if k = x.follow(last, line[at:]); k == nil {
				break
			}
		}
		v, size := shortValue(text, k.length)
		end := at + k.length + size
		if size == 0 && at+k.length < len(line) && line[at+k.length] != '"' {
			value, valueEnd, reason := readValue(line, at+k.length)
			if reason == "" {
				v, end, size = value, valueEnd, 1
			}
		}
		if size == 0 || end >= len(line) || line[end] != ',' {
			break
		}
		ids, values = append(ids, k.idFor(p.builder, p.request).As(typeOf(line[end-1]))), append(values, v)
		last, at = k, end+1
	}
	p.ids, p.values = ids, values
	return at
}

// begins reports whether the key is short, and text begins with it and its '='.
func (k *knownName) begins(text *[expectedRoom]byte) bool {
	if uint(k.length-1) >= startBytes {
		return false
	}
	le, mask := binary.LittleEndian, &startMasks[k.length]
	differs := le.Uint64(text[0:])&mask[0] ^ le.Uint64(k.start[0:]) | (le.Uint64(text[8:])&mask[1] ^ le.Uint64(k.start[8:]))
	if k.length > 16 {
		differs |= le.Uint64(text[16:])&mask[2] ^ le.Uint64(k.start[16:]) | (le.Uint64(text[24:])&mask[3] ^ le.Uint64(k.start[24:]))
	}
	return differs == 0
}

// shortValue reads a number from text[at], after a short key, if a comma follows within eight bytes of its first digit.
// The size is zero if there is no such number.
func shortValue(text *[expectedRoom]byte, at int) (v float64, size int) {
	var sign uint64
	if text[at] == '-' {
		sign = 1
	}
	chars := binary.LittleEndian.Uint64(text[at+int(sign):])
	digits := chars ^ '0'*ones
	others := (digits | (digits + 6*ones)) & (0xf0 * ones)
	whole := uint(bits.TrailingZeros64(others)) & 56 // this and the next are in bits
	count, decimals := whole, uint(0)
	size = int(whole / 8)
	switch byte(chars >> whole) {
	case '.':
		decimals = uint(bits.TrailingZeros64(others>>whole>>8)) & 56
		digits = digits&(1<<whole-1) | digits>>8>>whole<<whole
		count, size = count+decimals, size+1+int(decimals/8)
	case 'i':
		size += 1 - int(sign) // a negative one is left to readValue, since -0i is not -0
	}
	if whole == 0 || byte(chars>>(8*uint(size))) != ',' {
		return 0, 0
	}
	v = float64(int64(eightDigits(digits<<((64-count)&63)))) / powersOfTen[decimals/8]
	return math.Float64frombits(math.Float64bits(v) | sign<<63), size + int(sign)
}
