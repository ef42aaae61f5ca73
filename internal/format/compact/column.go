package compact

import (
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/base/vector"
)

// A column is one or more integers: the first, and how each other differs from the first or from the one before.
// A difference is low + unit * field. All arithmetic wraps, so every column is lossless.
const stepwise = 0x80 // in the byte that has the fields' width

// shortColumn is the longest column that has only each integer's difference from the one before. The ends of a refresh
// are so short that a width and a unit would take more than they save.
const shortColumn = 5

// AppendColumn encodes from one to 256 integers.
func AppendColumn(dst []byte, x []int64) []byte { return appendColumn(dst, x, 0) }

// CutColumn fills x from the column of as many integers that data begins with.
func CutColumn(x []int64, data []byte) (rest []byte, err error) {
	r := reader{Cursor: cursor.At(data), block: blocks.Get().(*block)}
	defer blocks.Put(r.block)
	r.column(r.block.integers[:], len(x), 0)
	copy(x, r.block.integers[:])
	return r.Rest, r.err()
}

func appendColumn(dst []byte, x []int64, from int64) []byte {
	if len(x) <= shortColumn {
		for _, next := range x {
			dst, from = appendNumber(dst, next-from), next
		}
		return dst
	}
	dst = appendNumber(dst, x[0]-from)
	spread, steps := vector.Spreads(x)
	var f vector.Fields
	if uint64(steps.High-steps.Low) < uint64(spread.High-spread.Low) {
		spread, f.Stepwise = steps, true
	}
	f.Low = spread.Low
	span := uint64(spread.High - spread.Low)
	if span == 0 {
		return appendHead(dst, &f)
	}
	// A few differences nearly always show the unit that all of them share, and packing proves it.
	const few = 8
	for sample := x[:min(len(x), few)]; ; sample = x {
		unit := commonUnit(sample, &f, span)
		f.Divisor, f.Width = vector.NewDivisor(unit), vector.ValidWidth(bits.Len64(span/unit))
		out, size := appendNumber(appendHead(dst, &f), int64(unit)), ((len(x)-1)*f.Width+7)/8
		out = slices.Grow(out, size+vector.Overwrite)
		if vector.Pack(out[len(out):cap(out)], x, &f) <= span/unit {
			return out[:len(out)+size]
		}
	}
}

func appendHead(dst []byte, f *vector.Fields) []byte {
	head := byte(f.Width)
	if f.Stepwise {
		head |= stepwise
	}
	return appendNumber(append(dst, head), f.Low)
}

// commonUnit returns the greatest divisor of unit that also divides the differences, less f.Low.
func commonUnit(x []int64, f *vector.Fields, unit uint64) uint64 {
	for i, from := 1, x[0]; i < len(x) && unit > 1; i++ {
		unit = gcd(uint64(x[i]-from-f.Low), unit)
		if f.Stepwise {
			from = x[i]
		}
	}
	return unit
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// column reads n integers into the start of dst, which has room for vector.Lanes more. If dst is nil it passes over them.
func (r *reader) column(dst []int64, n int, from int64) {
	if n <= shortColumn {
		for i := range n {
			from += r.number()
			if dst != nil {
				dst[i] = from
			}
		}
		return
	}
	first, head := from+r.number(), r.Byte()
	p := vector.Packing{Base: r.number(), Width: int(head &^ stepwise)}
	if p.Width > 0 {
		p.Unit = r.number()
	}
	fields := r.Rest
	r.Take(p.Size(n - 1))
	if p.Width != vector.ValidWidth(p.Width) {
		r.Fail()
	}
	if dst == nil || r.Bad {
		return
	}
	if size := p.Size(n - 1); len(fields) < size+vector.Overread {
		copy(r.block.padded[:], fields[:size])
		fields = r.block.padded[:]
	}
	dst[0] = first
	if head&stepwise == 0 {
		p.Base += first
	}
	rest := dst[1:n]
	vector.Unpack(rest, fields, &p)
	if head&stepwise != 0 {
		vector.Accumulate(dst[:n])
	}
}
