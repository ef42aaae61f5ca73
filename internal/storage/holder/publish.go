package holder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// steadyWrites is how many chunks may wait for the disk at once.
	steadyWrites = 2
	// slightBytes is the most that is left to a file's last sync, and so needs no turn.
	slightBytes = 128 << 10
	stallLimit  = 200 * time.Millisecond
)

var errWrongChecksum = errors.New("the copy has a wrong checksum")

// publish stores what write produces, if it has ref's checksum. On success the file is durable under its
// final name. The caller has claimed the ID.
func (s *Store) publish(ref *cluster.FileRef, write func(io.Writer) error) error {
	c := &localCopy{id: ref.ID, checksum: ref.Checksum, size: ref.Size, stamp: new(stamp)}
	err := durable.Write(s.cfg.FS, s.path(c), func(file durable.File) error {
		hash := xxhash.New()
		if err := write(io.MultiWriter(hash, steadyFile{s, ref.ID, file})); err != nil {
			return err
		}
		if sum := hash.Sum64(); sum != ref.Checksum {
			return fmt.Errorf("%w: %x, want %x", errWrongChecksum, sum, ref.Checksum)
		}
		s.beginSync(ref.ID)
		return nil
	})
	s.endSync(ref.ID)
	if err != nil {
		return err
	}
	s.fetchedBytes.Add(float64(ref.Size))
	c.checked, c.checkedAt = true, s.cfg.Runtime.Now()
	if info, err := s.cfg.FS.Stat(s.path(c)); err == nil {
		c.stamp.hash = stampOf(c.checksum, info)
	}
	s.addCopy(c)
	return nil
}

// publishAs is publish for the bytes of a copy that is here. It writes none of them.
func (s *Store) publishAs(ref *cluster.FileRef, twin *localCopy) error {
	s.mu.Lock()
	c := &localCopy{
		id: ref.ID, checksum: ref.Checksum, size: ref.Size,
		damaged: twin.damaged, checked: twin.checked, checkedAt: twin.checkedAt, stamp: twin.stamp,
	}
	twin.stamp.linked = true
	s.mu.Unlock()
	if err := s.relink(twin, func() error { return s.cfg.FS.Link(s.path(twin), s.path(c)) }); err != nil {
		return err
	}
	if err := durable.SyncDir(s.cfg.FS, s.cfg.Dir); err != nil {
		_ = s.cfg.FS.Remove(s.path(c))
		return err
	}
	s.addCopy(c)
	return nil
}

// addCopy also removes any other file that had the ID.
func (s *Store) addCopy(c *localCopy) {
	s.mu.Lock()
	old := s.copies[c.id]
	kept := old != nil && old.kept
	s.enter(c)
	s.mu.Unlock()
	switch {
	case old == nil || old.checksum == c.checksum:
	case kept:
		err := s.cfg.FS.Rename(s.path(old), s.path(old)+keptSuffix)
		s.cfg.Log.Warn("renamed a slice file that the manifest does not know", "path", s.path(old)+keptSuffix, "error", err)
	default:
		err := s.cfg.FS.Remove(s.path(old))
		s.cfg.Log.Warn("replaced a slice file that the manifest does not know", "path", s.path(old), "error", err)
	}
}

// steadyFile syncs each chunk, in its turn. If whole files were synced at once, the log would wait behind them:
// writes would be slow, and on a slow disk the node would give up its leads.
type steadyFile struct {
	s    *Store
	id   cluster.FileID
	file durable.File
}

func (f steadyFile) Write(data []byte) (written int, _ error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := f.writeChunk(chunk); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

func (f steadyFile) writeChunk(chunk []byte) error {
	if len(chunk) <= slightBytes {
		_, err := f.file.Write(chunk)
		return err
	}
	f.s.beginSync(f.id)
	defer f.s.endSync(f.id)
	if err := f.s.steady.Acquire(context.Background(), f.s.cfg.Runtime); err != nil {
		return err
	}
	defer f.s.steady.Release()
	if _, err := f.file.Write(chunk); err != nil {
		return err
	}
	return f.file.SyncData()
}

func (s *Store) beginSync(id cluster.FileID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.syncing[id] = s.cfg.Runtime.Now()
}

func (s *Store) endSync(id cluster.FileID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.syncing, id)
}

// stalled reports whether a new copy has been waiting for the disk for long.
func (s *Store) stalled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, since := range s.syncing {
		if s.cfg.Runtime.Now()-since > stallLimit {
			return true
		}
	}
	return false
}
