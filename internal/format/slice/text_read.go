package slice

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/spell"
)

// maxStringBytes is the most that a block's long strings take, with their lengths.
const maxStringBytes = blockLen * (2 + spell.MaxBytes)

var decompressor = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxStringBytes)) // the option is valid
	return d
})

// IsText reports whether the run's values are the codes of strings.
func (r *Run) IsText() bool { return r.text }

// Levels returns the height of the run's pyramid.
func (r *Run) Levels() int {
	if r.text {
		return 0
	}
	return LevelsFor(r.n)
}

func (r *Run) blocks() int { return (r.n + blockLen - 1) / blockLen }

// textBlock is a decoded block, without its long strings.
type textBlock struct {
	t, ends, picks []int64
	v, codes       []float64

	leaf    []byte // see openText
	encoder encoder
}

// textUnit returns a checked copy of a unit.
func (r *Reader) textUnit(index, maxSize int) (cursor, error) {
	at := r.run.table + index*offsetSize
	b, err := r.run.file.bytes(at, at+2*offsetSize, 0, Summary)
	if err != nil {
		return cursor{}, err
	}
	from, to := uint40(b), uint40(b[offsetSize:])
	if from+crcSize >= to || to > min(r.run.table, from+maxSize) {
		return cursor{}, damaged("table", at)
	}
	unit := make([]byte, 0, to-from+2*vector.Overread)
	if err := r.run.file.each(from, to, r.run.table, Points, func(piece []byte) { unit = append(unit, piece...) }); err != nil {
		return cursor{}, err
	}
	if !checksumOK(unit, unitID{index: index}.seed(r.run.key)) {
		return cursor{}, damaged("unit", from)
	}
	return cursor{b: unit[:cap(unit)], end: len(unit) - crcSize, from: from}, nil
}

func (r *Reader) textBlock(index int) (*textBlock, error) {
	if r.blockKey == index+1 {
		return r.block, nil
	}
	if r.blockKey = 0; r.block == nil {
		r.block = new(textBlock)
	}
	c, err := r.textUnit(2*index, maxUnitSize)
	if err != nil {
		return nil, err
	}
	if !r.block.decode(&c, min(blockLen, r.run.n-index*blockLen)) {
		return nil, damaged("block of text", c.from)
	}
	r.blockKey = index + 1
	return r.block, nil
}

func (b *textBlock) decode(c *cursor, n int) bool {
	counts := c.take(4)
	if counts == nil {
		return false
	}
	spans, distinct := int(le.Uint16(counts)), int(le.Uint16(counts[2:]))
	if !c.pieces(&b.t, n) || !c.pieces(&b.ends, spans) || !c.pieces(&b.picks, spans) {
		return false
	}
	b.codes, b.v = b.codes[:0], b.v[:0]
	for codes := c.take(8 * distinct); len(codes) > 0; codes = codes[8:] {
		b.codes = append(b.codes, float(codes))
	}
	for k, end := range b.ends {
		if end > int64(n) || end <= int64(len(b.v)) || uint64(b.picks[k]) >= uint64(len(b.codes)) {
			return false
		}
		for code := b.codes[b.picks[k]]; len(b.v) < int(end); {
			b.v = append(b.v, code)
		}
	}
	return len(b.v) == n
}

// pieces decodes one of a block's columns.
func (c *cursor) pieces(dst *[]int64, n int) bool {
	*dst = slices.Grow((*dst)[:0], n+LeafLen)[:n]
	for at := 0; at < n; at += columnLen {
		if !c.column((*dst)[at:min(at+columnLen, n)], 0) {
			return false
		}
	}
	return true
}

// openText sets c to the leaf that a run of numbers would have, so that one code reads both.
func (r *Reader) openText(c *cursor, u unitID) {
	b, err := r.textBlock(u.index * LeafLen / blockLen)
	if r.err = err; err != nil {
		return
	}
	from := u.index * LeafLen % blockLen
	to := from + r.leafLen(u.index)
	b.leaf = b.encoder.appendPoints(b.leaf[:0], b.t[from:to], b.v[from:to])
	c.end = len(b.leaf)
	b.leaf = append(appendChecksum(b.leaf, 0, u.seed(r.run.key)), noUnit[:]...)
	c.b = b.leaf
}

// readText is Read for a run of text.
func (r *Reader) readText(t []int64, v []float64, i int) error {
	for at := 0; at < len(v); {
		b, err := r.textBlock((i + at) / blockLen)
		if err != nil {
			return err
		}
		skip := (i + at) % blockLen
		if t != nil {
			copy(t[at:len(v)], b.t[skip:])
		}
		at += copy(v[at:], b.v[skip:])
	}
	return nil
}

// rankInBlocks bisects them, from the one at hand.
func (r *Reader) rankInBlocks(t int64) (int, error) {
	low, high := 0, r.run.blocks()
	for index := max(r.blockKey-1, 0); low < high; index = (low + high) / 2 {
		switch b, err := r.textBlock(index); {
		case err != nil:
			return 0, err
		case t < b.t[0]:
			high = index
		case t > b.t[len(b.t)-1]:
			low = index + 1
		default:
			return index*blockLen + Search(b.t, t), nil
		}
	}
	return min(low*blockLen, r.run.n), nil
}

// blockStrings returns the string of each of a block's codes.
func (r *Reader) blockStrings(index int, codes []float64, admit func(bytes int64) error) ([]string, error) {
	var long []byte
	if slices.ContainsFunc(codes, spell.IsLong) {
		c, err := r.textUnit(2*index+1, 2*maxStringBytes)
		if err != nil {
			return nil, err
		}
		if header := new(zstd.Header); admit != nil && header.Decode(c.b[:c.end]) == nil {
			if err := admit(int64(min(header.FrameContentSize, maxStringBytes))); err != nil {
				return nil, err
			}
		}
		if long, err = decompressor().DecodeAll(c.b[:c.end], nil); err != nil {
			return nil, damaged("strings", c.from)
		}
	}
	all := make([]string, len(codes))
	for k, code := range codes {
		if !spell.IsLong(code) {
			all[k] = spell.Short(code)
			continue
		}
		if len(long) < 2 || len(long) < 2+int(le.Uint16(long)) {
			return nil, damaged("strings", r.run.table)
		}
		end := 2 + int(le.Uint16(long))
		all[k], long = string(long[2:end]), long[end:]
	}
	return all, nil
}

// EachText calls f with each point of a run of text in [first, last]. Given some sorted times, it may skip the blocks that have none.
// admit, if not nil, is told the size of each block's long strings before they are unpacked, and its error ends the walk.
func (r *Run) EachText(first, last int64, only []int64, admit func(bytes int64) error, f func(t int64, code float64, s string)) error {
	if !r.text {
		return fmt.Errorf("the run of series %d is not of text", r.id)
	}
	reader := r.reader()
	defer readers.Put(reader)
	for next, index := first, -1; index < r.blocks()-1; {
		if len(only) > 0 {
			if only = only[Search(only, max(next, r.first)):]; len(only) == 0 {
				break
			}
			next = only[0]
		}
		if max(next, r.first) > min(last, r.last) {
			break
		}
		rank, err := reader.Rank(next)
		if err != nil {
			return err
		}
		index = rank / blockLen
		b, err := reader.textBlock(index)
		if err != nil {
			return err
		}
		next = b.t[len(b.t)-1] + 1
		all, err := reader.blockStrings(index, b.codes, admit)
		if err != nil {
			return err
		}
		span := 0
		for k, t := range b.t {
			if int64(k) == b.ends[span] {
				span++
			}
			if first <= t && t <= last {
				f(t, b.v[k], all[b.picks[span]])
			}
		}
	}
	return nil
}

// AppendStrings appends the string of each of some points, which ascend and come from the runs. erased may be nil.
func AppendStrings(dst []string, runs []Run, t []int64, erased func(run int, t int64) bool) ([]string, error) {
	from := len(dst)
	dst = append(dst, make([]string, len(t))...)
	for k := 0; k < len(runs) && len(t) > 0; k++ {
		i := 0
		err := runs[k].EachText(t[0], t[len(t)-1], nil, nil, func(at int64, _ float64, s string) {
			for t[i] < at {
				i++
			}
			if t[i] == at && (erased == nil || !erased(k, at)) {
				dst[from+i] = s
			}
		})
		if err != nil {
			return dst, err
		}
	}
	return dst, nil
}
