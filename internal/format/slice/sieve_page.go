package slice

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// A sieve's shape. Its points lie in blocks, whose length is the sieve's own.
const (
	groupBits = 4
	blockBits = 8

	// GroupBlocks is how many blocks share a range of slopes.
	GroupBlocks = 1 << groupBits
	// PageBlocks is how many blocks a page of a sieve has. The last may have fewer.
	PageBlocks = 1 << blockBits
	// MaxPageCandidates is the most candidates that it has.
	MaxPageCandidates = maxColumn
	// MaxBlockBits bounds Sieve.BlockBits.
	MaxBlockBits = 11

	sieveHeadSize = 34 // three times, a value and a count
)

// SievePage is a decoded page of a sieve. Its blocks and points count from its own first.
type SievePage struct {
	T []int64 // with V, the candidates
	V []float64

	first, n    int // the run's points that it covers
	blocks      int
	bits        uint8
	start, next int64 // the time of the first point, and of the one after the last
	step        int64 // zero unless the times are evenly spaced
	base        float64
	slopes      [PageBlocks / GroupBlocks]struct{ low, high float64 } // scaled
	level       [PageBlocks / 8]byte
	starts      [PageBlocks + 1]int64 // of each block's candidates
	values      running

	// These are for uneven times.
	times  running
	firsts [PageBlocks + 1]int64 // each block's first time
	warps  [PageBlocks]int64     // how many points a guess at a rank from those can be off, less one
	places []int64               // each candidate's index in its block

	code       detailCode
	keys, ends []int64
	details    []byte
}

// Blocks returns the number of blocks.
func (p *SievePage) Blocks() int { return p.blocks }

// Start returns the index in T and V of block b's first candidate. Start(Blocks()) is len(T).
func (p *SievePage) Start(b int) int { return int(p.starts[b]) }

// Covers returns the indexes [i, j) of block b's points in the run.
func (p *SievePage) Covers(b int) (i, j int) {
	i = b << (p.bits % 64)
	return p.first + i, p.first + min(i+1<<(p.bits%64), p.n)
}

// Serves reports whether the blocks [a, b] were sifted for all the scaled slopes from low to high.
func (p *SievePage) Serves(a, b int, low, high float64) bool {
	for _, s := range p.slopes[a>>groupBits : b>>groupBits+1] {
		if !(s.low <= low && high <= s.high) {
			return false
		}
	}
	return true
}

// LevelAt reports whether every point of the blocks [a, b] is known to have the value v.
func (p *SievePage) LevelAt(a, b int, v float64) bool {
	for k := a; k <= b; k++ {
		if p.level[k/8]>>(k%8)&1 == 0 {
			return false
		}
	}
	// Each such block has the value before it, so a candidate of any of them, or of such neighbours, tells it.
	for a > 0 && p.Start(a) == p.Start(b+1) && p.level[(a-1)/8]>>((a-1)%8)&1 != 0 {
		a--
	}
	return p.Start(a) < p.Start(b+1) && p.V[p.Start(a)] == v
}

// Detail decodes a block's detail into dst. found is false if the page has none of that kind.
func (p *SievePage) Detail(dst *Detail, b int, kind DetailKind) (found bool, err error) {
	key := int64(b*detailKinds + int(kind))
	k := Search(p.keys, key)
	if k == len(p.keys) || p.keys[k] != key {
		return false, nil
	}
	from, to := int64(0), p.ends[k]
	if k > 0 {
		from = p.ends[k-1]
	}
	start := blockStart{index: int32(b << p.bits), t: p.firsts[b]}
	if p.step != 0 {
		start.t = p.start + int64(start.index)*p.step
	}
	if from < 0 || from > to || to > int64(len(p.details)) || p.Start(b) >= len(p.V) {
		return false, damaged("detail", p.first)
	}
	if start.v = p.V[p.Start(b)]; !p.code.decodeDetail(dst, p.details[from:to], start) {
		return false, damaged("detail", p.first)
	}
	return true, nil
}

// resized returns n numbers with the room that vector.Unpack needs.
func resized[T any](x []T, n int) []T { return slices.Grow(x[:0], n+vector.Lanes)[:n] }

// decode reads a page whose first, n and bits are set.
func (p *SievePage) decode(c *cursor) bool {
	p.blocks = (p.n-1)>>p.bits + 1
	groups := (p.blocks-1)>>groupBits + 1
	head := c.take(sieveHeadSize + 8*groups + 1)
	if head == nil {
		return false
	}
	p.start, p.next, p.step = int64(le.Uint64(head)), int64(le.Uint64(head[8:])), int64(le.Uint64(head[16:]))
	p.base = float(head[24:]) * vector.Scale
	for k := range groups {
		s := head[sieveHeadSize+8*k:]
		p.slopes[k].low = float64(math.Float32frombits(le.Uint32(s))) * vector.Scale
		p.slopes[k].high = float64(math.Float32frombits(le.Uint32(s[4:]))) * vector.Scale
	}
	clear(p.level[:])
	copy(p.level[:], c.take(int(head[len(head)-1])))
	if p.step < 0 || !p.values.decode(c, p.blocks) {
		return false
	}
	if p.step == 0 {
		if !p.times.decode(c, p.blocks) || !c.column(p.firsts[:p.blocks], 0) || !c.column(p.warps[:p.blocks], 0) {
			return false
		}
		p.firsts[p.blocks] = p.next
	}
	return p.decodeDetails(c) && p.decodeCandidates(c, int(le.Uint16(head[32:])))
}

// decodeDetails copies the details, and decodes only their list.
func (p *SievePage) decodeDetails(c *cursor) bool {
	count := c.take(2)
	if count == nil {
		return false
	}
	n := min(int(le.Uint16(count)), PageBlocks*detailKinds)
	if p.keys, p.ends = resized(p.keys, n), resized(p.ends, n); n == 0 {
		return true
	}
	code := c.take(detailCodeSize)
	if code == nil || !c.column(p.keys, 0) || !c.column(p.ends, 0) || uint64(p.ends[n-1]) > uint64(c.end-c.at) {
		return false
	}
	p.code.decode(code)
	p.details = resized(p.details, int(p.ends[n-1]))
	copy(p.details, c.take(len(p.details)))
	return true
}

func (p *SievePage) decodeCandidates(c *cursor, n int) bool {
	if n > MaxPageCandidates {
		return false
	}
	if p.T, p.V = resized(p.T, n), resized(p.V, n); n == 0 {
		clear(p.starts[:])
		return c.at == c.end
	}
	if !c.column(p.starts[1:p.blocks+1], 0) || p.Start(p.blocks) != n {
		return false
	}
	if p.places = resized(p.places, n); p.step == 0 && !c.column(p.places, 0) {
		return false
	}
	return c.points(p.T, p.V)
}
