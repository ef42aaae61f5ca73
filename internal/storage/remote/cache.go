package remote

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/storage/space"
)

const (
	// cacheLife bounds how long the bytes of deleted points stay in the cache.
	cacheLife = 24 * time.Hour
	// mostUnwritten is how many bytes may wait for the disk. More are not cached.
	mostUnwritten = 16 << 20
)

// cache keeps the latest blocks that were fetched, with their checksums, in one file that is written as a ring. It is never
// synced, and a reader takes no lock on a slot: a block that is overwritten or damaged fails its checksum, and is a miss.
type cache struct {
	cfg   Config
	short atomic.Bool // the disk has no space for it

	mu        locks.Mutex[cache]
	ring      *ring // nil while it is empty
	unwritten []fetched
	waiting   int // bytes of those, and of the one that is being written
}

type ring struct {
	file   vfs.File
	since  time.Duration
	slots  map[seed]uint32
	blocks []seed // by slot
	next   int
}

type fetched struct {
	blocks
	frames []byte
}

func newCache(cfg Config) *cache {
	_ = cfg.FS.Remove(cfg.CachePath) // it is replaced anyway before it is used
	return &cache{cfg: cfg}
}

func (c *cache) bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ring == nil {
		return 0
	}
	return int64(len(c.ring.blocks)) * frameBytes
}

func (c *cache) find(s seed) (r *ring, slot uint32, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ring != nil {
		slot, found = c.ring.slots[s]
	}
	return c.ring, slot, found
}

func (c *cache) has(b blocks) bool {
	for block := b.first; block < b.end; block++ {
		if _, _, found := c.find(b.seed(block)); !found {
			return false
		}
	}
	return true
}

// trim delivers the blocks that it has at either end of some, and returns the rest.
func (c *cache) trim(b blocks, deliver func(block int64, frame []byte)) blocks {
	buffer := buffers.Get(frameBytes)
	defer buffers.Put(buffer)
	take := func(block int64) bool {
		r, slot, found := c.find(b.seed(block))
		if !found {
			return false
		}
		frame := buffer[:blocks{b.File, block, block + 1}.bytes()]
		if n, _ := r.file.ReadAt(frame, int64(slot)*frameBytes); n < len(frame) || !b.seed(block).matches(frame) {
			return false
		}
		deliver(block, frame)
		return true
	}
	for b.first < b.end && take(b.first) {
		b.first++
	}
	for b.first+1 < b.end && take(b.end-1) {
		b.end--
	}
	return b
}

// keep takes over some blocks' bytes. It does not wait for the disk.
func (c *cache) keep(b blocks, frames []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.short.Load() || c.waiting > mostUnwritten || (b.end-b.first)*frameBytes > c.cfg.CacheBytes {
		buffers.Put(frames)
		return
	}
	if c.waiting == 0 {
		c.cfg.Runtime.Go(c.writeAll)
	}
	c.unwritten, c.waiting = append(c.unwritten, fetched{b, frames}), c.waiting+len(frames)
}

// writeAll runs in one goroutine at a time.
func (c *cache) writeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.unwritten) > 0 {
		next, r := c.unwritten[0], c.ring
		c.unwritten[0], c.unwritten = fetched{}, c.unwritten[1:]
		c.mu.Unlock()
		c.write(r, next)
		buffers.Put(next.frames)
		c.mu.Lock()
		c.waiting -= len(next.frames)
	}
}

func (c *cache) write(r *ring, f fetched) {
	if r == nil {
		file, err := c.cfg.FS.Create(c.cfg.CachePath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		r = &ring{file: file, since: c.cfg.Runtime.Now(), slots: map[seed]uint32{}}
		c.mu.Lock()
		c.ring = r
		c.mu.Unlock()
	}
	if (int64(r.next)+f.end-f.first)*frameBytes > c.cfg.CacheBytes {
		r.next = 0
	}
	if _, err := r.file.WriteAt(f.frames, int64(r.next)*frameBytes); err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for block := f.first; block < f.end; block++ {
		r.enter(f.seed(block))
	}
}

func (r *ring) enter(s seed) {
	if r.next == len(r.blocks) {
		r.blocks = append(r.blocks, s)
	} else if old := r.blocks[r.next]; r.slots[old] == uint32(r.next) {
		delete(r.slots, old)
	}
	r.blocks[r.next], r.slots[s] = s, uint32(r.next)
	r.next++
}

// tidy empties the cache if it is old, or if the disk needs its space.
func (c *cache) tidy() {
	c.mu.Lock()
	r := c.ring
	c.mu.Unlock()
	if r == nil && !c.short.Load() {
		return
	}
	c.short.Store(c.cfg.Disk.Usage().Level() > space.Plenty)
	if r != nil && (c.short.Load() || c.cfg.Runtime.Now()-r.since > cacheLife || c.cfg.Topology().Offload == nil) {
		c.empty()
	}
}

// empty makes the reads and the write that are under way fail.
func (c *cache) empty() {
	r, _, _ := c.find(0)
	if r == nil {
		return
	}
	_ = c.cfg.FS.Remove(c.cfg.CachePath) // before another ring can take the name
	c.mu.Lock()
	c.ring = nil
	c.mu.Unlock()
	_ = r.file.Close() // nothing of it is needed
}
