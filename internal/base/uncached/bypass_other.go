//go:build !linux

package uncached

import "github.com/cockroachdb/pebble/v2/vfs"

// Bypass does nothing outside Linux.
func Bypass(vfs.File, bool) {}
