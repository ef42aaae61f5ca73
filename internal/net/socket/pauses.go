package socket

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pauseLook = time.Second
	// shortestPause is less than the time in which a write's answer is due.
	shortestPause = 2 * pauseLook
)

// pauses knows the latest time in which the process did not run. Unless it is watched, it knows of none.
//
// The kernel tells only when a connection's last bytes came. If that was in a pause, a request before those bytes may have been
// there since the pause began.
type pauses struct{ last atomic.Pointer[lookout] }

// lookout is when the process was last seen to run, and its latest pause before that.
type lookout struct{ awake, from, to time.Duration }

func (l lookout) at(now time.Duration) lookout {
	if now-l.awake > shortestPause {
		l.from, l.to = l.awake, now
	}
	l.awake = now
	return l
}

func (p *pauses) watch(closed <-chan struct{}) {
	tick := time.NewTicker(pauseLook)
	defer tick.Stop()
	for p.last.Store(&lookout{awake: clock()}); ; p.last.Store(new(p.last.Load().at(clock()))) {
		select {
		case <-closed:
			return
		case <-tick.C:
		}
	}
}

// around returns the start of the pause in which a time lies. That may be a pauseLook early.
func (p *pauses) around(t time.Duration) (from time.Duration, found bool) {
	last := p.last.Load()
	if last == nil {
		return 0, false
	}
	l := last.at(clock())
	return l.from, l.from < t && t <= l.to
}

// age is how long a connection's latest request may have been on this machine. With TLS a close is bytes too.
func (c *counted) age(fd int) time.Duration {
	age := sinceLastData(fd)
	if !c.secure {
		return age
	}
	now := clock()
	from, found := c.listener.pauses.around(now - age)
	if found && c.accepted < from+shortestPause && hasLeft(fd) { // no handshake ends in a pause
		return max(age, now-from)
	}
	return age
}

// earliest returns when the request that has just left d.data may have come, as others may lie behind it.
func (d *direct) earliest() time.Duration {
	from, found := d.front.pauses.around(d.arrived)
	if !found {
		return d.arrived
	}
	followed := len(d.data) > 0 || d.base.secure && !d.base.intake.isEmpty()
	peek := func(fd int) {
		n, _, _ := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT) // an error is no bytes
		followed = followed || n > 0
	}
	if d.parked != nil {
		peek(d.parked.fd)
	} else {
		d.control(peek)
	}
	if followed {
		return from
	}
	return d.arrived
}
