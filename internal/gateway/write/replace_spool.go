package write

import (
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/space"
)

// Spool is where a long replacement keeps the parts that it has sent, in case a group loses them. Its zero keeps none.
type Spool struct {
	FS    vfs.FS
	Dir   string
	Space *space.Disk
}

// sentPart is a part that can be sent again. If it has no Data, that is in the spool.
type sentPart struct {
	batch.Part

	offset int64
	size   int
	sum    uint32
}

// spoolFile is one replacement's file there. It has no name, so a crash leaves nothing, and it is never synced.
type spoolFile struct {
	Spool

	file    vfs.File
	size    int64
	dropped bool // it lacks some part, and so has given up all
}

// add drops the file rather than take over half of the disk's room for backfill, which the replacement's slices need.
func (s *spoolFile) add(name uint64, part batch.Part) sentPart {
	sent := sentPart{Part: part, offset: s.size, size: len(part.Data), sum: crc32.ChecksumIEEE(part.Data)}
	sent.Data = nil
	s.size += int64(sent.size)
	if s.dropped || s.FS == nil || s.Space.Check(s.size, space.Backfill) != nil || s.append(name, part.Data) != nil {
		s.drop()
	}
	return sent
}

func (s *spoolFile) append(name uint64, data []byte) error {
	if s.file == nil {
		path := s.FS.PathJoin(s.Dir, fmt.Sprintf("replacing-%016x", name))
		file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.file = file
		if err := s.FS.Remove(path); err != nil {
			return err
		}
	}
	_, err := s.file.Write(data)
	return err
}

// load fails with home.ErrStepsLost if the part is gone, as the sender can still send it again.
func (s *spoolFile) load(sent sentPart) (batch.Part, error) {
	part := sent.Part
	if part.Data != nil {
		return part, nil
	}
	if s.dropped {
		return part, home.ErrStepsLost
	}
	part.Data = make([]byte, sent.size)
	if n, _ := s.file.ReadAt(part.Data, sent.offset); n < sent.size || crc32.ChecksumIEEE(part.Data) != sent.sum {
		return part, home.ErrStepsLost
	}
	return part, nil
}

func (s *spoolFile) drop() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed
	}
	s.file, s.dropped = nil, true
}
