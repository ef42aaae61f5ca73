//go:build !linux

package uncached

import "github.com/cockroachdb/pebble/v2/vfs"

func bypass(vfs.File, bool) {}
