package paged

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// pageBytes suits a direct read's offset, length and address on every usual disk.
	pageBytes = 4 << 10
	// Each block is as large as all before it, within these bounds. The largest is two huge pages.
	leastBlock, largestBlock = 64 << 10, 4 << 20
	// leastPiece is the smallest hole that takes a part of a longer read.
	leastPiece = 16 << 10
	// summaryLaps is how many laps of the hand count as one for a summary, while points have a quarter of the cache.
	summaryLaps = 16
	// smallLaps is how many more laps a small summary stays unused. A file's directory saves a read for very little room.
	smallLaps = 8
)

// extent is some pages of the cache: a part of a file, or a hole.
type extent struct {
	pins  atomic.Int32  // rises only under file.mu
	used  atomic.Bool   // since the hand last passed
	early atomic.Uint32 // the session that read it for later, until another uses it

	// These change under both cache.mu and file.mu, and only file does while the extent is pinned.
	file *File // nil for a hole
	from int
	data []byte
	kind slice.Kind

	// These are guarded by cache.mu.
	small     bool  // it is all of a summary of under leastPiece bytes
	unusedFor uint8 // laps

	loading *read // until the bytes have come; guarded by file.mu
	block   *block
	next    *extent // in the block
}

func (e *extent) span() span { return span{e.from, e.from + len(e.data)} }

// block is memory outside Go's heap. Its last page is never used, so every extent may be read past its end.
type block struct {
	memory []byte
	first  *extent
}

// cache is a clock whose face is its memory. The hand goes round the blocks, and new reads fill the holes that it leaves
// between the extents that it spares. A long read may fill several, so nothing is ever moved.
type cache struct {
	size, limit atomic.Int64 // of the blocks
	short       atomic.Bool  // it has been full, and may be so again whenever the heap grows
	held        [2]atomic.Int64
	stays       stays

	mu     locks.Mutex[cache] // before any file's
	blocks []*block
	at     int     // the hand's block
	hand   *extent // nil at that block's end
	laps   int
}

// full reports whether new bytes must push out others.
func (c *cache) full() bool { return c.size.Load()+c.nextBlockSize() > c.limit.Load() }

func (c *cache) nextBlockSize() int64 { return min(max(c.size.Load(), leastBlock), largestBlock) }

// take returns a hole of at most want bytes.
func (c *cache) take(want int) *extent {
	for passed := 0; ; {
		laps := passed / max(len(c.blocks), 1)
		if c.hand == nil {
			passed++
			c.advance(laps)
			continue
		}
		hole, desperate := c.hand, laps >= 2
		if !c.vacate(hole, desperate) {
			c.hand = hole.next
			continue
		}
		for c.hand = hole.next; c.hand != nil && len(hole.data) < want; {
			next := c.hand
			c.hand = next.next
			if !c.vacate(next, desperate) {
				break
			}
			hole.data, hole.next = hole.data[:len(hole.data)+len(next.data)], next.next
		}
		if len(hole.data) > want {
			rest := &extent{data: hole.data[want:], block: hole.block, next: hole.next}
			hole.data, hole.next, c.hand = hole.data[:want], rest, rest
		}
		if len(hole.data) >= min(want, leastPiece) {
			return hole
		}
	}
}

// advance moves the hand to the next block, which may be a new one, after so many laps in vain. If all is pinned the
// cache passes its limit, since no read may wait for another reader.
func (c *cache) advance(laps int) {
	size := c.size.Load()
	if c.full() {
		c.short.Store(true)
	}
	fewHoles := c.held[slice.Points].Load()+c.held[slice.Summary].Load() >= size-size/4
	if c.at = min(c.at+1, len(c.blocks)); laps >= 4 || size == 0 || !c.full() && (fewHoles || laps >= 1) {
		b := newBlock(int(c.nextBlockSize()))
		c.blocks = slices.Insert(c.blocks, c.at, b)
		c.size.Add(int64(len(b.memory)))
	} else if c.at == len(c.blocks) {
		c.at, c.laps = 0, c.laps+1
	}
	c.hand = c.blocks[c.at].first
}

// vacate is the hand passing an extent. It reports whether that is a hole now.
func (c *cache) vacate(e *extent, desperate bool) bool {
	switch {
	case e.file == nil:
		return e.pins.Load() == 0
	case !c.full():
		return false
	case e.kind == slice.Summary && !desperate && c.laps%summaryLaps != 0 && c.held[slice.Summary].Load() <= c.size.Load()/4*3:
		return false
	}
	if e.used.Swap(false) {
		e.unusedFor = 0
		return false
	}
	if e.small && e.unusedFor < smallLaps && !desperate {
		e.unusedFor++
		return false
	}
	return c.evict(e)
}

// evict makes a hole of an extent, unless it is pinned. It looks at the pins only once, since they fall with no lock.
func (c *cache) evict(e *extent) bool {
	f := e.file
	if f == nil {
		return e.pins.Load() == 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if e.pins.Load() > 0 {
		return false
	}
	f.remove(e.span())
	return true
}

// shrink gives back blocks that have no pins until the size is at most so much. It begins ahead of the hand.
func (c *cache) shrink(most int64) {
	if c.size.Load() <= most {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hand = nil
	for k, left := c.at+1, len(c.blocks); left > 0 && c.size.Load() > most; left-- {
		k %= len(c.blocks)
		b := c.blocks[k]
		if !c.empty(b) {
			k++
			continue
		}
		c.blocks = slices.Delete(c.blocks, k, k+1)
		if k <= c.at {
			c.at--
		}
		c.size.Add(-int64(len(b.memory)))
		_ = unix.Madvise(b.memory, unix.MADV_DONTNEED) // else it goes when the block is collected
	}
}

func (c *cache) empty(b *block) bool {
	for e := b.first; e != nil; e = e.next {
		if !c.evict(e) {
			return false
		}
	}
	return true
}

func newBlock(size int) *block {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic("no memory for the cache of slices: " + err.Error()) // as the runtime would, a moment later
	}
	useHugePages(memory)
	b := &block{memory: memory}
	b.first = &extent{data: memory[:size-pageBytes], block: b}
	runtime.AddCleanup(b, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return b
}
