package side

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/base/vector"
)

// ReadAt fills dst from an offset of a file.
type ReadAt func(dst []byte, offset int64) error

// Table is a file's footer. It is safe for concurrent use.
type Table struct {
	Sources     []Source // sorted
	Least, Most uint32   // of the series that have pages

	blocks    int
	blocksEnd int64
	salt      int64
	roots     []Key // the first of each page of the index
}

const (
	footerHeadBytes = 8 + 4*4
	sourceBytes     = 16
	indexPageBytes  = indexLen*indexBytes + offsetBytes + sumBytes
)

// Open reads the footer of a file of some size.
func Open(read ReadAt, size int64) (*Table, error) {
	le, tail := binary.LittleEndian, make([]byte, min(size, tailBytes))
	if len(tail) < trailerBytes {
		return nil, damaged("the file ends", size)
	}
	if err := read(tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	tail, trailer := tail[:len(tail)-trailerBytes], tail[len(tail)-trailerBytes:]
	length := int64(le.Uint32(trailer))
	at := size - int64(trailerBytes) - length
	format := le.Uint16(trailer[4:])
	if string(trailer[6:]) != magic || format != version && format != saltedVersion || at < 0 {
		return nil, damaged("no trailer of this version", size-int64(trailerBytes))
	}
	if length > int64(len(tail)) {
		tail = make([]byte, length)
		if err := read(tail, at); err != nil {
			return nil, err
		}
	}
	footer, ok := unseal(tail[int64(len(tail))-length:], at)
	if !ok || len(footer) < footerHeadBytes {
		return nil, damaged("bad footer", at)
	}
	t := &Table{blocksEnd: int64(le.Uint64(footer)), blocks: int(le.Uint32(footer[8:])), Least: le.Uint32(footer[12:]), Most: le.Uint32(footer[16:])}
	sources, pages, rest := int(le.Uint32(footer[20:])), (t.blocks+indexLen-1)/indexLen, footer[footerHeadBytes:]
	if len(rest) != sources*sourceBytes+pages*keyBytes || t.blocksEnd < 0 || t.blocksEnd != at-int64(t.blocks*indexBytes+pages*(offsetBytes+sumBytes)) {
		return nil, damaged("a footer that does not fit the file", at)
	}
	for b := range slices.Chunk(rest[:sources*sourceBytes], sourceBytes) {
		t.Sources = append(t.Sources, Source{le.Uint64(b), le.Uint64(b[8:])})
	}
	if format == saltedVersion {
		t.salt = saltOf(t.Sources)
	}
	for b := range slices.Chunk(rest[sources*sourceBytes:], keyBytes) {
		t.roots = append(t.roots, keyAt(b))
	}
	return t, nil
}

// Scanner reads pages. Its zero value is ready, and reuse avoids allocation.
type Scanner struct {
	// The series of a dashboard lie side by side in the same few files, and so share their pages of the index.
	recent [6]checkedPage
	turn   int // the oldest of those
	blocks []byte
}

type checkedPage struct {
	table *Table // nil if the bytes are not sound
	page  int
	bytes [indexPageBytes]byte
}

// Visit is given a page, and the index of its source. The bytes are valid only during the call.
type Visit func(key Key, source int, data []byte)

// Scan visits the pages with keys from first to last, in order. That takes one read of the index and one of the pages,
// unless they lie across two pages of the index.
func (s *Scanner) Scan(t *Table, read ReadAt, first, last Key, visit Visit) error {
	from, to := reach(len(t.roots), func(i int) Key { return t.roots[i] }, first, last)
	for page := from; page < to; page++ {
		index, err := s.readIndex(t, read, page)
		if err != nil {
			return err
		}
		if err := s.scanBlocks(t, read, index, first, last, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scanner) readIndex(t *Table, read ReadAt, page int) (indexPage, error) {
	n, at := min(indexLen, t.blocks-page*indexLen), t.blocksEnd+int64(page*indexPageBytes)
	size := n*indexBytes + offsetBytes
	for i := range s.recent {
		if known := &s.recent[i]; known.table == t && known.page == page {
			return known.bytes[:size], nil
		}
	}
	kept := &s.recent[s.turn]
	s.turn, kept.table = (s.turn+1)%len(s.recent), nil
	index := kept.bytes[:size+sumBytes]
	if err := read(index, at); err != nil {
		return nil, err
	}
	index, ok := unseal(index, at+t.salt)
	if !ok {
		return nil, damaged("bad page of the index", at)
	}
	kept.table, kept.page = t, page
	return index, nil
}

// Offset returns the bytes of the blocks that begin before a key.
func (s *Scanner) Offset(t *Table, read ReadAt, key Key) (int64, error) {
	page, _ := slices.BinarySearchFunc(t.roots, key, CompareKeys)
	if page == 0 {
		return 0, nil
	}
	index, err := s.readIndex(t, read, page-1)
	if err != nil {
		return 0, err
	}
	return index.offset(sort.Search(index.len(), func(i int) bool { return CompareKeys(index.key(i), key) >= 0 })), nil
}

// reach returns which of n stretches may have keys from first to last, given the first key of each.
func reach(n int, key func(int) Key, first, last Key) (from, to int) {
	upTo := func(k Key) int { return sort.Search(n, func(i int) bool { return CompareKeys(key(i), k) > 0 }) }
	from, to = max(upTo(first)-1, 0), upTo(last)
	return from, to
}

type indexPage []byte

func (p indexPage) len() int      { return len(p) / indexBytes }
func (p indexPage) key(i int) Key { return keyAt(p[i*indexBytes:]) }

// offset returns where block i begins, or for len where the last one ends.
func (p indexPage) offset(i int) int64 {
	return int64(binary.LittleEndian.Uint64(p[min(i*indexBytes+keyBytes, len(p)-offsetBytes):]))
}

func (s *Scanner) scanBlocks(t *Table, read ReadAt, index indexPage, first, last Key, visit Visit) error {
	from, to := reach(index.len(), index.key, first, last)
	if from < to && index.key(from).Section < first.Section { // no block spans two
		from++
	}
	if from >= to {
		return nil
	}
	for i := from; i < to; i++ {
		if index.offset(i) < 0 || index.offset(i) > index.offset(i+1) || index.offset(i+1) > t.blocksEnd {
			return damaged("a block out of place", index.offset(i))
		}
	}
	start := index.offset(from)
	s.blocks = slices.Grow(s.blocks[:0], int(index.offset(to)-start))[:index.offset(to)-start]
	if err := read(s.blocks, start); err != nil {
		return err
	}
	for i := from; i < to; i++ {
		block, ok := unseal(s.blocks[index.offset(i)-start:index.offset(i+1)-start], index.offset(i)+t.salt)
		if !ok || !scanBlock(block, index.key(i), len(t.Sources), first, last, visit) {
			return damaged("bad block", index.offset(i))
		}
	}
	return nil
}

func scanBlock(block []byte, key Key, sources int, first, last Key, visit Visit) (ok bool) {
	for len(block) > 0 {
		var fields [4]uint64
		for i := range fields {
			x, n := binary.Uvarint(block)
			if n <= 0 {
				return false
			}
			fields[i], block = x, block[n:]
		}
		series, page, source, size := fields[0], fields[1], fields[2], fields[3]
		if source >= uint64(sources) || size > uint64(len(block)) {
			return false
		}
		key.Series, key.Page = key.Series+uint32(series), key.Page+vector.Unzigzag(page)
		if CompareKeys(key, last) > 0 {
			break
		}
		if CompareKeys(key, first) >= 0 {
			visit(key, int(source), block[:size:size])
		}
		block = block[size:]
	}
	return true
}

// Bytes returns the memory that the Scanner keeps.
func (s *Scanner) Bytes() int { return len(s.recent)*indexPageBytes + cap(s.blocks) }
