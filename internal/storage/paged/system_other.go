//go:build !linux

package paged

import "github.com/cockroachdb/pebble/v2/vfs"

// Elsewhere all reads pass through the system's cache.

func readAt(file vfs.File, buffers [][]byte, offset int) (int, error) {
	return readAndCopy(file, buffers, offset)
}

func (*disk) readTogether(_ []request, then func()) { then() }

func readIfCached(vfs.File, [][]byte, int) int { return 0 }
func inPageCache(vfs.File, int, int) bool      { return false }
func poll()                                    {}
func useHugePages([]byte)                      {}
func forget(vfs.File, int64, int64)            {}
func readOnlyWhatIsAsked(vfs.File)             {}
