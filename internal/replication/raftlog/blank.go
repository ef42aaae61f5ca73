package raftlog

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Blank reports whether the log in dir is known to hold nothing of any group. It changes no file.
func Blank(files vfs.FS, dir string) bool {
	names, err := files.List(dir)
	if err != nil {
		return false
	}
	groups := Groups{}
	for _, name := range names {
		if _, _, isCheckpoint := parseCheckpointName(name); isCheckpoint {
			return false
		}
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		s := &segment{path: files.PathJoin(dir, name)}
		if s.data, err = readFile(files, s.path); err != nil || s.replay(groups) != nil || len(groups) > 0 {
			return false
		}
	}
	return true
}
