package machine

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

// CoreUse measures the process's use of the processor, without a timer.
type CoreUse struct {
	mu       sync.Mutex
	at, used time.Duration
	cores    float64
}

// Lately returns the cores that were in use since the last call, or over a few calls if they come quickly.
func (u *CoreUse) Lately() float64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now := sched.Real.Now(); now-u.at >= weighEvery {
		used := sched.CPUTime(sched.Real)
		u.at, u.used, u.cores = now, used, float64(used-u.used)/float64(now-u.at)
	}
	return u.cores
}
