package paged

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// asyncDepth is more than the reads that a Pager has in flight.
const asyncDepth = 2 * inFlight / leastCost

// async reads by Linux's asynchronous I/O. A thread that waits in a read costs several context switches, which are
// more CPU than the read itself. Here a goroutine waits instead, and Go's poller learns of many ends at once.
type async struct {
	context uintptr
	ended   int // an eventfd
	idle    chan *asyncRead
	reads   [asyncDepth]asyncRead
}

type asyncRead struct {
	request iocb
	vectors []unix.Iovec
	result  chan int64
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
	a := &async{idle: make(chan *asyncRead, asyncDepth)}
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
	for k := range a.reads {
		a.reads[k].request.data, a.reads[k].result = uint64(k), make(chan int64, 1)
		a.idle <- &a.reads[k]
	}
	go func() { _ = poller.Read(func(uintptr) bool { a.reap(); return false }) }() // for as long as the process lives
	return a
})

// reap wakes the goroutines whose reads have ended. It never waits.
func (a *async) reap() {
	var events [asyncDepth]ioEvent
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, asyncDepth,
		uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(new(unix.Timespec))), 0)
	for k := 0; errno == 0 && k < int(n); k++ {
		a.reads[events[k].data].result <- events[k].result
	}
}

// read returns how many bytes it got. That may be few or none, since it declines whatever would make the thread wait.
func (a *async) read(fd uintptr, pieces [][]byte, offset int) int {
	r := <-a.idle
	defer func() { a.idle <- r }()
	r.vectors = r.vectors[:0]
	for k, piece := range pieces {
		r.vectors = append(r.vectors, unix.Iovec{Base: &piece[0]})
		r.vectors[k].SetLen(len(piece))
	}
	defer clear(r.vectors)
	request := &r.request
	*request = iocb{
		data: request.data, readFlags: unix.RWF_NOWAIT, opcode: iocbPreadv, fd: uint32(fd), offset: int64(offset),
		vectors: uint64(uintptr(unsafe.Pointer(&r.vectors[0]))), count: uint64(len(pieces)), flags: iocbSignals, eventFD: uint32(a.ended),
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return 0
	}
	return int(max(<-r.result, 0))
}
