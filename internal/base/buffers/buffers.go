// Package buffers recycles the large byte slices in which answers travel. Fresh memory has to be
// zeroed and often faulted in, which costs more than filling it.
package buffers

import (
	"math/bits"
	"slices"
	"sync"
	"time"
	"unsafe"
)

const (
	smallestBits = 14
	largestBits  = 23
	// steps is the number of sizes between two powers of two, so that at most a quarter is wasted.
	steps = 4

	mostKept  = 64 << 20
	trimEvery = 2 * time.Second
)

// pools is plain stacks. A sync.Pool keeps a private item for each core and is emptied by the collector,
// so on a large machine it missed most of the time.
var (
	mu       sync.Mutex
	pools    [(largestBits-smallestBits)*steps + 1]pool
	kept     int  // bytes in all pools
	trimming bool // a trim is scheduled
)

type pool struct {
	free   [][]byte
	unused int // the bottom of free that nobody has taken since the last trim
}

// classOf returns the smallest pool whose buffers hold n bytes, and their size. It fails if none suits.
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
		if b := pools[class].take(); b != nil {
			return b[:n]
		}
	}
	return make([]byte, n, size)
}

func (p *pool) take() (b []byte) {
	mu.Lock()
	defer mu.Unlock()
	if top := len(p.free) - 1; top >= 0 {
		b, p.free[top], p.free = p.free[top], nil, p.free[:top]
		p.unused, kept = min(p.unused, top), kept-cap(b)
	}
	return b
}

// Put gives back a slice that the caller owns and that nothing refers to any more. It need not come from Get.
func Put(b []byte) {
	class, size, ok := classOf(cap(b))
	if !ok || size != cap(b) {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	if kept+size > mostKept {
		return
	}
	pools[class].free, kept = append(pools[class].free, b), kept+size
	if !trimming {
		trimming = true
		time.AfterFunc(trimEvery, trim)
	}
}

// trim lets go of the buffers that nobody has needed lately, so that an idle node keeps none.
func trim() {
	mu.Lock()
	defer mu.Unlock()
	for i := range pools {
		p := &pools[i]
		for _, b := range p.free[:p.unused] {
			kept -= cap(b)
		}
		p.free = slices.Delete(p.free, 0, p.unused)
		p.unused = len(p.free)
	}
	if trimming = kept > 0; trimming {
		time.AfterFunc(trimEvery, trim)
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
