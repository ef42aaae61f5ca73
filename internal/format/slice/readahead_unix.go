//go:build linux || darwin

package slice

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readAhead asks the system to start reading data[from:to], if data is a mapped file. It is only a hint.
func readAhead(data []byte, from, to int) {
	const most = 128 << 10 // Linux may cut a longer request short
	if inMemory(data[from:to]) {
		return
	}
	page := os.Getpagesize()
	from -= int(uintptr(unsafe.Pointer(&data[from])) % uintptr(page))
	if from < 0 {
		from += page
	}
	for ; from < to; from += most {
		_ = unix.Madvise(data[from:min(from+most, to)], unix.MADV_WILLNEED)
	}
}

// inMemory guesses, by timing a read of three bytes, that b needs no disk. Asking the system instead
// takes several microseconds, which a warm query would pay for every run.
func inMemory(b []byte) bool {
	start := time.Now()
	touch(b)
	return time.Since(start) < 25*time.Microsecond
}

//go:noinline
func touch(b []byte) byte { return b[0] ^ b[len(b)/2] ^ b[len(b)-1] }
