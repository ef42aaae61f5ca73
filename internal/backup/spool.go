package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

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

// hold gives use the size bytes that fill writes. Only use's own goroutine may read them.
func (s Spool) hold(name uint64, size int64, fill func(io.Writer) error, use func([]byte) error) error {
	data, release, err := s.take(name, size, fill)
	if err != nil {
		return err
	}
	defer release()
	return catchFaults(func() error { return use(data) })
}

// take is hold for bytes that last until release is called. They may be read only inside catchFaults.
func (s Spool) take(name uint64, size int64, fill func(io.Writer) error) (data []byte, release func(), err error) {
	if size <= heapBytes {
		buffer := bytes.NewBuffer(make([]byte, 0, size))
		err = fill(buffer)
		return buffer.Bytes(), func() {}, err
	}
	data, err = s.mapFile(name, size, fill)
	return data, func() { _ = unix.Munmap(data) }, err
}

// errSpoolUnreadable is this node's trouble and not the backup's, so the step is tried again.
var errSpoolUnreadable = errors.New("this node's disk cannot read back a file that it took from the backup")

// catchFaults turns the signal from a page that the disk cannot supply into an error.
func catchFaults(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch r := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = errSpoolUnreadable
		default:
			panic(r)
		}
	}()
	return use()
}

func (s Spool) mapFile(name uint64, size int64, fill func(io.Writer) error) ([]byte, error) {
	giveBack, err := s.Space.Take(size, space.Backfill)
	if err != nil {
		return nil, err
	}
	defer giveBack()
	if err := s.FS.MkdirAll(s.Dir, 0o750); err != nil {
		return nil, err
	}
	path := s.FS.PathJoin(s.Dir, fmt.Sprintf("%016x", name))
	file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := s.FS.Remove(path); err != nil { // it lasts as long as its mapping
		return nil, err
	}
	if err := fill(file); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
}
