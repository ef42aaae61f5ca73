package holder

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
)

// stampFile lets a start read only the copies that can have changed. It has a stamp for each copy that was sound and synced,
// as little-endian 64-bit numbers in any order. It needs no checksum, and any older one will do: a stamp that is damaged or
// out of date matches no file.
const (
	stampFile  = "stamps"
	stampEvery = 5 * time.Second
)

// stamp is a hash of a copy's checksum, and of the size and times that the file system gives it. Any write changes those.
// The names of one file share it, under Store.mu.
type stamp struct {
	hash   uint64 // zero matches no file
	linked bool
}

func stampOf(checksum uint64, info vfs.FileInfo) uint64 {
	fields := make([]byte, 0, 32)
	for _, field := range []uint64{checksum, uint64(info.Size()), uint64(info.ModTime().UnixNano()), uint64(changeTime(info))} {
		fields = binary.LittleEndian.AppendUint64(fields, field)
	}
	return xxhash.Sum64(fields)
}

// readStamps returns none if the file cannot be read.
func (s *Store) readStamps() map[uint64]*stamp {
	data, _ := durable.ReadFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, stampFile))
	stamps := make(map[uint64]*stamp, len(data)/8)
	for ; len(data) >= 8; data = data[8:] {
		hash := binary.LittleEndian.Uint64(data)
		stamps[hash] = &stamp{hash: hash, linked: stamps[hash] != nil}
	}
	return stamps
}

// runStamps keeps the file up to date until ctx ends. Damage is noted at once, so that no restart forgets it.
func (s *Store) runStamps(ctx context.Context) {
	var saved, findings uint64
	for ctx.Err() == nil {
		_ = s.cfg.Runtime.Wait(ctx, s.found, stampEvery)
		s.mu.Lock()
		changes, found := s.changes, s.Findings()
		s.mu.Unlock()
		if changes == saved {
			continue
		}
		if err := s.saveStamps(); err == nil {
			saved, findings = changes, found
		} else if found != findings && s.cfg.FS.Remove(s.cfg.FS.PathJoin(s.cfg.Dir, stampFile)) == nil {
			s.cfg.Log.Warn("the next start will read all slices", "error", err)
			findings = found
		}
	}
}

func (s *Store) saveStamps() error {
	s.mu.Lock()
	hashes := make([]uint64, 0, len(s.copies))
	for _, c := range s.copies {
		if c.checked && !c.damaged {
			hashes = append(hashes, c.stamp.hash)
		}
	}
	s.mu.Unlock()
	slices.Sort(hashes)
	data, _ := binary.Append(nil, binary.LittleEndian, hashes)
	return durable.WriteFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, stampFile), data)
}

// relink runs change, which adds or removes a name of c's file. That changes the file's times, and none of its bytes.
func (s *Store) relink(c *localCopy, change func() error) error {
	file, err := s.cfg.FS.Open(s.path(c))
	if err != nil {
		return change()
	}
	defer func() { _ = file.Close() }()
	before, statErr := file.Stat()
	if err := change(); err != nil || statErr != nil {
		return err
	}
	after, statErr := file.Stat()
	s.mu.Lock()
	defer s.mu.Unlock()
	if statErr == nil && c.stamp.hash == stampOf(c.checksum, before) {
		c.stamp.hash = stampOf(c.checksum, after)
		s.changes++
	}
	return nil
}
