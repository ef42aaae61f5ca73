package wire

// GrowStack gives a new goroutine the stack that a call needs. The runtime would double it three times, deep in the
// call, and adjusting all those frames took 4% of a small request's CPU.
//
//go:noinline
func GrowStack() {
	var frame [8 << 10]byte
	keep(&frame)
}

//go:noinline
func keep(*[8 << 10]byte) {}
