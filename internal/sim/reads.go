package sim

import (
	"syscall"
	"time"
)

// Reads is how a disk reads.
type Reads struct {
	// A read waits its turn, takes the disk for the longer of Each and its bytes at BytesPerSecond, and ends
	// Latency later.
	Each, Latency  time.Duration
	BytesPerSecond int64
	// Evicting has each reader of a slice find nothing in the cache, as in a far larger history.
	Evicting bool
	// Failing is the chance that a read fails or comes short.
	Failing float64
	// Count and Bytes are of all reads so far.
	Count, Bytes int64

	freeAt time.Duration
}

// Evicting tells the cache of slices whether to keep nothing.
func (m mount) Evicting() bool { return m.disk.Reads.Evicting }

// read waits as long as reading n bytes takes, and returns how many of them came.
func (m mount) read(name string, n int) (int, error) {
	r, w := &m.disk.Reads, m.disk.world
	r.Count, r.Bytes = r.Count+1, r.Bytes+int64(n)
	r.freeAt = max(r.freeAt, w.now) + max(r.Each, time.Duration(int64(n)*int64(time.Second)/r.BytesPerSecond))
	m.process.Sleep(r.freeAt + r.Latency - w.now)
	m.awaitStall()
	if n > 0 && r.Failing > 0 && w.Chance(r.Failing) {
		return []int{0, w.Rand.IntN(n)}[w.Rand.IntN(2)], pathError("read", name, syscall.EIO)
	}
	return n, nil
}

func (m mount) awaitStall() {
	for d := m.disk; d.world.now < d.StallUntil; {
		m.process.Sleep(min(d.StallUntil-d.world.now, 100*time.Millisecond))
	}
}
