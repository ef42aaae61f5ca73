//go:build linux

package main

import (
	"log"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

func resident(b, scratch []byte) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(unsafe.Pointer(&scratch[0])))
	return errno == 0 && !slices.Contains(scratch[:len(b)/page], 0)
}

const ringLen = 256

// ring is just enough of io_uring to read. Go's poller watches it, so a reader that waits holds no thread.
type ring struct {
	fd     uintptr
	params ringParams
	shared []byte
	sqes   *[ringLen]sqe
	free   chan uint64
	done   [ringLen]chan int32
	mu     sync.Mutex
}

type ringParams struct {
	_                       [10]uint32
	_, sqTail, _, _, _, _   uint32
	sqArray                 uint32
	_                       [3]uint32
	cqHead, cqTail, _, _, _ uint32
	cqes                    uint32
	_                       [4]uint32
}

type sqe struct {
	op           uint8
	_            [3]uint8
	fd           int32
	offset, addr uint64
	length, _    uint32
	tag          uint64
	_            [3]uint64
}

type cqe struct {
	tag    uint64
	result int32
	_      uint32
}

func newRing() *ring {
	r := &ring{free: make(chan uint64, ringLen)}
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringLen, uintptr(unsafe.Pointer(&r.params)), 0)
	if errno != 0 {
		log.Fatal("io_uring: ", errno)
	}
	const access, sqesOffset = unix.PROT_READ | unix.PROT_WRITE, 0x10000000
	r.fd, r.shared = fd, must(unix.Mmap(int(fd), 0, int(r.params.sqArray)+4*ringLen, access, unix.MAP_SHARED))
	r.sqes = (*[ringLen]sqe)(unsafe.Pointer(&must(unix.Mmap(int(fd), sqesOffset, ringLen*64, access, unix.MAP_SHARED))[0]))
	for i := range uint32(ringLen) {
		r.word(r.params.sqArray + 4*i).Store(i)
		r.done[i] = make(chan int32, 1)
		r.free <- uint64(i)
	}
	check(unix.SetNonblock(int(fd), true))
	polled := must(os.NewFile(fd, "ring").SyscallConn())
	go func() { check(polled.Read(r.reap)) }()
	return r
}

func (r *ring) word(at uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&r.shared[at])) }

// reap returns false, which has the poller call it again when there is more.
func (r *ring) reap(uintptr) bool {
	cqes := (*[2 * ringLen]cqe)(unsafe.Pointer(&r.shared[r.params.cqes]))
	for head := r.word(r.params.cqHead); head.Load() != r.word(r.params.cqTail).Load(); head.Add(1) {
		c := cqes[head.Load()%(2*ringLen)]
		r.done[c.tag] <- c.result
	}
	return false
}

// read needs a buffer outside Go's heap.
func (r *ring) read(fd int, buffer []byte, at int) {
	const opRead = 22
	tag, tail := <-r.free, r.word(r.params.sqTail)
	r.mu.Lock()
	r.sqes[tail.Load()%ringLen] = sqe{
		op: opRead, fd: int32(fd), offset: uint64(at), addr: uint64(uintptr(unsafe.Pointer(&buffer[0]))), length: uint32(len(buffer)), tag: tag,
	}
	tail.Add(1)
	r.mu.Unlock()
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, 1, 0, 0, 0, 0); errno != 0 {
		log.Fatal("io_uring: ", errno)
	}
	if result := <-r.done[tag]; result < 0 {
		log.Fatal("read: ", unix.Errno(-result))
	}
	r.free <- tag
}
