package buffers

import (
	"slices"
	"unsafe"
)

// stepBytes is the most that is copied without a chance for the scheduler.
const stepBytes = 256 << 10

// Grow is slices.Grow for a slice that may reach megabytes.
//
// Go cannot interrupt append while it copies and clears. On memory that the machine has yet to supply, that can take
// 10 ms a megabyte. A garbage collection waits for it, and the whole node for the collection, heartbeats included.
func Grow[T any](s []T, more int) []T {
	if more > cap(s)-len(s) {
		return regrow(s, more)
	}
	return s
}

func regrow[T any](s []T, more int) []T {
	if uintptr(len(s)+more)*unsafe.Sizeof(s[0]) <= stepBytes {
		return slices.Grow(s, more)
	}
	grown := make([]T, 0, max(len(s)+more, cap(s)+cap(s)/4)) // make clears in steps
	return Append(grown, s[:cap(s)])[:len(s)]
}

// Doubled gives a list that is nearly full as much room again. Growing by quarters, as append does, leaves four times the
// list as garbage.
func Doubled[T any](list []T) []T {
	if cap(list)-len(list) > len(list)/16 {
		return list
	}
	return Grow(list, len(list))
}

// Append is append for slices that may reach megabytes: see Grow. They must not overlap.
func Append[T any](s, more []T) []T {
	s = Grow(s, len(more))
	for step := max(1, stepBytes/max(1, int(unsafe.Sizeof(s[0])))); len(more) > step; more = more[step:] {
		s = appendStep(s, more[:step])
	}
	return append(s, more...)
}

// appendStep is a call of its own, since that is where a goroutine learns that it should stop.
//
//go:noinline
func appendStep[T any](s, more []T) []T { return append(s, more...) }

// Supply has the machine supply new memory now, where Go can interrupt that and no lock waits for it: see Grow. It spoils the bytes.
func Supply(memory []byte) {
	const pageBytes = 4 << 10
	for i := 0; i < len(memory); i += pageBytes {
		memory[i] = 0
	}
}
