package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// markSpan bounds the bytes of one kindSynced record, with its framing and padding. No batch is shorter.
const markSpan = 32

// Group is what the log holds of one group.
type Group struct {
	State   State
	Entries []Entry // those after the checkpoint; only those of a Type other than zero have Data
}

// Groups is what a log holds.
type Groups map[cluster.GroupID]*Group

// Open reads a log, or creates one. It drops a torn last batch.
func Open(cfg Config) (*Log, Groups, error) {
	if err := durable.MkdirAll(cfg.FS, cfg.Dir); err != nil {
		return nil, nil, fmt.Errorf("create %s: %w", cfg.Dir, err)
	}
	l := &Log{cfg: cfg, states: map[cluster.GroupID]*State{}, first: 1}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, nil, fmt.Errorf("list %s: %w", cfg.Dir, err)
	}
	slices.Sort(names)
	groups := Groups{}
	if err := l.replay(names, groups); err != nil {
		if unreadable := l.probeDisk(names); unreadable != nil && errors.Is(err, ErrDamaged) {
			return nil, nil, unreadable
		}
		return nil, nil, err
	}
	if err := l.adoptCheckpoints(names, groups); err != nil {
		return nil, nil, err
	}
	for id, g := range groups {
		l.states[id] = new(g.State)
	}
	// Deleting comes before writing, as the disk may be full; but only a durable name justifies it.
	err = durable.SyncDir(cfg.FS, cfg.Dir)
	if err == nil {
		l.removeLeftovers(names)
		err = l.syncFound(names)
	}
	if err == nil {
		err = l.startSegment(l.salts(nil))
	}
	if err != nil {
		return nil, nil, errors.Join(err, l.Close())
	}
	return l, groups, nil
}

func (l *Log) replay(names []string, groups Groups) error {
	var last *segment
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, ".log")
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isSegment || err != nil {
			continue
		}
		s := &segment{number: number, path: l.segmentPath(number)}
		s.data, err = readFile(l.cfg.FS, s.path)
		if err != nil {
			return readError(s.path, err)
		}
		if err := s.replay(groups); err != nil {
			return err
		}
		if last == nil {
			l.first = number
		} else if number != l.last+1 || s.header.Previous != l.valid {
			return damaged(last.path, "it has %d good bytes, but %s follows a segment of %d", l.valid, name, s.header.Previous)
		}
		last, l.last, l.valid = s, number, s.valid
	}
	for id, g := range groups {
		if err := g.settle(); err != nil {
			return damaged(l.cfg.Dir, "group %d: %v", id, err)
		}
	}
	if err := l.checkSyncMark(); err != nil || last == nil {
		return err
	}
	return l.resync(last)
}

// syncFound makes durable what is in use of the files, and the way to them. They may have been copied here just now.
func (l *Log) syncFound(names []string) error {
	for _, name := range names {
		if _, _, isCheckpoint := parseCheckpointName(name); !isCheckpoint && !strings.HasSuffix(name, ".log") {
			continue
		}
		file, err := l.cfg.FS.Open(l.cfg.FS.PathJoin(l.cfg.Dir, name))
		if errors.Is(err, fs.ErrNotExist) || durable.Unreadable(err) {
			continue // a leftover, or a checkpoint whose reader will find the damage
		}
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return fmt.Errorf("sync the log: %w", err)
		}
	}
	for dir := l.cfg.Dir; l.cfg.FS.PathDir(dir) != dir; {
		dir = l.cfg.FS.PathDir(dir)
		_ = durable.SyncDir(l.cfg.FS, dir) // those above the node's own may be closed to it
	}
	return nil
}

// resync writes the last batch again and syncs it. After a crash or a failed fsync it may be readable,
// and yet not on the disk.
func (l *Log) resync(s *segment) error {
	file, err := l.cfg.FS.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("sync the log: %w", err)
	}
	_, err = file.WriteAt(s.data[s.lastBatch:s.valid], s.lastBatch)
	if err == nil {
		err = file.SyncData()
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return fmt.Errorf("sync %s: %w", s.path, err)
	}
	return nil
}

// segment is one file being replayed.
type segment struct {
	number           uint64
	path             string
	data             []byte
	header           segmentHeader
	lastBatch, valid int64 // where the last whole batch starts and ends
}

// replay applies the segment's whole batches.
func (s *segment) replay(groups Groups) error {
	if first := recordAt(s.data); first != nil && first[0] == kindHeader {
		if _, err := s.decode(first, 0); err != nil {
			return err
		}
	}
	var (
		reader = readRecords(bytes.NewReader(s.data), 0, s.header.key())
		body   bytes.Buffer
		batch  []Update
	)
	for {
		block := uint32(reader.Offset() / blockBytes)
		next, err := reader.Next()
		body.Reset()
		if err == nil {
			_, err = body.ReadFrom(next)
		}
		rec := body.Bytes()
		if err != nil || len(rec) < 5 {
			break
		}
		if rec[0] == kindSynced {
			continue
		}
		if rec[0] == kindEnd {
			if int(binary.LittleEndian.Uint32(rec[1:])) != len(batch) {
				break
			}
			groups.apply(batch)
			batch, s.lastBatch, s.valid = batch[:0], s.valid, reader.Offset()
			continue
		}
		update, err := s.decode(rec, block)
		if err != nil {
			return err
		}
		batch = append(batch, update)
	}
	if s.valid == 0 || s.header.Magic != segmentMagic {
		return damaged(s.path, "its header cannot be read")
	}
	if bytes.Contains(s.unframed(s.valid+markSpan), binary.LittleEndian.AppendUint64(nil, s.header.Salt)) {
		return damaged(s.path, "the batch at byte %d was synced, but cannot be read", s.valid)
	}
	return nil
}

// unframed returns the bytes from an offset on, without the headers that part a record at the edge of a block.
func (s *segment) unframed(from int64) (rest []byte) {
	size := int64(len(s.data))
	for block := from - from%blockBytes; block < size; block += blockBytes {
		end := min(block+blockBytes, size)
		rest = append(rest, s.data[min(max(from, block+chunkHeaderBytes), end):end]...)
	}
	return rest
}

func (s *segment) decode(rec []byte, block uint32) (u Update, err error) {
	u.Group = cluster.GroupID(binary.LittleEndian.Uint32(rec[1:]))
	switch rec[0] {
	case kindHeader:
		_, err = s.header.UnmarshalMsg(rec[1:])
		if s.header.Version > saltedVersion {
			return u, fmt.Errorf("%s has format version %d; this program reads up to %d", s.path, s.header.Version, saltedVersion)
		}
	case kindEntry:
		if len(rec) < entryHeaderBytes || int(decodeEntryHeader(rec).Size) != len(rec)-entryHeaderBytes {
			return u, damaged(s.path, "an entry of %d bytes in block %d", len(rec), block)
		}
		e := decodeEntryHeader(rec)
		e.Segment, e.block, e.key = s.number, block, s.header.key()
		if e.Type != 0 {
			e.Data = bytes.Clone(rec[entryHeaderBytes:])
		}
		u.Entries = []Entry{e}
	case kindState:
		u.State = new(State)
		_, err = msgp.Skip(rec[5:])
		if err == nil { // or a wrong length could ask for any amount of memory
			_, err = u.State.UnmarshalMsg(rec[5:])
		}
	case kindReset:
		u.Reset = true
	default:
		err = fmt.Errorf("unknown kind %d", rec[0])
	}
	if err != nil {
		return u, damaged(s.path, "a record in block %d: %v", block, err)
	}
	return u, nil
}

func decodeEntryHeader(rec []byte) Entry {
	le := binary.LittleEndian
	return Entry{Position: Position{Term: le.Uint64(rec[5:]), Index: le.Uint64(rec[13:])}, Type: rec[21], Size: le.Uint32(rec[22:])}
}

func (groups Groups) apply(batch []Update) {
	for _, u := range batch {
		if !u.Reset && u.Entries == nil && u.State == nil {
			continue // the header
		}
		g := groups[u.Group]
		if g == nil {
			g = new(Group)
			groups[u.Group] = g
		}
		if u.Reset {
			g.Entries = nil
		}
		for _, e := range u.Entries {
			keep := uint64(0)
			if len(g.Entries) > 0 && e.Index-g.Entries[0].Index <= uint64(len(g.Entries)) {
				keep = e.Index - g.Entries[0].Index
			}
			g.Entries = append(g.Entries[:keep], e)
		}
		if u.State != nil {
			g.State = *u.State
		}
	}
}

// settle drops the entries that the checkpoint covers, and checks that no others are missing.
func (g *Group) settle() error {
	base := g.State.Checkpoint.Position.Index
	g.Entries = slices.Clone(slices.DeleteFunc(g.Entries, func(e Entry) bool { return e.Index <= base }))
	if len(g.Entries) > 0 && g.Entries[0].Index != base+1 {
		return fmt.Errorf("the checkpoint ends at %d, but the log starts at %d", base, g.Entries[0].Index)
	}
	if last := base + uint64(len(g.Entries)); base > 0 && g.State.Commit.Index > last {
		return fmt.Errorf("entry %d is committed, but the log ends at %d", g.State.Commit.Index, last)
	}
	return nil
}

// advanceTo makes a later checkpoint the group's. All that it holds was committed.
func (g *Group) advanceTo(cp Checkpoint) error {
	s := &g.State
	s.Checkpoint, s.Term = cp, max(s.Term, cp.Position.Term)
	if s.Commit.Index < cp.Position.Index {
		s.Commit, s.Members = cp.Position, cp.Members
	}
	return g.settle()
}
