package slice

import (
	"sort"

	"github.com/shardline/shardline/internal/base/vector"
)

// A tier's guide has a record for each PageLen leaves: their first time, their offset and their sizes. It takes a
// quarter of the table's bytes, and lies beside the sieves. Nothing checks it but the leaves that it leads to.
const guideHead = 8 + offsetSize

func (t *tier) guideRecord() int { return guideHead + PageLen*int(t.guideBits)/8 }

// guidePage is a decoded record.
type guidePage struct {
	ends  [PageLen]int64 // of its leaves, from start
	start int
}

// guideSlots is enough records for the edges of the two buckets that a search has open.
const guideSlots = 4

// guideCache holds a Reader's last records.
type guideCache struct {
	keys  [guideSlots]uint // one more than the index held
	pages [guideSlots]guidePage
}

// held returns the record of a leaf, or nil.
func (c *guideCache) held(leaf int) *guidePage {
	if index := uint(leaf) / PageLen; c.keys[index%guideSlots] == index+1 {
		return &c.pages[index%guideSlots]
	}
	return nil
}

func (g *guidePage) end(leaf int) int { return g.start + int(g.ends[uint(leaf)%PageLen]) }

func (r *Reader) guideRecord(index int) ([]byte, error) {
	t := &r.run.tier
	at := t.guide + index*t.guideRecord()
	return r.run.bytes(at, at+t.guideRecord(), t.leaves, Summary)
}

// locateLeaves returns the offsets of the leaves [a, b).
func (r *Reader) locateLeaves(a, b int) (from, to int, err error) {
	if t := &r.run.tier; b-a > PageLen { // the records between will be needed too
		from, to = r.run.place(t.guide+max(a-1, 0)/PageLen*t.guideRecord(), t.guide+((b-1)/PageLen+1)*t.guideRecord())
		r.run.file.ahead(from, to, Summary)
	}
	from, err = r.leafEnd(a - 1)
	if err == nil {
		to, err = r.leafEnd(b - 1)
	}
	return from, to, err
}

func (r *Reader) locateInHead(page int) (from, to int, err error) {
	t := &r.run.tier
	at := t.guide - 4*(t.headPages+1-page)
	b, err := r.run.bytes(at, at+8, 0, Summary)
	if err != nil {
		return 0, 0, err
	}
	return t.head + int(le.Uint32(b)), t.head + int(le.Uint32(b[4:])), nil
}

// leafEnd returns the offset after a leaf, and for leaf -1 that of the first.
func (r *Reader) leafEnd(leaf int) (int, error) {
	t := &r.run.tier
	if leaf < 0 {
		return t.leaves, nil
	}
	if leaf+1 == r.firsts[1] {
		return t.leavesEnd, nil
	}
	if g := r.guide.held(leaf); g != nil {
		return g.end(leaf), nil
	}
	index := leaf / PageLen
	b, err := r.guideRecord(index)
	if err != nil {
		return 0, err
	}
	vector.Prefetch(b[t.guideRecord():min(len(b), 4*t.guideRecord())])
	g := &r.guide.pages[index%guideSlots]
	r.guide.keys[index%guideSlots], g.start = uint(index)+1, t.leaves+uint40(b[8:])
	vector.Unpack(g.ends[:], b[guideHead:], &vector.Packing{Base: int64(t.leastLeaf), Unit: 1, Width: int(t.guideBits)})
	vector.Accumulate(g.ends[:])
	return g.end(leaf), nil
}

// guessLeaf returns the leaf that would hold a time of the run if times were even within each record of the guide.
// An error only makes the guess bad, and is met again.
func (r *Reader) guessLeaf(t int64) int {
	const recordLen = PageLen * LeafLen
	records := unitsAt(1, r.run.n)
	timeOf := func(k int) int64 {
		if k < records {
			if b, err := r.guideRecord(k); err == nil {
				return int64(le.Uint64(b))
			}
		}
		return r.run.last
	}
	k := int(share(r.run.first, t, r.run.last)*float64(r.run.n-1)) / recordLen
	for tries := 0; tries < 4 && k > 0 && timeOf(k) > t; tries++ {
		k--
	}
	for tries := 0; tries < 4 && k+1 < records && timeOf(k+1) <= t; tries++ {
		k++
	}
	if timeOf(k) > t || timeOf(k+1) < t {
		k = sort.Search(records-1, func(k int) bool { return timeOf(k+1) > t })
	}
	return (k*recordLen + int(share(timeOf(k), t, timeOf(k+1))*float64(min(recordLen, r.run.n-k*recordLen)-1))) / LeafLen
}

// share returns how far t is on the way from first to last, from 0 to 1.
func share(first, t, last int64) float64 {
	return min(1, float64(uint64(t-first))/float64(max(1, uint64(last-first))))
}

// improveGuess looks for the leaf of a time among the others of a record, by the heads of their columns alone. It stops
// at one that is not in memory. A head is not checked, so the result is still a guess.
func (r *Reader) improveGuess(guess int, t int64) int {
	low := guess &^ (PageLen - 1)
	high := min(low+PageLen, r.firsts[1])
	if _, err := r.leafEnd(low); err != nil || high-low <= 1 {
		return guess
	}
	g, leaf := r.guide.held(low), max(guess, low+1)
	for stride := 1; high-low > 1; stride *= 2 {
		if leaf <= low || leaf >= high {
			leaf = (low + high) / 2
		}
		var c cursor
		if at := g.end(leaf - 1); at >= 0 && at < r.run.table {
			c.b = r.run.file.peek(at, at+columnHeadBytes)
		}
		if len(c.b) < columnHeadBytes {
			return min(max(guess, low), high-1)
		}
		var p vector.Packing
		c.head(&p, new(vector.Groups))
		if p.Base <= t {
			low, leaf = leaf, leaf+stride
		} else {
			high, leaf = leaf, leaf-stride
		}
	}
	return low
}

// rankByGuide is Rank for a time within a run that has a tier. It reads only leaves, and those near the right one.
func (r *Reader) rankByGuide(t int64) (int, error) {
	low, high := 0, r.firsts[1] // the leaves before low are earlier than t, and those from high on are not
	index, stride := r.guessLeaf(t), 1
	r.readAround(index, index)
	index = r.improveGuess(index, t)
	for low < high {
		times, err := r.leafTimes(index)
		switch {
		case err != nil:
			return 0, err
		case t > times[len(times)-1]:
			low, index = index+1, index+stride
		case t < times[0]:
			high, index = index, index-stride
		default:
			return index*LeafLen + Search(times, t), nil
		}
		stride *= 2
		if index < low || index >= high {
			index = (low + high) / 2
		}
	}
	return min(low*LeafLen, r.run.n), nil
}
