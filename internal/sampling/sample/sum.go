package sample

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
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

// Remove takes out a point that was added.
func (s *Sum) Remove(p Point) {
	s.n--
	s.t = s.t.Sub(exact.From64(p.T))
	s.v.Add(-p.V)
}

// Values returns the sum of the values.
func (s *Sum) Values() *exact.Total { return &s.v }

// AddPoints adds any number of points in time order.
func (s *Sum) AddPoints(t []int64, v []float64) {
	for i := 0; i < len(t); i += vector.MaxLen {
		j := min(i+vector.MaxLen, len(t))
		s.addAll(t[i:j], v[i:j])
	}
}

// addAll adds one or more points in time order.
func (s *Sum) addAll(t []int64, v []float64) {
	wrapped, _, _ := vector.Moments(t, v)
	s.addWrapped(t, v, wrapped)
}

// addEven is addAll for evenly spaced points.
func (s *Sum) addEven(t []int64, v []float64) {
	n := len(t)
	s.addWrapped(t, v, int64(n)*t[0]+(t[min(1, n-1)]-t[0])*int64(n*(n-1)/2))
}

// addWrapped takes the sum of the times modulo 2^64.
func (s *Sum) addWrapped(t []int64, v []float64, wrapped int64) {
	s.n += int64(len(t))
	s.t = s.t.Add(exact.SumRising(t, wrapped))
	s.v.AddAll(v)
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

// Sum sets dst to the sum of the points between two edges.
func (p *Part) Sum(dst *Sum, start, end int) {
	defer func() {
		if p.err != nil {
			dst.n = int64(max(end-start, 1))
		}
	}()
	*dst = (Sum{})
	if p.err != nil {
		return
	}
	defer p.catch()
	p.addBetween(dst, start, end)
}

func (p *Part) addBetween(dst *Sum, start, end int) {
	if start < 0 || end < 0 { // the edges' leaves come in one read with the rest
		var buffer [2]share
		for _, s := range p.appendShares(buffer[:0], start, end, nil) {
			p.addExactly(dst, p.spanOf(&s))
		}
		return
	}
	for _, s := range p.spansOf(start, end) {
		p.addExactly(dst, s)
	}
}

// addExactly decodes at most the two leaves that the span's ends cut, unless reading all its leaves takes fewer reads.
func (p *Part) addExactly(dst *Sum, s span) {
	level := s.levelsFor(s.j - s.i)
	if s.j <= s.run.HeadLen() {
		level = min(level, 1)
	} else if s.readLeaves(s.i, s.j) {
		level = 0
	}
	p.stretches = p.stretches[:0]
	p.addCover(s, level, 0)
	for _, c := range p.stretches[:min(len(p.stretches), 8)] { // let the cache misses overlap
		switch {
		case c.level > 0:
			page, _, _ := c.place()
			c.open().PrefetchSums(c.level, page)
		case !c.isLoose():
			c.open().Prefetch(0, c.i/slice.LeafLen)
		}
	}
	dst.addStretchs(p.stretches)
}

func (s *Sum) addStretchs(stretches []stretch) {
	for _, c := range stretches {
		if c.level == 0 && c.run.Even() {
			s.addEven(c.points(c.i, c.j))
			continue
		}
		if c.level == 0 {
			s.addAll(c.points(c.i, c.j))
			continue
		}
		page, a, b := c.place()
		sums, err := c.open().Sums(c.level, page)
		must(err)
		sums.AddTo(&s.t, &s.v, a, b)
		s.n += int64(c.j - c.i)
	}
}
