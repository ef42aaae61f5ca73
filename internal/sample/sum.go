package sample

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/exact"
)

// Sum is the count and the exact sums of the times and values of some points. Its zero value is empty,
// and it may be copied.
type Sum struct {
	n int64
	t exact.Int128
	v exact.Total
}

// Count returns the number of points.
func (s *Sum) Count() int64 { return s.n }

// Add adds a point.
func (s *Sum) Add(p Point) {
	s.n++
	s.t = s.t.Add(exact.From64(p.T))
	s.v.Add(p.V)
}

// Merge adds all points of o.
func (s *Sum) Merge(o *Sum) {
	s.n += o.n
	s.t = s.t.Add(o.t)
	s.v.Merge(&o.v)
}

// Append encodes the sum, in about 30 bytes on ordinary data.
func (s *Sum) Append(dst []byte) []byte {
	dst = binary.AppendVarint(dst, s.n)
	if s.n == 0 {
		return dst
	}
	dst = binary.AppendVarint(dst, s.t.Hi)
	dst = binary.LittleEndian.AppendUint64(dst, s.t.Lo)
	return s.v.Append(dst)
}

// Decode reads what Append wrote and returns the rest.
func (s *Sum) Decode(src []byte) ([]byte, error) {
	n, size := binary.Varint(src)
	if size <= 0 || n < 0 {
		return nil, exact.ErrEncoding
	}
	src = src[size:]
	if n == 0 {
		*s = Sum{}
		return src, nil
	}
	hi, size := binary.Varint(src)
	if size <= 0 || len(src) < size+8 {
		return nil, exact.ErrEncoding
	}
	s.n, s.t = n, exact.Int128{Hi: hi, Lo: binary.LittleEndian.Uint64(src[size:])}
	return s.v.Decode(src[size+8:])
}
