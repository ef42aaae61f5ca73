package socket

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// checkEvery is how often parked connections are checked for their timeouts.
const checkEvery = 2 * time.Second

// rounds is a goroutine that reads all of its sockets that are ready, now and then.
type rounds struct {
	count atomic.Int64

	mu    sync.Mutex
	epoll int
	conns []*direct // by descriptor
}

// startRounds returns nil if it cannot. They end once stopping is set and no socket is left.
func startRounds(stopping *atomic.Bool, pause func() time.Duration) *rounds {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	r := &rounds{epoll: epoll}
	go r.run(stopping, pause)
	return r
}

func (r *rounds) add(fd int, d *direct) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if unix.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}) != nil {
		return false
	}
	r.conns = append(r.conns, make([]*direct, max(0, fd+1-len(r.conns)))...)
	r.conns[fd] = d
	r.count.Add(1)
	return true
}

func (r *rounds) remove(fd int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = unix.EpollCtl(r.epoll, unix.EPOLL_CTL_DEL, fd, nil) // it is open, and has been added
	r.conns[fd] = nil
	r.count.Add(-1)
}

func (r *rounds) run(stopping *atomic.Bool, pause func() time.Duration) {
	events, ready := make([]unix.EpollEvent, 512), make([]*direct, 512)
	for wait, checked := 0, clock(); !stopping.Load() || !r.end(); {
		n := r.poll(events, wait)
		r.mu.Lock()
		for i, event := range events[:n] {
			ready[i] = r.conns[event.Fd]
		}
		r.mu.Unlock()
		for i, d := range ready[:n] {
			if d != nil {
				d.stir(events[i].Events != unix.EPOLLIN)
			}
		}
		clear(ready[:n])
		if wait = 0; n == len(events) {
			continue
		}
		if now := clock(); now-checked > checkEvery {
			r.check(checked) // the process may have been paused since it looked
			checked = now
		}
		if n == 0 {
			wait = int(checkEvery.Milliseconds())
		} else {
			time.Sleep(pause())
		}
	}
}

// poll waits up to so many milliseconds for events, and counts them. Only a signal fails it.
func (r *rounds) poll(events []unix.EpollEvent, wait int) int {
	if wait > 0 {
		n, _ := unix.EpollWait(r.epoll, events, wait)
		return max(n, 0)
	}
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0) // see sinceLastData
	return max(int(n), 0)
}

func (r *rounds) check(now time.Duration) {
	r.mu.Lock()
	conns := slices.Clone(r.conns)
	r.mu.Unlock()
	for _, d := range conns {
		if d != nil {
			d.checkTime(now)
		}
	}
}

// end reports whether no socket is left, and then takes no more.
func (r *rounds) end() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count.Load() > 0 {
		return false
	}
	_ = unix.Close(r.epoll)
	r.epoll = -1
	return true
}
