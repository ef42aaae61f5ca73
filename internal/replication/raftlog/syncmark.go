package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
)

// A segment that has lost its end looks like one that was never longer. A replica with peers learns from them what it
// lacks. For one without, a file, the sync mark, says how far the log was synced. It is written after each such sync, so it is
// never ahead. It is synced too, since a write that a loss of power tears can ruin the earlier batches of its page. It lies beside the log's directory, so that it
// also notices an older copy of that. Its name sorts first, so that it is not ahead in a copy that tar or rsync makes.
const (
	syncMarkName  = "0-synced"
	syncMarkBytes = 3 * 8 // segment, valid bytes, checksum
)

func (l *Log) syncMarkPath() string { return syncMarkPath(l.cfg.FS, l.cfg.Dir) }

func syncMarkPath(files vfs.FS, dir string) string {
	return files.PathJoin(files.PathDir(dir), syncMarkName)
}

// Discard deletes a log that has promised nothing.
func Discard(files vfs.FS, dir string) error {
	if err := files.Remove(syncMarkPath(files, dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.RemoveAll(dir)
}

// WasSoleVoter reports whether a log's node was last the only voter of some group. It needs no segment to be readable.
func WasSoleVoter(cfg Config) bool {
	_, err := cfg.FS.Stat(syncMarkPath(cfg.FS, cfg.Dir))
	return err == nil
}

func (l *Log) votesAlone(s *State) bool {
	return s != nil && len(s.Members.Voters) == 1 && s.Members.Voters[0] == l.cfg.Self
}

// removeSyncMark removes the file once every group has other voters.
func (l *Log) removeSyncMark() {
	if !l.marked || l.votesAloneAfter(nil) {
		return
	}
	if l.syncMark != nil {
		_ = l.syncMark.Close()
	}
	err := l.cfg.FS.Remove(l.syncMarkPath())
	l.syncMark, l.marked = nil, err != nil && !errors.Is(err, fs.ErrNotExist)
}

// writeSyncMark follows the sync of a batch, and reports whether the mark is to be synced. A failure only leaves it behind.
func (l *Log) writeSyncMark(batch []Update) bool {
	if !slices.ContainsFunc(batch, func(u Update) bool { return l.votesAlone(l.states[u.Group]) }) {
		l.removeSyncMark()
		return false
	}
	l.marked = true
	if l.syncMark == nil {
		file, err := l.cfg.FS.OpenReadWrite(l.syncMarkPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return false
		}
		l.syncMark = file
		_ = durable.SyncDir(l.cfg.FS, l.cfg.FS.PathDir(l.cfg.Dir))
	}
	le := binary.LittleEndian
	data := le.AppendUint64(le.AppendUint64(l.scratch[:0], l.last), uint64(l.valid))
	_, err := l.syncMark.WriteAt(le.AppendUint64(data, xxhash.Sum64(data)), 0)
	return err == nil
}

// checkSyncMark fails if the log that was replayed ends before what was once synced.
func (l *Log) checkSyncMark() error {
	data, err := readFile(l.cfg.FS, l.syncMarkPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !durable.Unreadable(err) {
		return fmt.Errorf("read the log: %w", err)
	}
	l.marked = !errors.Is(err, fs.ErrNotExist)
	le := binary.LittleEndian
	if err != nil || len(data) < syncMarkBytes || le.Uint64(data[16:]) != xxhash.Sum64(data[:16]) {
		return nil //nolint:nilerr // a sync mark that is lost says nothing
	}
	switch segment, valid := le.Uint64(data), int64(le.Uint64(data[8:])); {
	case segment > l.last:
		return damaged(l.segmentPath(segment), "the file is missing, though %s says that it was synced (deleting that accepts the loss)", l.syncMarkPath())
	case segment == l.last && valid > l.valid:
		return damaged(l.segmentPath(segment), "it has %d good bytes, though %s says that %d were synced (deleting that accepts the loss)", l.valid, l.syncMarkPath(), valid)
	}
	return nil
}
