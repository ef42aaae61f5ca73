//go:build linux || darwin

package slice

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readAhead asks the system to start reading data[from:to], if data is a mapped file. It is only a hint.
func readAhead(data []byte, from, to int) {
	const most = 128 << 10 // Linux may cut a longer request short
	page := os.Getpagesize()
	from -= int(uintptr(unsafe.Pointer(&data[from])) % uintptr(page))
	if from < 0 {
		from += page
	}
	for ; from < to; from += most {
		_ = unix.Madvise(data[from:min(from+most, to)], unix.MADV_WILLNEED)
	}
}
