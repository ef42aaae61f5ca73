package slice

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// The rule: a leaf names rows of an earlier run's times if those are costly and nearly the same as its own.
//
// Runs come one at a time, so nobody knows whether the first will have followers. It is written with its own times,
// and they are offered as a clock. If later runs take that up, Finish moves the first run onto it too.
// If the first has a hole, a follower outgrows it and offers its own times, and Finish moves both onto those.
const (
	// Times are costly if their column has so many bytes, and half a byte for each. Less is not worth a second read.
	leastCostly = 64
	// A long chart reads the first leaves of each run along with its sieve. So this share of them keeps its own times.
	leadShare = 48
	// maxClockRows keeps a clock's size within 32 bits.
	maxClockRows = 1 << 28
	// maxOffers bounds the clocks that wait for a follower.
	maxOffers = 8 << 10
	// A run whose times have no clock looks for one at so many costly leaves, and then at one in every searchEvery.
	eagerSearches, searchEvery = 2, 32
)

func isCostly(n, bytes int) bool { return bytes >= max(leastCostly, n/2) }

// clock is times that runs may share, while their file is being built.
type clock struct {
	data   []byte  // the blocks, or nil until a run is likely to follow
	starts []int   // their offsets, and the end of the last
	leaves []int   // meanwhile, the offsets of the leader's leaves in the file
	firsts []int64 // their first times
	last   int64
	rows   int
	lead   int // how many blocks are not to be shared
	leader int // the place in the file of the run that has the same times in its leaves, or -1 if it was copied

	heir *clock // that of a follower which outgrew it

	followed bool
	source   int // its offset in the file that it was copied from

	// These are for Finish.
	from, to int // the bytes that any run uses
	shift    int // from those offsets to where they lie among the clocks
	placed   bool
}

func (c *clock) blockSize(k int) int { return c.starts[k+1] - c.starts[k] }
func (c *clock) blockLen(k int) int  { return int(c.data[c.starts[k]]) + 1 }
func (c *clock) column(k int) []byte { return c.data[c.starts[k]+1 : c.starts[k+1]-crcSize] }

// leaf returns a cursor for leaf k of the leader, and its length. The file has room for vector.Overread more bytes.
func (c *clock) leaf(file []byte, k int) (cursor, int) {
	return cursor{b: file[c.leaves[k]:cap(file)], end: len(file) - c.leaves[k]}, min(LeafLen, c.rows-k*LeafLen)
}

// fill makes a block for each of the leader's leaves, with the column that a function gives.
func (c *clock) fill(file []byte, column func(leaf *cursor, n int) []byte) {
	c.starts = make([]int, 1, len(c.leaves)+1)
	for k := range c.leaves {
		leaf, n := c.leaf(file, k)
		times := column(&leaf, n)
		c.data = appendBlock(slices.Grow(c.data, len(times)+1+crcSize+vector.Overread), n, times)
		c.starts = append(c.starts, len(c.data))
	}
}

// ownColumn returns the times of a leaf that has its own.
func ownColumn(leaf *cursor, n int) []byte {
	leaf.skip(n)
	return leaf.b[:leaf.at]
}

// index finds the blocks of a clock that was copied. It leaves none if any is damaged.
func (c *clock) index(w *blockWindow) {
	c.starts, c.rows = []int{0}, 0
	for at := 0; at < len(c.data); {
		block, n := openBlock(c.data[at:cap(c.data)], len(c.data)-at)
		if !block.column(w[:n], 0) || !block.endsBlock() {
			c.firsts = nil
			return
		}
		at += block.at + crcSize
		c.starts, c.firsts = append(c.starts, at), append(c.firsts, w[0])
		c.last, c.rows = w[n-1], c.rows+n
	}
}

// use is a run's part of a clock, with offsets into that.
type use struct {
	clockPart
	clock *clock
	run   int // its place in the file
}

// sharer finds the clocks of a file's runs.
type sharer struct {
	uses     []use
	lastMade *clock
	lastUsed *clock
	byFirst  map[int64]*clock   // for runs that are not neighbours
	offered  []*clock           // oldest first
	copied   map[*File][]*clock // by source
	deposed  map[int]*clock     // those with an heir, by leader
	follower follower
	matcher  *matcher
}

// follower is what is known of the run that is being added.
type follower struct {
	use
	firsts                 []int64 // of its leaves
	costly, shared, misses int     // its leaves with costly times of their own, those with rows, and searches in vain
}

// appendTimes appends the times of a run's next leaf to its file, as rows of a clock if that pays.
func (s *sharer) appendTimes(b []byte, e *encoder, t []int64) []byte {
	f := &s.follower
	leaf := len(f.firsts)
	f.firsts = append(f.firsts, t[0])
	if _, even := evenStep(t); even {
		return e.appendIntegers(b, t)
	}
	if m := s.match(b, t); m != nil {
		if m.block < f.clock.lead {
			return e.appendIntegers(b, t)
		}
		if f.shared == 0 {
			f.from, f.firstLeaf = m.rows.offset, leaf
		}
		f.to, f.endLeaf, f.shared = max(f.to, m.rows.offset+m.rows.size), leaf+1, f.shared+1
		m.rows.offset -= f.from
		return m.rows.append(b)
	}
	start := len(b)
	if b = e.appendIntegers(b, t); isCostly(len(t), len(b)-start) {
		f.costly++
	}
	return b
}

// match finds the times in the run's clock, or in any if it has none yet. It returns nil if they are not there.
func (s *sharer) match(file []byte, t []int64) *matcher {
	if s.lastMade == nil && s.lastUsed == nil {
		return nil
	}
	if s.matcher == nil {
		s.matcher = new(matcher)
	}
	f, m := &s.follower, s.matcher
	if f.clock != nil {
		if m.overlaps(f.clock, t) && m.match(f.clock, t) {
			return m
		}
		return nil
	}
	if f.misses >= eagerSearches && len(f.firsts)%searchEvery != 0 {
		return nil
	}
	missed := false
	for _, c := range [...]*clock{s.byFirst[f.firsts[0]], s.lastMade, s.lastUsed} {
		if c == nil || !m.overlaps(c, t) {
			continue
		}
		if c.data == nil && m.meets(c, file, t) {
			c.fill(file, ownColumn)
		}
		if c.data != nil && m.match(c, t) {
			f.clock = c
			return m
		}
		missed = true
	}
	if missed {
		f.misses++
	}
	return nil
}

// endRun notes the clock of the run at some place in the file, and offers its times if later runs may prefer them.
// Its leaves begin at some offsets.
func (s *sharer) endRun(r *Run, place int, file []byte, starts []int, e *encoder) {
	f := &s.follower
	if f.shared > 0 {
		f.run, f.clock.followed = place, true
		s.uses, s.lastUsed = append(s.uses, f.use), f.clock
	}
	// Runs that each lack some of a clock's rows must not take turns as its leader.
	outgrew := f.shared > 0 && r.n > f.clock.rows+f.clock.rows/32 && f.clock.leader >= 0
	if (f.costly > f.shared || outgrew) && r.n <= maxClockRows {
		c := &clock{firsts: slices.Clone(f.firsts), leaves: slices.Clone(starts), last: r.last, rows: r.n, leader: place}
		c.lead = len(c.firsts) / leadShare
		if f.shared > 0 {
			c.fill(file, func(leaf *cursor, n int) []byte { return s.matcher.recode(leaf, n, &f.use, e) })
		}
		if outgrew && 2*f.clock.rows > r.n {
			s.depose(f.clock, c)
		}
		s.offer(c)
	}
	*f = follower{firsts: f.firsts[:0]}
}

// depose notes that a clock's leader is to follow another, if its own is left with no followers.
func (s *sharer) depose(c, heir *clock) {
	if s.deposed == nil {
		s.deposed = map[int]*clock{}
	}
	c.heir, s.deposed[c.leader] = heir, c
}

// offer lets later runs follow a clock, and forgets the oldest if none has.
func (s *sharer) offer(c *clock) {
	if len(s.offered) == maxOffers {
		old := s.offered[0]
		s.offered[0], s.offered = nil, s.offered[1:]
		if !old.followed && s.byFirst[old.firsts[0]] == old {
			delete(s.byFirst, old.firsts[0])
		}
	}
	s.noteFirst(c.firsts[0], c)
	s.offered, s.lastMade = append(s.offered, c), c
}

// noteFirst has runs that begin at some time try a clock, unless they have a longer one.
func (s *sharer) noteFirst(first int64, c *clock) {
	if s.byFirst == nil {
		s.byFirst = map[int64]*clock{}
	}
	if rival := s.byFirst[first]; rival == nil || rival.rows < c.rows {
		s.byFirst[first] = c
	}
}

// copyClock brings the part of a clock that a copied run uses, unless an earlier run has brought it.
func (s *sharer) copyClock(r *Run, place int) error {
	part, known := r.clock, s.copied[r.file]
	k, _ := slices.BinarySearchFunc(known, part.from+1, func(c *clock, offset int) int { return c.source - offset })
	if k == 0 || known[k-1].source+len(known[k-1].data) < part.to {
		c := &clock{data: make([]byte, 0, part.size()+vector.Overread), source: part.from, rows: r.n, leader: -1}
		if err := r.file.each(part.from, part.to, 0, Points, func(b []byte) { c.data = append(c.data, b...) }); err != nil {
			return err
		}
		if s.copied == nil {
			s.copied = map[*File][]*clock{}
		}
		s.noteFirst(r.first, c)
		known = slices.Insert(known, k, c)
		s.copied[r.file] = known
		k++
	}
	c := known[k-1]
	part.from, part.to = part.from-c.source, part.to-c.source
	s.uses, s.lastUsed = append(s.uses, use{part, c, place}), c
	return nil
}
