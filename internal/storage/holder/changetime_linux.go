package holder

import (
	"io/fs"
	"syscall"
)

// changeTime is a file's ctime, which unlike its mtime no program can put back.
func changeTime(info fs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ctim.Nano()
	}
	return 0
}
