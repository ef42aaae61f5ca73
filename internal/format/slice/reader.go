package slice

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// A Reader keeps enough decoded units for two neighbouring buckets, which is as far as LTTB looks ahead.
const (
	leafSlots = 4
	pageSlots = 4
	sumsSlots = 4
)

// Reader decodes the units of one run and keeps the last few. What it returns is valid until the next
// call. It is for one goroutine, and reuse avoids allocation.
type Reader struct {
	run      Run
	step     uint64 // between points, if they are evenly spaced
	top      int
	firsts   [maxLevels + 2]int // the place in the table of each level's first unit
	tableEnd int
	err      error // why the unit last opened could not be read

	leaves     [leafSlots]*Outline
	leafKeys   [leafSlots]int // one more than the index held
	leafClock  int
	lastLeaf   int // the slot last used
	pages      [maxLevels + 1]*pageCache
	lastRanked int             // the level 1 page in which Rank last ended
	streamed   int             // the leaf after those last read in turn
	later      []byte          // to prefetch while the next leaf is decoded
	times      *[LeafLen]int64 // for Ranks
	timesKey   int             // one more than their leaf
	named      rows            // of the leaf last opened that has any
	nextBlock  int             // the offset after the rows last decoded
	clock      *clockScratch
	guide      guideCache
	sieve      *sieveCache
	block      *textBlock
	blockKey   int // one more than its index
}

type pageCache struct {
	pageKeys   [pageSlots]int // one more than the index held
	sumsKeys   [sumsSlots]int
	outlineKey int
	outline    Outline
	pages      [pageSlots]Page
	sums       [sumsSlots]Sums
}

// Reset points the Reader at a run, and forgets all that it decoded.
func (r *Reader) Reset(run *Run) {
	r.run, r.top, r.step = *run, run.Levels(), max(run.Step(), 1)
	r.blockKey = 0
	r.leafKeys, r.lastRanked, r.streamed, r.later = [leafSlots]int{}, -1, -2, nil
	r.guide.keys, r.timesKey = [guideSlots]uint{}, 0
	if r.clock != nil {
		r.clock.pair.key = 0
	}
	if r.sieve != nil {
		r.sieve.keys, r.sieve.last = [sieveSlots]int{}, nil
	}
	for level := 0; level <= r.top; level++ {
		r.firsts[level+1] = r.firsts[level] + unitsAt(level, run.n)
		if c := r.pages[level]; c != nil {
			c.pageKeys, c.sumsKeys, c.outlineKey = [pageSlots]int{}, [sumsSlots]int{}, 0
		}
	}
	r.tableEnd = run.table + (2*r.firsts[r.top+1]-r.firsts[1]+1)*offsetSize
}

// Decoded returns how many leaves have ever been decoded singly.
func (r *Reader) Decoded() int { return r.leafClock }

// Levels returns the height of the run's pyramid, which is zero for a short run.
func (r *Reader) Levels() int { return r.top }

// entry returns the offset of a unit's place in the table.
func (r *Reader) entry(u unitID) int {
	place := r.firsts[u.level] + u.index
	if u.sums {
		place += r.firsts[r.top+1] - r.firsts[1]
	}
	return r.run.table + place*offsetSize
}

// locate returns the offsets of count units from u on. They are not checked yet.
func (r *Reader) locate(u unitID, count int) (from, to int, err error) {
	switch {
	case r.run.text: // its leaves are not in the file
		return 0, 0, nil
	case u.level == 0 && r.run.HasTier():
		return r.locateLeaves(u.index, u.index+count)
	case u.sums && u.level == 1 && u.index < r.run.tier.headPages:
		return r.locateInHead(u.index)
	}
	at := r.entry(u)
	b, err := r.run.file.bytes(at, at+(count+1)*offsetSize, r.tableEnd, Summary)
	if err != nil {
		return 0, 0, err
	}
	return uint40(b), uint40(b[count*offsetSize:]), nil
}

// noUnit is what a cursor reads in place of a unit that cannot be had.
var noUnit [2 * vector.Overread]byte

// open sets c to a unit, or to nothing if the unit is out of bounds or unreadable.
func (r *Reader) open(c *cursor, u unitID) {
	c.b = noUnit[:]
	if r.run.text {
		r.openText(c, u)
		return
	}
	from, to, err := r.locate(u, 1)
	r.err = err
	if from+crcSize >= to || to > min(r.run.table, from+maxUnitSize) {
		return
	}
	if u.level == 0 {
		r.run.expectLeaves(u.index, u.index+1, from)
	}
	b, err := r.run.bytes(from, to, r.run.table, u.kind())
	r.err = err
	if err == nil {
		c.b, c.end, c.from = b, to-from-crcSize, from
	}
}

// check verifies a unit after it was decoded, and not before, so that damage in between is caught too.
func (r *Reader) check(u unitID, c *cursor, decoded bool) error {
	switch {
	case r.err != nil:
		return r.err
	case c.end == 0:
		return damaged("table", r.entry(u))
	case !decoded || !checksumOK(c.b[:c.end+crcSize], u.seed(r.run.key)):
		return damaged("unit", c.from)
	}
	return nil
}

// Prefetch starts loading page index of a level, or that leaf for level 0, if there is one.
func (r *Reader) Prefetch(level, index int) {
	if level <= r.top && r.firsts[level]+index < r.firsts[level+1] {
		vector.Prefetch(r.toPrefetch(unitID{level: level, index: index}))
	}
}

// PrefetchSums starts loading the exact sums of a page.
func (r *Reader) PrefetchSums(level, index int) {
	vector.Prefetch(r.toPrefetch(unitID{level, index, true}))
}

// PrefetchLater has a leaf, if there is one, loaded while the next leaf is decoded, which stalls less.
func (r *Reader) PrefetchLater(index int) {
	if len(r.later) > 0 {
		vector.Prefetch(r.later)
	}
	r.later = nil
	if index < r.firsts[1] {
		r.later = r.toPrefetch(unitID{index: index})
	}
}

// toPrefetch returns some bytes of the file, which are the unit's unless it is damaged, or none if it is not in memory.
func (r *Reader) toPrefetch(u unitID) []byte {
	if r.run.text {
		return nil
	}
	var from, to int
	if t := &r.run.tier; r.run.HasTier() && (u.level == 0 || u.sums && u.level == 1 && u.index < t.headPages) {
		if r.guide.held(u.index) == nil || u.level > 0 {
			if at, end := r.run.place(t.head, t.leaves); len(r.run.file.peek(at, end)) < end-at {
				return nil
			}
		}
		from, to, _ = r.locate(u, 1)
	} else if b := r.run.file.peek(r.entry(u), r.tableEnd); len(b) >= 2*offsetSize {
		if ahead := 192; u.level == 0 && ahead < len(b) {
			vector.Prefetch(b[ahead : ahead+1])
		}
		from, to = uint40(b), uint40(b[offsetSize:])
	}
	if from >= to || to > r.run.table {
		return nil
	}
	return r.run.file.peek(r.run.place(from, min(to, from+4096)))
}

// ReadAhead starts reading from disk the pages of a level that cover the points [i, j), or for level 0
// their leaves. It waits only for their offsets, and leaves any error to the reads that follow.
func (r *Reader) ReadAhead(level, i, j int) {
	u := unitID{level: level, index: i >> NodeBits(level+1)}
	r.readUnitsAhead(u, j, u.kind())
}

// ReadStrayAhead is ReadAhead for leaves that are Stray.
func (r *Reader) ReadStrayAhead(i, j int) { r.readUnitsAhead(unitID{index: i / LeafLen}, j, Stray) }

// ReadSumsAhead is ReadAhead for the exact sums of a level's pages. Those in a tier's head are left out.
func (r *Reader) ReadSumsAhead(level, i, j int) {
	first := i >> NodeBits(level+1)
	if level == 1 {
		first = max(first, r.run.tier.headPages)
	}
	r.readUnitsAhead(unitID{level, first, true}, j, Summary)
}

// readUnitsAhead reads from a unit up to the one of its kind that covers point j-1.
func (r *Reader) readUnitsAhead(u unitID, j int, kind Kind) {
	if count := unitsAt(u.level, j) - u.index; count > 0 && u.level <= r.top && r.run.file.src != nil {
		if from, to, _ := r.locate(u, count); from < to && to <= r.run.table {
			from, to = r.run.place(from, to)
			r.run.file.ahead(from, to, kind)
			if u.level == 0 {
				r.run.readClockAhead(u.index, u.index+count, kind)
			}
		}
	}
}

func (r *Reader) leafLen(index int) int { return min(LeafLen, r.run.n-index*LeafLen) }

// Leaf returns the points of a leaf.
func (r *Reader) Leaf(index int) (t []int64, v []float64, err error) {
	o, err := r.LeafOutline(index)
	if err != nil {
		return nil, nil, err
	}
	return o.Times(0, r.leafLen(index)), o.Values(0, r.leafLen(index)), nil
}

// LeafOutline returns the outline of a leaf.
func (r *Reader) LeafOutline(index int) (*Outline, error) {
	if r.leafKeys[r.lastLeaf] == index+1 {
		return r.leaves[r.lastLeaf], nil
	}
	slot := slices.Index(r.leafKeys[:], index+1)
	if slot < 0 {
		slot = r.leafClock % leafSlots
		r.leafClock++
		if r.leaves[slot] == nil {
			r.leaves[slot] = new(Outline)
		}
		r.leafKeys[slot] = 0
		if err := r.decodeLeaf(r.leaves[slot], index); err != nil {
			return nil, err
		}
		r.leafKeys[slot] = index + 1
	}
	r.lastLeaf = slot
	return r.leaves[slot], nil
}

func (r *Reader) decodeLeaf(o *Outline, index int) error {
	u, n := unitID{index: index}, r.leafLen(index)
	var c cursor
	c.ahead, r.later = r.later, nil
	r.open(&c, u)
	if !r.takeRows(&c) {
		return r.check(u, &c, o.decode(&c, n))
	}
	o.reset(n)
	if err := r.check(u, &c, o.decodeValues(&c, n)); err != nil {
		return err
	}
	return r.rowOutline(o, n)
}

// spareTimes returns the memory of leafTimes, which forgets what it had.
func (r *Reader) spareTimes() *[LeafLen]int64 {
	if r.times == nil {
		r.times = new([LeafLen]int64)
	}
	r.timesKey = 0
	return r.times
}

// leafTimes decodes the times of a leaf, and not its values.
func (r *Reader) leafTimes(index int) ([]int64, error) {
	if r.timesKey == index+1 {
		return r.times[:r.leafLen(index)], nil
	}
	u, times := unitID{index: index}, r.spareTimes()[:r.leafLen(index)]
	var c cursor
	r.open(&c, u)
	shared := r.takeRows(&c)
	err := r.check(u, &c, shared || c.column(times, 0))
	if err == nil && shared {
		err = r.rowTimes(times)
	}
	if err == nil {
		r.timesKey = index + 1
	}
	return times, err
}

// AppendPoints decodes points [i, j).
func (r *Reader) AppendPoints(t []int64, v []float64, i, j int) ([]int64, []float64, error) {
	t, v = slices.Grow(t, j-i), slices.Grow(v, j-i)
	if err := r.Read(t[len(t):len(t)+j-i], v[len(v):len(v)+j-i], i); err != nil {
		return t, v, err
	}
	return t[:len(t)+j-i], v[:len(v)+j-i], nil
}

// Read fills v with the values from point i on, and t with their times unless it is nil.
func (r *Reader) Read(t []int64, v []float64, i int) error {
	if r.run.text {
		return r.readText(t, v, i)
	}
	var whole leafStream
	var c cursor
	if first, end := (i+LeafLen-1)/LeafLen, (i+len(v))/LeafLen; first < end {
		r.openLeaves(&whole, first, end, t != nil)
	}
	for at := 0; at < len(v); {
		index, skip := (i+at)/LeafLen, (i+at)%LeafLen
		end := min(len(v), at+LeafLen-skip)
		var times []int64
		if t != nil {
			times = t[at:end]
		}
		if end-at == LeafLen {
			if err := r.readNext(&whole, &c, times, v[at:end]); err != nil {
				return err
			}
		} else {
			o, err := r.LeafOutline(index)
			if err != nil {
				return err
			}
			if t != nil {
				copy(times, o.Times(skip, skip+end-at))
			}
			copy(v[at:end], o.Values(skip, skip+end-at))
		}
		at = end
	}
	return nil
}

// readNext decodes a stream's next leaf, less its times if t is nil.
func (r *Reader) readNext(s *leafStream, c *cursor, t []int64, v []float64) error {
	u := r.next(s, c)
	if !r.takeRows(c) {
		return r.check(u, c, c.points(t, v))
	}
	if err := r.check(u, c, c.values(v)); err != nil || t == nil {
		return err
	}
	s.b = nil
	return r.rowTimes(t)
}

func (r *Reader) cache(level int) *pageCache {
	if r.pages[level] == nil {
		r.pages[level] = new(pageCache)
	}
	return r.pages[level]
}

// Page returns a page of a level from 1 to Levels.
func (r *Reader) Page(level, index int) (*Page, error) {
	if cache, slot := r.pages[level], uint(index)%pageSlots; cache != nil && cache.pageKeys[slot] == index+1 {
		return &cache.pages[slot], nil
	}
	return r.decodePage(level, index)
}

func (r *Reader) decodePage(level, index int) (*Page, error) {
	cache, slot := r.cache(level), uint(index)%pageSlots
	p := &cache.pages[slot]
	p.bits, cache.pageKeys[slot] = uint8(NodeBits(level)), 0
	p.first = index << (p.bits + pageBits)
	p.end = min(p.first+PageLen<<p.bits, r.run.n)
	u := unitID{level: level, index: index}
	if at := r.entry(unitID{index: (index + 1) * PageLen}); level == 1 && !r.run.HasTier() && at < r.tableEnd {
		vector.Prefetch(r.run.file.peek(at, at+PageLen*offsetSize)) // where the next page's leaves are
	}
	var c cursor
	r.open(&c, u)
	c.expectAnother()
	if err := r.check(u, &c, p.decode(&c)); err != nil {
		return nil, err
	}
	cache.pageKeys[slot] = index + 1
	return p, nil
}

// Sums returns the exact sums of the nodes of a page.
func (r *Reader) Sums(level, index int) (*Sums, error) {
	cache, slot := r.cache(level), uint(index)%sumsSlots
	s := &cache.sums[slot]
	if cache.sumsKeys[slot] == index+1 {
		return s, nil
	}
	cache.sumsKeys[slot] = 0
	u := unitID{level: level, index: index, sums: true}
	var c cursor
	r.open(&c, u)
	if err := r.check(u, &c, s.decode(&c, min(PageLen, unitsAt(level-1, r.run.n)-index*PageLen))); err != nil {
		return nil, err
	}
	cache.sumsKeys[slot] = index + 1
	return s, nil
}
