// Package buffers recycles the byte slices in which answers travel. Fresh memory has to be
// zeroed and often faulted in, which costs more than filling it. With the build tag checked, bytes that are given back are spoilt.
package buffers

import (
	"math/bits"
	"time"
	"unsafe"
)

const (
	smallestBits = 10
	largestBits  = 23
	// steps is the number of sizes between two powers of two, so that at most a quarter is wasted.
	steps = 4
)

// Smallest is the size of the smallest buffer that is reused.
const Smallest = 1 << smallestBits

// trimEvery outlasts the pause between a fleet's bursts.
const trimEvery = 5 * time.Second

var pool = NewPool[[]byte]((largestBits-smallestBits)*steps+1, 64<<20, trimEvery)

// Limit sets the most bytes that are kept for reuse.
func Limit(bytes int) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.most = bytes
}

// Drain lets go of the free buffers.
func Drain() { pool.Drain() }

// classOf returns the smallest class whose buffers hold n bytes, and their size. It fails if none suits.
func classOf(n int) (class, size int, ok bool) {
	if n <= 1<<smallestBits/2 || n > 1<<largestBits {
		return 0, n, false
	}
	if n <= 1<<smallestBits {
		return 0, 1 << smallestBits, true
	}
	power := bits.Len(uint(n-1)) - 1
	step := 1 << power / steps
	k := (n - 1<<power + step - 1) / step
	return (power-smallestBits)*steps + k, 1<<power + k*step, true
}

// Get returns n bytes with arbitrary contents. Nothing breaks if they are never given back.
func Get(n int) []byte {
	class, size, ok := classOf(n)
	if ok {
		if b := pool.Take(class); b != nil {
			return b[:n]
		}
	}
	return make([]byte, n, size)
}

// Put gives back a slice that the caller owns and that nothing refers to any more. It need not come from Get.
func Put(b []byte) {
	class, size, ok := classOf(cap(b))
	if ok && size == cap(b) {
		pool.Keep(class, b, size)
	} else {
		poison(b)
	}
}

// As returns the same memory as numbers in the machine's byte order. It fails if b is empty or not aligned for that.
func As[T int64 | float64](b []byte) ([]T, bool) {
	at := unsafe.Pointer(unsafe.SliceData(b))
	if len(b) < 8 || uintptr(at)%8 != 0 {
		return nil, false
	}
	return unsafe.Slice((*T)(at), len(b)/8), true
}
