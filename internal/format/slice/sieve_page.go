package slice

import (
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/base/vector"
)

// A sieve's shape. Its points lie in blocks, whose length is the sieve's own.
const (
	groupBits = 4
	blockBits = 9

	// GroupBlocks is how many blocks share a range of slopes.
	GroupBlocks = 1 << groupBits
	// PageBlocks is how many blocks a page of a sieve has. The last may have fewer.
	PageBlocks = 1 << blockBits
	// MaxGroupCandidates is the most candidates that a group of blocks has.
	MaxGroupCandidates = 24 * GroupBlocks
	// MaxSievedTime bounds the magnitude of the times in a run with sieves, so that none of their arithmetic overflows.
	MaxSievedTime = 1 << 62
	// MaxBlockBits bounds Sieve.BlockBits.
	MaxBlockBits = 11

	pageGroups    = PageBlocks / GroupBlocks
	sieveHeadSize = 34 // three times, a value and a count
)

// SievePage is a decoded page of a sieve. Its blocks and points count from its own first.
type SievePage struct {
	T []int64 // with V, the candidates
	V []float64

	index               int
	first, n            int // the run's points that it covers
	blocks              int
	bits                uint8
	start, next         int64   // the time of the first point, and of the one after the last
	step                int64   // zero unless the times are evenly spaced
	pace                float64 // one over such a step
	base                float64
	slopes              [4 * pageGroups]byte // as they are stored
	level               [PageBlocks / 8]byte
	values              running
	each                float64 // one over the length of a whole block
	begin, end          Mark
	placed, placedBlock int // the First and Block of the last mark

	// These are for uneven times.
	times     running
	blockPace float64               // blocks per nanosecond
	firsts    [PageBlocks + 1]int64 // each block's first time
	warps     smalls                // how many points a guess at a rank from those can be off, less one
	places    smalls                // how far each candidate's index in its block is from that guess

	links []int32 // a LinkKind for each candidate, or none
	arcs  *arcs   // if its sieve has them

	code       detailCode
	keys, ends []int32
	details    []byte
}

// Origin returns the time and the scaled value from which the page's sums count.
func (p *SievePage) Origin() (t int64, v float64) { return p.start, p.base }

func (p *SievePage) firstOf(b int) int64 {
	if p.step == 0 {
		return p.firsts[b]
	}
	return p.start + int64(b<<(p.bits%64))*p.step
}

// Covers returns the indexes [i, j) of block b's points in the run.
func (p *SievePage) Covers(b int) (i, j int) {
	i = b << (p.bits % 64)
	return p.first + i, p.first + min(i+1<<(p.bits%64), p.n)
}

// Serves reports whether the blocks [a, b] were sifted for all the scaled slopes from low to high.
func (p *SievePage) Serves(a, b int, low, high float64) bool {
	low, high = low/vector.Scale, high/vector.Scale
	for group := a >> groupBits; group <= b>>groupBits; group++ {
		s := le.Uint32(p.slopes[uint(group)%pageGroups*4:])
		if !(float64(math.Float32frombits(s<<16)) <= low && high <= float64(math.Float32frombits(s&^math.MaxUint16))) {
			return false
		}
	}
	return true
}

// BlocksBetween returns the first and last of the page's blocks that the points between two marks touch. A mark of
// another page stands for this one's start or end.
func (p *SievePage) BlocksBetween(from, to *Mark) (a, b int) {
	b = p.blocks - 1
	if from.Page == p.index {
		a = from.Block
	}
	if to.Page == p.index {
		b = to.Block
	}
	return a, b
}

// LevelAt reports whether all the page's points between two marks are known to have the value v.
func (p *SievePage) LevelAt(from, to *Mark, v float64) bool {
	if len(p.links) > 0 {
		return p.IsOnLine(&Link{V: v}, from, to)
	}
	a, b := p.BlocksBetween(from, to)
	for k := a; k <= b; k++ {
		if p.level[k/8]>>(k%8)&1 == 0 {
			return false
		}
	}
	// Each such block has the value before it, so a candidate of any of them, or of such neighbours, tells it.
	k := len(p.T) - 1
	if b+1 < p.blocks {
		k = Search(p.T, p.firstOf(b+1)) - 1
	}
	for k >= 0 && a > 0 && p.T[k] < p.firstOf(a) && p.level[(a-1)/8]>>((a-1)%8)&1 != 0 {
		a--
	}
	return k >= 0 && p.T[k] >= p.firstOf(a) && p.V[k] == v
}

// Detail decodes into dst what a detail of a mark's block has inside the bucket.
// found is false if the page has none of that kind.
func (p *SievePage) Detail(dst *Detail, m *Mark, kind DetailKind) (found bool, err error) {
	b, candidate := m.Block, m.First
	k, found := find(p.keys, int32(b*detailKinds+int(kind)))
	if !found {
		return false, nil
	}
	from, to := int32(0), p.ends[k]
	if k > 0 {
		from = p.ends[k-1]
	}
	start := blockStart{index: int32(b << p.bits), t: p.firstOf(b)}
	if from < 0 || from > to || int(to) > len(p.details) || candidate >= len(p.T) {
		return false, damaged("detail", p.first)
	}
	start.v = p.V[candidate]
	if !p.code.decodeDetail(dst, p.details[from:to], start) {
		return false, damaged("detail", p.first)
	}
	n := sort.Search(len(dst.T), func(k int) bool {
		return m.Timed && dst.T[k] >= m.Time || !m.Timed && p.first+int(dst.indexes[k]) >= m.Rank
	})
	if kind&Ending != 0 {
		dst.keep(0, n)
	} else {
		dst.keep(n, len(dst.T))
	}
	return true, nil
}

// endOfTime follows a page's candidates, for vector.Ranks.
var endOfTime = [vector.RankWindow]int64(slices.Repeat([]int64{math.MaxInt64}, vector.RankWindow))

// find is slices.BinarySearch with no branch to mispredict, for keys that are not negative.
func find(keys []int32, key int32) (at int, found bool) {
	for n := len(keys); n > 1; n -= n / 2 {
		at += n / 2 & int((keys[at+n/2-1]-key)>>31)
	}
	return at, at < len(keys) && keys[at] == key
}

// smalls is a decoded column of small numbers. If all are the same, as is usual on a steady clock, it holds only a few.
type smalls struct {
	x    []int32
	mask int // for an index
}

func (s *smalls) at(i int) int32 { return s.x[i&s.mask] }

func (s *smalls) resize(n int) []int32 {
	s.x, s.mask = resized(s.x, n), -1
	return s.x
}

func (s *smalls) decode(c *cursor, n int, spare []int64) bool {
	head := (*columnHead)(c.b[c.at:])
	if head[0] != 0 || head[1]>>4 != 0 { // it has fields, or a step
		return c.smallColumn(s.resize(n), spare)
	}
	base, _, _ := head.line()
	x := int32(base)
	*(*[4]int32)(s.resize(4)), s.mask, c.at = [4]int32{x, x, x, x}, 0, c.at+head.size()
	return c.at <= c.end
}

// resized returns n numbers with the room that decoding needs.
func resized[T any](x []T, n int) []T { return slices.Grow(x[:0], n+vector.GroupLen)[:n] }

// decode reads a page whose first, n and bits are set.
func (p *SievePage) decode(c *cursor, hasArcs bool) bool {
	p.blocks = (p.n-1)>>p.bits + 1
	groups := (p.blocks-1)>>groupBits + 1
	head := c.take(sieveHeadSize + 4*groups + 1)
	if head == nil {
		return false
	}
	p.start, p.next, p.step = int64(le.Uint64(head)), int64(le.Uint64(head[8:])), int64(le.Uint64(head[16:]))
	p.base, p.pace = float(head[24:])*vector.Scale, 1/float64(max(p.step, 1))
	copy(p.slopes[:], head[sieveHeadSize:len(head)-1])
	clear(p.level[:])
	copy(p.level[:], c.take(int(head[len(head)-1])))
	p.T = resized(p.T, PageBlocks*detailKinds) // spare until the candidates come
	if p.step < 0 || !p.values.decode(c, p.blocks, p.T) {
		return false
	}
	if p.step == 0 {
		if !p.times.decode(c, p.blocks, p.T) || !c.column(p.firsts[:p.blocks], 0) || !p.warps.decode(c, p.blocks, p.T) {
			return false
		}
		p.firsts[p.blocks], p.blockPace = p.next, paceOf(p.n, p.start, p.next)/float64(int(1)<<p.bits)
	}
	p.each, p.placed, p.placedBlock = 1/float64(int(1)<<p.bits), 0, 0
	p.setEnds()
	if hasArcs {
		if p.arcs == nil {
			p.arcs = new(arcs)
		}
		if !p.arcs.decode(c, p, p.T) {
			return false
		}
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
	p.keys, p.ends = resized(p.keys, n), resized(p.ends, n)
	if n == 0 {
		return true
	}
	code := c.take(detailCodeSize)
	if code == nil || !c.smallColumn(p.keys, p.T) || !c.smallColumn(p.ends, p.T) || uint(p.ends[n-1]) > uint(c.end-c.at) {
		return false
	}
	p.code.decode(code, p.step)
	p.details = resized(p.details, int(p.ends[n-1]))
	copy(p.details, c.take(len(p.details)))
	return true
}

func (p *SievePage) decodeCandidates(c *cursor, count int) bool {
	n := count &^ flagLinks
	if n > MaxGroupCandidates*PageBlocks/GroupBlocks {
		return false
	}
	p.T, p.V = resized(p.T, n+vector.RankWindow)[:n], resized(p.V, n)
	p.places.resize(0)
	p.links = p.links[:0]
	if count&flagLinks != 0 {
		p.links = resized(p.links, n)
		if n == 0 || !c.smallColumn(p.links, p.T) {
			return false
		}
	}
	if n > 0 && (p.step == 0 && !p.places.decode(c, n, p.T) || !c.points(p.T, p.V)) {
		return false
	}
	*(*[vector.RankWindow]int64)(p.T[n : n+vector.RankWindow]) = endOfTime
	return c.at == c.end
}
