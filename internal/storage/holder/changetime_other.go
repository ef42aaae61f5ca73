//go:build !linux

package holder

import "io/fs"

// changeTime leaves a stamp to the file's size and mtime.
func changeTime(fs.FileInfo) int64 { return 0 }
