package slice

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/shardline/shardline/internal/model/spell"
)

// A run of text has no pyramid. It is blocks of blockLen points, each of two units: its codes, and its long strings.
const (
	blockLen  = 16 * LeafLen
	columnLen = 4 * LeafLen // a block's columns are cut into pieces of this length
)

var compressor = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(256<<10)) // the options are valid
	return e
})

// AddText is Add for a series of text. It keeps the strings until the next block is full.
func (b *Builder) AddText(id uint32, t []int64, all []string) {
	if len(t) == 0 {
		return
	}
	if id < b.run.id {
		panic("slice: series IDs out of order")
	}
	if b.run.n == 0 || id != b.run.id {
		b.endRun()
		b.beginRun(id, t[0])
		b.run.text = true
	}
	for i, at := range t {
		if b.run.n == 1 {
			b.step = at - b.run.last
		}
		if b.run.n > 0 && at <= b.run.last {
			panic("slice: times out of order")
		}
		b.run.even = b.run.even && (b.run.n == 0 || at-b.run.last == b.step)
		b.run.n, b.run.last = b.run.n+1, at
		if b.t, b.strings = append(b.t, at), append(b.strings, all[i]); len(b.t) == blockLen {
			b.endBlock()
		}
	}
}

func (b *Builder) endBlock() {
	var (
		ends, picks []int64 // of each span of one string
		codes, long []byte
		places      = map[string]int64{}
	)
	for i, s := range b.strings {
		if i+1 < len(b.strings) && b.strings[i+1] == s {
			continue
		}
		if _, known := places[s]; !known {
			places[s], codes = int64(len(places)), appendFloat(codes, spell.Code(s))
			if len(s) > spell.ShortBytes {
				long = append(le.AppendUint16(long, uint16(len(s))), s...)
			}
		}
		ends, picks = append(ends, int64(i+1)), append(picks, places[s])
	}
	b.reserve(len(b.t)*16 + len(long))
	unit := le.AppendUint16(le.AppendUint16(b.data, uint16(len(ends))), uint16(len(places)))
	for _, column := range [...][]int64{b.t, ends, picks} {
		for piece := range slices.Chunk(column, columnLen) {
			unit = b.encoder.appendIntegers(unit, piece)
		}
	}
	b.endUnit(append(unit, codes...))
	if len(long) > 0 {
		b.endUnit(compressor().EncodeAll(long, b.data))
	} else {
		b.starts = append(b.starts, len(b.data))
	}
	clear(b.strings)
	b.t, b.strings = b.t[:0], b.strings[:0]
}

// endUnit takes the file with one more unit of text after it.
func (b *Builder) endUnit(data []byte) {
	start, u := len(b.data), unitID{index: len(b.starts)}
	b.starts, b.data = append(b.starts, start), appendChecksum(data, start, u.seed(b.run.key))
}

// EndText ends the last run if it is of text, so that Size counts all its strings. The file is the same without that.
func (b *Builder) EndText() {
	if b.run.text {
		b.endRun()
		b.run = Run{id: b.run.id}
	}
}

// Size returns the bytes of the file so far.
func (b *Builder) Size() int { return len(b.data) }
