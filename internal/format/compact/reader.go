// Package compact is the compact form of a chart, and of what a client that refreshes one says it holds.
// docs/reference/compact-format.md draws the bytes.
//
// The same points give the same bytes on every processor. Nothing that is decoded is trusted.
package compact

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/base/vector"
)

// ErrMalformed is the error of every decoder.
var ErrMalformed = errors.New("the compact encoding is malformed or cut short")

// Origin returns the time from which the times of a chart count. It is round, so that round times stay short.
func Origin(start int64) int64 { return start - start%int64(time.Second) }

var scales = [4]int64{1, 1e3, 1e6, 1e9}

// appendNumber writes x = m * 1000^e as one varint of up to 66 bits: zigzag(m), and below it e.
func appendNumber(dst []byte, x int64) []byte {
	var scale byte
	for ; scale < 3 && x%1000 == 0; scale++ {
		x /= 1000
	}
	zigzag := vector.Zigzag(x)
	if zigzag < 32 {
		return append(dst, scale|byte(zigzag)<<2)
	}
	return binary.AppendUvarint(append(dst, scale|byte(zigzag)<<2|0x80), zigzag>>5)
}

func appendCount(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

func appendText(dst []byte, text string) []byte { return append(appendCount(dst, len(text)), text...) }

// reader decodes a message. After a failure it returns zeros.
type reader struct {
	cursor.Cursor
	block *block // nil unless points are being decoded
}

func (r *reader) err() error {
	if r.Bad {
		return ErrMalformed
	}
	return nil
}

// end is err, for a message that must have been read whole.
func (r *reader) end() error {
	if len(r.Rest) > 0 {
		r.Fail()
	}
	return r.err()
}

// count reads the number of items that follow, of which a byte holds at most perByte.
func (r *reader) count(perByte int) int {
	n := r.Uvarint()
	if n > uint64(len(r.Rest))*uint64(perByte) {
		r.Fail()
		return 0
	}
	return int(n)
}

func (r *reader) text() string { return string(r.Take(r.count(1))) }

func (r *reader) number() int64 {
	first := r.Byte()
	zigzag := uint64(first >> 2 & 31)
	if first >= 0x80 {
		zigzag |= r.Uvarint() << 5
	}
	return vector.Unzigzag(zigzag) * scales[first&3]
}
