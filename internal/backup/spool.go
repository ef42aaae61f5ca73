package backup

import (
	"bytes"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/storage/space"
)

// heapBytes is the largest file that is read into memory. A backup from large nodes has files that a small one could not hold.
const heapBytes = 4 << 20

// Spool is a directory for files of a backup while their points are read.
type Spool struct {
	FS    vfs.FS
	Dir   string
	Space *space.Disk
}

// clear removes what a process that was killed has left.
func (s Spool) clear() { _ = s.FS.RemoveAll(s.Dir) }

// hold returns the size bytes that fill writes, which are valid until release.
func (s Spool) hold(name uint64, size int64, fill func(io.Writer) error) (data []byte, release func(), err error) {
	if size <= heapBytes {
		buffer := bytes.NewBuffer(make([]byte, 0, size))
		err := fill(buffer)
		return buffer.Bytes(), func() {}, err
	}
	giveBack, err := s.Space.Take(size, space.Backfill)
	if err != nil {
		return nil, nil, err
	}
	defer giveBack()
	if err := s.FS.MkdirAll(s.Dir, 0o750); err != nil {
		return nil, nil, err
	}
	path := s.FS.PathJoin(s.Dir, fmt.Sprintf("%016x", name))
	file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if err := s.FS.Remove(path); err != nil { // it lasts as long as its mapping
		return nil, nil, err
	}
	if err := fill(file); err != nil {
		return nil, nil, err
	}
	data, err = unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	return data, func() { _ = unix.Munmap(data) }, err
}
