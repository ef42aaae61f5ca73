//go:build !purego

package vector

// Touch starts loading the cache lines at these addresses. It never faults.
//
//go:noescape
func Touch(addresses []uintptr)

// Claim starts loading the cache lines at these addresses, in order to write to them. It never faults.
//
// A line that is only read stays shared with the core that last wrote it, so the write would wait a second time.
//
//go:noescape
func Claim(addresses []uintptr)
