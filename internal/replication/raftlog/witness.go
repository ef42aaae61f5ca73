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
// lacks. For one without, the witness file says how far the log was synced. It is written after each such sync, and is
// not synced itself, so it may be behind or missing, but is never ahead. It lies beside the log's directory, so that it
// also notices an older copy of that. Its name sorts first, so that it is not ahead in a copy that tar or rsync makes.
const (
	witnessName  = "0-synced"
	witnessBytes = 3 * 8 // segment, valid bytes, checksum
)

func (l *Log) witnessPath() string { return witnessPath(l.cfg.FS, l.cfg.Dir) }

func witnessPath(files vfs.FS, dir string) string {
	return files.PathJoin(files.PathDir(dir), witnessName)
}

// Discard deletes a log that has promised nothing.
func Discard(files vfs.FS, dir string) error {
	if err := files.Remove(witnessPath(files, dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.RemoveAll(dir)
}

// WasSoleVoter reports whether a log's node was last the only voter of some group. It needs no segment to be readable.
func WasSoleVoter(cfg Config) bool {
	_, err := cfg.FS.Stat(witnessPath(cfg.FS, cfg.Dir))
	return err == nil
}

func (l *Log) votesAlone(s *State) bool {
	return s != nil && len(s.Members.Voters) == 1 && s.Members.Voters[0] == l.cfg.Self
}

// dismissWitness removes the file once every group has other voters.
func (l *Log) dismissWitness() {
	if !l.witnessed {
		return
	}
	for _, s := range l.states {
		if l.votesAlone(s) {
			return
		}
	}
	if l.witness != nil {
		_ = l.witness.Close()
	}
	err := l.cfg.FS.Remove(l.witnessPath())
	l.witness, l.witnessed = nil, err != nil && !errors.Is(err, fs.ErrNotExist)
}

// testify follows the sync of a batch. A failure only leaves the witness behind.
func (l *Log) testify(batch []Update) {
	if !slices.ContainsFunc(batch, func(u Update) bool { return l.votesAlone(l.states[u.Group]) }) {
		l.dismissWitness()
		return
	}
	l.witnessed = true
	if l.witness == nil {
		file, err := l.cfg.FS.OpenReadWrite(l.witnessPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		l.witness = file
	}
	le := binary.LittleEndian
	data := le.AppendUint64(le.AppendUint64(l.scratch[:0], l.last), uint64(l.valid))
	_, _ = l.witness.WriteAt(le.AppendUint64(data, xxhash.Sum64(data)), 0)
}

// hearWitness fails if the log that was replayed ends before what was once synced.
func (l *Log) hearWitness() error {
	data, err := readFile(l.cfg.FS, l.witnessPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !durable.Unreadable(err) {
		return fmt.Errorf("read the log: %w", err)
	}
	l.witnessed = !errors.Is(err, fs.ErrNotExist)
	le := binary.LittleEndian
	if err != nil || len(data) < witnessBytes || le.Uint64(data[16:]) != xxhash.Sum64(data[:16]) {
		return nil //nolint:nilerr // a witness that is lost says nothing
	}
	switch segment, valid := le.Uint64(data), int64(le.Uint64(data[8:])); {
	case segment > l.last:
		return damaged(l.segmentPath(segment), "the file is missing, though %s says that it was synced (deleting that accepts the loss)", l.witnessPath())
	case segment == l.last && valid > l.valid:
		return damaged(l.segmentPath(segment), "it has %d good bytes, though %s says that %d were synced (deleting that accepts the loss)", l.valid, l.witnessPath(), valid)
	}
	return nil
}
