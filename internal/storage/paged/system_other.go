//go:build !linux

package paged

// Elsewhere a page is read explicitly the first time, and faults if it has been evicted since.

func residency(_, _ []byte) bool   { return false }
func populate([]byte) error        { return errNoPopulate }
func evictions() uint64            { return 0 }
func forget(uintptr, int64, int64) {}
func readOnlyWhatIsAsked(uintptr)  {}
