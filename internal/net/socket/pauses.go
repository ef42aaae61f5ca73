package socket

import (
	"sync"
	"time"
)

const (
	pauseLook = time.Second
	// shortestPause is less than the time in which a write's answer is due.
	shortestPause = 2 * pauseLook
)

// pauses knows the latest time in which the process did not run.
type pauses struct {
	mu              sync.Mutex
	awake, from, to time.Duration
}

func (p *pauses) watch(closed <-chan struct{}) {
	tick := time.NewTicker(pauseLook)
	defer tick.Stop()
	for {
		p.latest()
		select {
		case <-closed:
			return
		case <-tick.C:
		}
	}
}

// latest notes that the process runs. The pause may seem to begin a pauseLook early.
func (p *pauses) latest() (from, to time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := clock()
	if p.awake != 0 && now-p.awake > shortestPause {
		p.from, p.to = p.awake, now
	}
	p.awake = now
	return p.from, p.to
}

// age is how long a connection's latest request may have been on this machine. The kernel tells only when the last bytes came,
// and with TLS a close is such bytes. If that came in a pause, the request may have been there since the pause began.
func (c *counted) age(fd int) time.Duration {
	age, p := sinceLastData(fd), c.listener.pauses
	if p == nil {
		return age
	}
	from, to := p.latest()
	wasOpen := to != 0 && c.accepted < from+shortestPause // no handshake ends in a pause
	if now := clock(); wasOpen && now-age <= to && hasLeft(fd) {
		return max(age, now-from)
	}
	return age
}
