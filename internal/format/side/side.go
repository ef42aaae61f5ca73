// Package side is the side file: summaries of the runs in one or more slice files, kept apart from the points.
//
// A side file is a sorted table of pages. Each belongs to a section, which is a number that this package gives no meaning
// to, and a reader asks only for the sections that it knows. So a new kind of summary needs no new format, and no slice
// is rewritten for it. docs/internals/grid.md draws the bytes.
package side

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

const (
	magic   = "SHSD"
	version = 1
	// saltedVersion starts the checksums from the sources too, so that no other file's bytes pass. It needs cluster.Version8.
	saltedVersion = 2

	blockBytes   = 4 << 10 // a block ends at the first new key after so many
	indexLen     = 128     // blocks in a page of the index
	keyBytes     = 13
	offsetBytes  = 8
	indexBytes   = keyBytes + offsetBytes // for each block
	sumBytes     = 4
	trailerBytes = 4 + 2 + len(magic) // the footer's size, the version and the magic
	// tailBytes is what Open reads first. In most files that is the whole footer and index.
	tailBytes = 16 << 10
)

// ErrDamaged is wrapped by every error that comes from bad bytes in a file.
var ErrDamaged = errors.New("damaged side file")

func damaged(what string, offset int64) error {
	return fmt.Errorf("%w: %s at offset %d", ErrDamaged, what, offset)
}

// Source names a slice file of a group.
type Source struct{ Job, Checksum uint64 }

// CompareSources orders sources by age.
func CompareSources(a, b Source) int {
	return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Checksum, b.Checksum))
}

// Key is what pages are sorted by. Each source may have a page with the same key.
type Key struct {
	Section uint8
	Series  uint32
	Page    int64
}

// CompareKeys gives the order of a file.
func CompareKeys(a, b Key) int {
	if x, y := uint64(a.Section)<<32|uint64(a.Series), uint64(b.Section)<<32|uint64(b.Series); x != y {
		return cmp.Compare(x, y)
	}
	return cmp.Compare(a.Page, b.Page)
}

func (k Key) append(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(append(dst, k.Section), k.Series), uint64(k.Page))
}

func keyAt(b []byte) Key {
	return Key{b[0], binary.LittleEndian.Uint32(b[1:]), int64(binary.LittleEndian.Uint64(b[5:]))}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func saltOf(sources []Source) (salt int64) {
	for _, s := range sources {
		salt = (salt + int64(s.Job) + int64(s.Checksum)) * 0x2545f4914f6cdd1d
		salt ^= salt >> 32
	}
	return salt
}

// checksum covers where the bytes lie too, so that a damaged offset cannot lead to other sound ones. The offset includes any salt.
func checksum(data []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, data)
}

// unseal returns the bytes of a unit less its checksum, if that holds.
func unseal(unit []byte, offset int64) ([]byte, bool) {
	n := len(unit) - sumBytes
	if n < 0 {
		return nil, false
	}
	return unit[:n], binary.LittleEndian.Uint32(unit[n:]) == checksum(unit[:n], offset)
}
