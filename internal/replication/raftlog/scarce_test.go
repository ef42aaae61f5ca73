package raftlog

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crowdedFS opens only so many more files.
type crowdedFS struct {
	vfs.FS
	left int
}

func (f *crowdedFS) take(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if f.left--; f.left < 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	return open()
}

func (f *crowdedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.take(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *crowdedFS) OpenDir(name string) (vfs.File, error) {
	return f.take(name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func TestASegmentGrowsWhileNoDescriptorIsFree(t *testing.T) {
	for left := range 2 {
		cfg := testConfig()
		cfg.SegmentBytes = 1
		l, _ := open(t, cfg)
		for index := range uint64(3) {
			l.cfg.FS = &crowdedFS{cfg.FS, left}
			check(t, l.Write([]Update{{Entries: []Entry{entry(1, index+1, 30)}}}))
		}
		l.cfg.FS = cfg.FS
		check(t, l.Write([]Update{{Entries: []Entry{entry(1, 4, 30)}}}))
		if l.LastSegment() != 2 {
			t.Errorf("the log is at segment %d", l.LastSegment())
		}
		check(t, l.Close())
		if _, groups := open(t, cfg); len(groups[0].Entries) != 4 {
			t.Errorf("%d entries are left", len(groups[0].Entries))
		}
	}
}
