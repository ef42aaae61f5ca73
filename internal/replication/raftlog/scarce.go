package raftlog

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errNoDescriptor is the failure to start a segment that has changed nothing, and says nothing about the disk.
var errNoDescriptor = errors.New("no descriptor is free")

// openSegmentFiles takes both descriptors that starting a segment needs, before the old segment is given up.
func (l *Log) openSegmentFiles(path string, isSpare bool) (dir, file vfs.File, err error) {
	if dir, err = l.cfg.FS.OpenDir(l.cfg.Dir); err == nil {
		if isSpare {
			file, err = l.cfg.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		} else {
			file, err = l.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
		}
		if err != nil {
			_ = dir.Close() // nothing was written
		}
	}
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		err = fmt.Errorf("%w: %w", errNoDescriptor, err)
	}
	return dir, file, err
}
