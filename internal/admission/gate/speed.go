package gate

import (
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
)

const (
	// speedLife is about how long a timed turn counts.
	speedLife = time.Second
	// longestTimed is the most that one turn counts for, so that a pause does not pass for a slow machine.
	longestTimed = 8 * time.Millisecond
	// presumed is as much evidence that nothing is stolen as a node always has.
	presumed = 16 * time.Millisecond
)

// speed is how much of their turns the threads have lately spent without a core. They are decaying sums.
type speed struct {
	mu             locks.Mutex[speed]
	lasted, stolen float64
	at             atomic.Int64
	percent        atomic.Uint32 // as of at
}

// Timed notes that a turn which is about to end has lasted so long, and had no core for a part of that. It counts
// mostly if all turns are taken, since a node that has lost half of its cores still does one step at full speed.
func (c *Cores) Timed(lasted, stolen time.Duration) {
	if lasted <= 0 {
		return
	}
	held, _ := c.turns.State()
	full := min(1, float64(held)/float64(c.turns.capacity))
	s, weight := &c.speed, full*full*full*min(1, float64(longestTimed)/float64(lasted))
	s.mu.Lock()
	defer s.mu.Unlock()
	now := c.rt.Now()
	kept := float64(speedLife) / float64(speedLife+now-time.Duration(s.at.Swap(int64(now))))
	s.lasted, s.stolen = kept*s.lasted+weight*float64(lasted), kept*s.stolen+weight*float64(stolen)
	s.percent.Store(uint32(100 * s.stolen / (s.lasted + float64(presumed))))
}

// Stolen returns the percentage of the latest turns for which the kernel or a hypervisor ran something else. A node
// that is left alone forgets it, and so is tried again. It takes no lock.
func (c *Cores) Stolen() uint8 {
	if c.rt.Now()-time.Duration(c.speed.at.Load()) > 2*speedLife {
		return 0
	}
	return uint8(min(c.speed.percent.Load(), 100))
}
