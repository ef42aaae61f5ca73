package paged

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// asyncDepth is the most reads that a Pager has in flight.
	asyncDepth = mostInFlight / leastCost
	tripReads  = longestRead / leastCost
)

// async reads by Linux's asynchronous I/O. A thread that waits in a read costs several context switches, which are
// more CPU than the read itself. Here none waits, and Go's poller learns of many ends at once.
type async struct {
	context uintptr
	ended   int // an eventfd
	idle    chan *asyncTrip
	trips   [asyncDepth / 2]asyncTrip
}

type asyncTrip struct {
	number   int
	blocks   [tripReads]iocb
	list     [tripReads]*iocb
	got      [tripReads]atomic.Int64
	vectors  []unix.Iovec
	left     atomic.Int32
	handles  []*handle
	requests []*request
	then     func()
}

// iocb and ioEvent are those of <linux/aio_abi.h>, on a little-endian processor.
type iocb struct {
	data           uint64
	_, readFlags   uint32
	opcode, _      uint16
	fd             uint32
	vectors, count uint64
	offset, _      int64
	flags, eventFD uint32
}

type ioEvent struct {
	data, _   uint64
	result, _ int64
}

const iocbPreadv, iocbSignals = 7, 1

// processAsync returns nil where the system does not allow such reads.
var processAsync = sync.OnceValue(func() *async {
	a := &async{idle: make(chan *asyncTrip, asyncDepth/2)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, asyncDepth, uintptr(unsafe.Pointer(&a.context)), 0); errno != 0 {
		return nil
	}
	var err error
	if a.ended, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil
	}
	poller, err := os.NewFile(uintptr(a.ended), "ended reads").SyscallConn()
	if err != nil {
		return nil
	}
	for k := range a.trips {
		a.trips[k].number = k
		a.idle <- &a.trips[k]
	}
	go func() { _ = poller.Read(func(uintptr) bool { a.reap(); return false }) }() // for as long as the process lives
	return a
})

// poll lets a busy node notice the reads that have ended. Go asks its poller only when a processor is idle, or every 10 ms.
func poll() {
	if a := processAsync(); a != nil && len(a.idle) < len(a.trips) {
		a.reap()
	}
}

// reap ends the trips whose reads have. It never waits.
func (a *async) reap() {
	var events [tripReads]ioEvent
	for more := true; more; {
		n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, tripReads,
			uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(new(unix.Timespec))), 0)
		for k := 0; errno == 0 && k < int(n); k++ {
			t := &a.trips[events[k].data/tripReads]
			t.got[events[k].data%tripReads].Store(events[k].result)
			a.countDown(t, 1)
		}
		more = errno == 0 && n == tripReads
	}
}

func (a *async) countDown(t *asyncTrip, by int) {
	if t.left.Add(int32(-by)) > 0 {
		return
	}
	for k, q := range t.requests {
		q.done = t.got[k].Swap(0) >= int64(q.size)
		t.handles[k].release()
	}
	clear(t.vectors)
	clear(t.requests)
	then := t.then
	t.handles, t.requests, t.then = t.handles[:0], t.requests[:0], nil
	a.idle <- t
	then()
}

// readTogether starts what it can of a trip's requests in one system call, and declines whatever would make the thread
// wait. Once those have ended it marks the ones that are done, and calls then, which must not wait.
func (d *disk) readTogether(requests []request, then func()) {
	var t *asyncTrip
	for k := range requests {
		q := &requests[k]
		if q.read.file.remote != nil {
			continue
		}
		h, err := d.open(handleKey{q.read.file, q.direct && !d.refuses.Load()})
		if err != nil { // it is met again
			continue
		}
		if t == nil && h.fd != vfs.InvalidFd {
			t = processAsync().take()
		}
		if t == nil {
			h.release()
			break
		}
		t.handles, t.requests = append(t.handles, h), append(t.requests, q)
	}
	if t == nil {
		then()
		return
	}
	t.then = then
	processAsync().submit(t)
}

// take returns an idle trip, or nil.
func (a *async) take() (t *asyncTrip) {
	if a != nil {
		select {
		case t = <-a.idle:
		default:
		}
	}
	return t
}

func (a *async) submit(t *asyncTrip) {
	handles, requests := t.handles, t.requests
	t.vectors = t.vectors[:0]
	for _, q := range requests {
		for _, buffer := range q.buffers {
			t.vectors = append(t.vectors, unix.Iovec{Base: &buffer[0]})
			t.vectors[len(t.vectors)-1].SetLen(len(buffer))
		}
	}
	vectors := t.vectors
	for k, q := range requests {
		t.list[k] = &t.blocks[k]
		t.blocks[k] = iocb{
			data: uint64(t.number*tripReads + k), readFlags: unix.RWF_NOWAIT, opcode: iocbPreadv, fd: uint32(handles[k].fd), offset: int64(q.from),
			vectors: uint64(uintptr(unsafe.Pointer(&vectors[0]))), count: uint64(len(q.buffers)), flags: iocbSignals, eventFD: uint32(a.ended),
		}
		vectors = vectors[len(q.buffers):]
	}
	t.left.Store(int32(len(requests)) + 1)
	// Telling Go of this call would wake its monitor, and hand the processor to another thread.
	taken, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, a.context, uintptr(len(requests)), uintptr(unsafe.Pointer(&t.list)))
	if errno != 0 {
		taken = 0
	}
	a.countDown(t, 1+len(requests)-int(taken))
}
