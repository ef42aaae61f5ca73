// Package raftlog stores the Raft logs of all of a node's groups in one sequence of segment files, so
// that one fsync serves them all, and their state machines in checkpoint files.
// docs/internals/node-formats.md draws the formats.
//
// Segments use Pebble's record framing. The package starts no goroutines, and keeps no entries in memory.
package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// ErrDamaged marks stored bytes that were once durable and are now wrong or missing.
var ErrDamaged = errors.New("stored data is damaged")

const (
	segmentMagic     = "shardline log"
	formatVersion    = 1
	saltedVersion    = 2        // of a segment whose checksums have a key
	blockBytes       = 32 << 10 // of the record framing
	chunkHeaderBytes = 7        // each block begins with one
)

// The first byte of a record is its kind.
const (
	kindHeader = iota + 1
	kindEntry
	kindState
	kindReset  // forget the group's earlier entries
	kindEnd    // the records since the last kindEnd count, all together
	kindSynced // written after an fsync returned: whatever is wrong before it is not a torn write
)

const entryHeaderBytes = 1 + 4 + 8 + 8 + 1 + 4

// Entry is one log entry, and where it is stored.
type Entry struct {
	Position
	Type uint8
	Size uint32
	Data []byte // nil if it is only on disk

	Segment uint64 // zero until written
	block   uint32
	key     uint32 // of the segment's checksums
}

// Update changes one group.
type Update struct {
	Group   cluster.GroupID
	Reset   bool    // forget all earlier entries
	Entries []Entry // each replaces the entries from its index on
	State   *State
}

// Config says where a log is kept.
type Config struct {
	FS           vfs.FS
	Dir          string
	SegmentBytes int64
	SyncBytes    int64 // of a checkpoint at once; zero is the default
	Rand         func() uint64
	Self         cluster.NodeID
	// MayReuse, if set, reports whether the node will never run a release that cannot read reused segments. It must not wait.
	MayReuse func() bool
}

// Log is an open log. Write, LastSegment and Close must be called one at a time, and so must Trim.
// The rest is safe at any time.
type Log struct {
	cfg         Config
	steps       stepCounts
	states      map[cluster.GroupID]*State
	first, last uint64 // segment numbers
	valid       int64  // bytes of the last segment, up to the end of its last batch

	file     vfs.File
	syncMark vfs.File // nil until it is needed
	marked   bool     // its file may exist
	chunks   chunkWriter
	records  *record.Writer
	salt     uint64
	count    uint32 // records in the open batch
	scratch  []byte
	spares   spares
}

// Write makes all the updates durable, or none, and notes in each entry where it lies.
// After an error the log must be closed.
func (l *Log) Write(updates []Update) error { return l.WriteAndTell(updates, func() {}) }

// WriteAndTell is Write, and calls stored as soon as the updates are durable, which may be a sync before it returns.
func (l *Log) WriteAndTell(updates []Update, stored func()) error {
	if l.valid >= l.cfg.SegmentBytes || l.chunks.key != 0 && l.votesAloneAfter(updates) {
		if err := l.startSegment(l.salts(updates)); err != nil && !errors.Is(err, errNoDescriptor) { // the old segment then grows
			return err
		}
	}
	for _, u := range updates {
		if u.Reset {
			l.put(l.begin(kindReset, u.Group), nil)
		}
		for i := range u.Entries {
			l.putEntry(u.Group, &u.Entries[i])
		}
		if u.State != nil {
			l.states[u.Group] = u.State
			l.putState(u.Group)
		}
	}
	err := l.sync()
	marked := err == nil && l.writeSyncMark(updates)
	if marked { // the mark need only be durable before the batch's last page is written again
		stored()
		_ = l.syncMark.SyncData()
	}
	if err == nil {
		err = l.noteSynced()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", l.segmentPath(l.last), err)
	}
	if !marked {
		stored()
	}
	return nil
}

func (l *Log) begin(kind byte, group cluster.GroupID) []byte {
	return binary.LittleEndian.AppendUint32(append(l.scratch[:0], kind), uint32(group))
}

// put adds a record. The record writer keeps the first error, and commit reports it.
func (l *Log) put(head, body []byte) {
	l.scratch = head
	l.count++
	if w, err := l.records.Next(); err == nil {
		_, _ = w.Write(head)
		_, _ = w.Write(body)
	}
}

func (l *Log) putEntry(group cluster.GroupID, e *Entry) {
	head := l.begin(kindEntry, group)
	head = binary.LittleEndian.AppendUint64(head, e.Term)
	head = binary.LittleEndian.AppendUint64(head, e.Index)
	head = binary.LittleEndian.AppendUint32(append(head, e.Type), uint32(len(e.Data)))
	l.put(head, e.Data)
	offset, _ := l.records.LastRecordOffset()
	e.Segment, e.block, e.key = l.last, uint32(offset/blockBytes), l.chunks.key
}

func (l *Log) putState(group cluster.GroupID) {
	head, _ := l.states[group].MarshalMsg(l.begin(kindState, group))
	l.put(head, nil)
}

// sync ends the batch and makes it durable. noteSynced must follow.
func (l *Log) sync() error {
	l.put(binary.LittleEndian.AppendUint32(append(l.scratch[:0], kindEnd), l.count), nil)
	if err := l.records.Flush(); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	l.valid = l.records.Size()
	return nil
}

func (l *Log) noteSynced() error {
	l.put(binary.LittleEndian.AppendUint64(append(l.scratch[:0], kindSynced), l.salt), nil)
	l.count = 0
	return l.records.Flush()
}

// startSegment begins a segment with every group's state, so that older segments matter only for their
// entries. It gets its name once that much is durable.
func (l *Log) startSegment(salted bool) error {
	path, spare := l.segmentPath(l.last+1), ""
	if salted {
		spare = l.spares.take()
	}
	aside := cmp.Or(spare, path+tempSuffix)
	dir, file, err := l.openSegmentFiles(aside, spare != "")
	if err != nil {
		if spare != "" {
			l.spares.put(spare)
		}
		return fmt.Errorf("start a log segment: %w", err)
	}
	defer func() { _ = dir.Close() }()
	_ = l.Close() // all that counts in it is durable
	if l.chunks.key != 0 && l.valid >= l.cfg.SegmentBytes && l.valid < 2*l.cfg.SegmentBytes {
		l.spares.noteFit(l.last)
	}
	header := segmentHeader{Magic: segmentMagic, Version: formatVersion, Salt: l.cfg.Rand() | 1<<63 | 1, Previous: l.valid}
	if salted {
		header.Version = saltedVersion
	}
	l.chunks = chunkWriter{file: file, key: header.key(), buffer: l.chunks.buffer[:0]}
	if spare != "" {
		l.chunks.stale = l.cfg.SegmentBytes
	}
	l.file, l.records, l.salt = file, record.NewWriter(&l.chunks), header.Salt
	head, _ := header.MarshalMsg([]byte{kindHeader})
	l.put(head, nil)
	for _, group := range slices.Sorted(maps.Keys(l.states)) {
		l.putState(group)
	}
	if err = l.sync(); err == nil {
		err = l.noteSynced()
	}
	if err == nil {
		err = l.cfg.FS.Rename(aside, path)
	}
	if err == nil {
		err = dir.Sync()
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", path, err)
	}
	l.last++
	return nil
}

// LastSegment returns the number of the newest segment.
func (l *Log) LastSegment() uint64 { return l.last }

// Trim gives up the segments before the given one, which is at most LastSegment. The caller must know that
// durable checkpoints cover their entries, and that nobody reads them.
func (l *Log) Trim(before uint64) error {
	for ; l.first < before; l.first++ {
		if err := l.retire(l.first); err != nil {
			return fmt.Errorf("trim the log: %w", err)
		}
	}
	return nil
}

// retire syncs the directory, since a crash must leave no hole in the numbers, and no new records under an old name.
func (l *Log) retire(segment uint64) error {
	path := l.segmentPath(segment)
	if !l.spares.wants(segment) {
		if err := l.cfg.FS.Remove(path); err != nil {
			return err
		}
		return durable.SyncDir(l.cfg.FS, l.cfg.Dir)
	}
	if err := l.publish(path, path+tempSuffix); err != nil {
		return err
	}
	l.spares.put(path + tempSuffix)
	return nil
}

// Close releases the open segment.
func (l *Log) Close() error {
	if l.syncMark != nil {
		_ = l.syncMark.Close()
		l.syncMark = nil
	}
	file := l.file
	l.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
