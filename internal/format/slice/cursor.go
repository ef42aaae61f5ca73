package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// cursor reads a unit. The bytes go on for vector.Overread past its end, so a field may be loaded first
// and its place checked after.
type cursor struct {
	b       []byte
	at, end int
	from    int    // the unit's offset in its file
	ahead   []byte // to prefetch while the points are decoded
	share   int    // how much of it the next column takes
}

// take returns the next n bytes, or nil if the unit has fewer.
func (c *cursor) take(n int) []byte {
	if c.end-c.at < n {
		return nil
	}
	c.at += n
	return c.b[c.at-n : c.at]
}

// expectAnother has the unit after this one prefetched, as if it were about as long.
func (c *cursor) expectAnother() {
	if 2*c.end+256 < len(c.b) {
		c.ahead = c.b[c.end : 2*c.end+256]
	}
}

// lowBytes masks the first few bytes of a number.
var lowBytes = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// columnHeadBytes is how many bytes head may load.
const columnHeadBytes = 64

// columnHead begins with what comes before a column's fields.
type columnHead [columnHeadBytes]byte

func (h *columnHead) size() int { return 3 + int(h[1]&15+h[1]>>4+h[2]&15) }

// line returns a grouped column's step in units.
func (h *columnHead) line() (base, step, unit int64) {
	a, b := uint(h[1]&15), uint(h[1]>>4)
	return vector.Unzigzag(le.Uint64(h[3:]) & lowBytes[a]), vector.Unzigzag(le.Uint64(h[3+a:]) & lowBytes[b]),
		int64(le.Uint64(h[3+a+b:])&lowBytes[h[2]&15]) + 1
}

func (h *columnHead) setGroups(g *vector.Groups) {
	g.Least, g.CodeBits, g.Stepwise = h[0]&^(flagGrouped|flagStepwise), h[2]>>4, h[0]&flagStepwise != 0
}

// head reads what comes before a column's fields. A plain column is described by p alone.
func (c *cursor) head(p *vector.Packing, g *vector.Groups) (isGrouped bool) {
	head := (*columnHead)(c.b[c.at:])
	p.Base, p.Step, p.Unit = head.line()
	c.at += head.size()
	if head[0]&flagGrouped == 0 {
		p.Width = int(head[0])
		return false
	}
	p.Step *= p.Unit
	head.setGroups(g)
	return true
}

// groups decodes the fields of a grouped column.
func (c *cursor) groups(dst []int32, g *vector.Groups) bool {
	if c.at > c.end || len(dst) == 0 {
		return false
	}
	c.at += g.Decode(dst, c.b[c.at:], c.end-c.at)
	return c.at <= c.end
}

// smallColumn decodes the low 32 bits of len(dst) integers, which is quicker. dst has room for vector.PaddedGroups.
// spare has room for as many whole ones, and may be overwritten.
func (c *cursor) smallColumn(dst []int32, spare []int64) bool {
	var p vector.Packing
	var g vector.Groups
	start := c.at
	if isGrouped := c.head(&p, &g); isGrouped && p.Unit == 1 || !isGrouped && p.Width == 0 {
		g.Start, g.Step = int32(p.Base), int32(p.Step)
		return c.groups(dst, &g)
	}
	c.at = start
	ok := c.column(spare[:len(dst)], 0)
	for i := len(dst) - 1; i >= 0; i-- { // the dst of a whole leaf may be the vector.Tail of spare
		dst[i] = int32(spare[i])
	}
	return ok
}

// column decodes len(dst) integers, or the values that they stand for in m. dst needs capacity as for
// vector.Unpack.
func (c *cursor) column(dst []int64, m mode) bool {
	var p vector.Packing
	var g vector.Groups
	isGrouped := c.head(&p, &g)
	if c.at > c.end {
		return false
	}
	p.Decimal, p.Digits = m&modeDecimal != 0, uint8(m&modeDigits)
	p.Ahead, c.ahead = c.ahead[:c.share], c.ahead[c.share:]
	g.Ahead = p.Ahead
	switch fields := c.b[c.at:]; {
	case !isGrouped:
		c.at += p.Size(len(dst))
		if c.at > c.end || p.Width != vector.ValidWidth(p.Width) {
			return false
		}
		if m.isSingle() && p.Width == 0 && p.Step == 0 {
			p.Base, m = singleToBits(p.Base), 0
		}
		vector.Unpack(dst, fields, &p)
	case len(dst) == 0:
		return false
	case m.isSingle() && p.Unit == 1:
		g.Start, g.Step = int32(p.Base), int32(p.Step)
		c.at += g.Unpack(dst, fields, c.end-c.at, nil)
		return c.at <= c.end
	default:
		c.at += g.Unpack(dst, fields, c.end-c.at, &p)
	}
	if m.isSingle() {
		for i, k := range dst {
			dst[i] = singleToBits(k)
		}
	}
	return c.at <= c.end
}

func singleToBits(k int64) int64 {
	return int64(math.Float64bits(float64(math.Float32frombits(uint32(k)))))
}

// skip passes over a column of n integers.
func (c *cursor) skip(n int) bool {
	head := c.b[c.at : c.at+3]
	c.at += 3 + int(head[1]&15+head[1]>>4+head[2]&15)
	if head[0]&flagGrouped == 0 {
		c.at += (n*int(head[0]) + 7) >> 3
	} else if c.at <= c.end {
		g := vector.Groups{Least: head[0] &^ (flagGrouped | flagStepwise), CodeBits: head[2] >> 4}
		c.at += g.Size(n, c.b[c.at:], c.end-c.at)
	}
	return c.at <= c.end
}
