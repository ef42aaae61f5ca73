package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	checkpointMagic   = "shardline checkpoint"
	checkpointPattern = "group-%d-%d.checkpoint"
	// syncStepBytes bounds the dirty pages that a checkpoint puts in front of the log's next fsync.
	syncStepBytes = 8 << 20
)

func (l *Log) checkpointPath(group cluster.GroupID, index uint64) string {
	return l.cfg.FS.PathJoin(l.cfg.Dir, fmt.Sprintf(checkpointPattern, group, index))
}

func parseCheckpointName(name string) (group cluster.GroupID, index uint64, ok bool) {
	_, err := fmt.Sscanf(name, checkpointPattern, &group, &index)
	return group, index, err == nil && strings.HasSuffix(name, ".checkpoint")
}

// WriteCheckpoint durably stores a state machine. It counts once a State that names it is written.
func (l *Log) WriteCheckpoint(group cluster.GroupID, cp Checkpoint, data []byte) error {
	header := checkpointHeader{checkpointMagic, formatVersion, group, cp, int64(len(data)), xxhash.Sum64(data)}
	head, _ := header.MarshalMsg(nil)
	head = binary.LittleEndian.AppendUint64(head, xxhash.Sum64(head))

	path := l.checkpointPath(group, cp.Position.Index)
	temp := fmt.Sprintf("%s.%x%s", path, l.cfg.Rand(), tempSuffix)
	file, err := l.cfg.FS.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("write a checkpoint: %w", err)
	}
	_, err = file.Write(head)
	for first := true; err == nil && (first || len(data) > 0); first = false {
		n := min(len(data), int(l.stepBytes()))
		_, err = file.Write(data[:n])
		if err == nil {
			err = file.SyncData()
		}
		data = data[n:]
		l.steps.note(group)
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = l.publish(temp, path)
	}
	if err != nil {
		_ = l.cfg.FS.Remove(temp)
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// ErrNoCheckpoint comes with ErrDamaged if a checkpoint has no file.
var ErrNoCheckpoint = errors.New("the file is missing")

// ReadCheckpoint returns a stored state machine, checked. A missing one is damage.
func (l *Log) ReadCheckpoint(group cluster.GroupID, index uint64) ([]byte, error) {
	path := l.checkpointPath(group, index)
	header, data, err := l.readCheckpoint(path)
	if err != nil {
		return nil, err
	}
	if header.Group != group || header.Checkpoint.Position.Index != index {
		return nil, damaged(path, "it holds index %d of group %d", header.Checkpoint.Position.Index, header.Group)
	}
	if sum := xxhash.Sum64(data); int64(len(data)) != header.Size || sum != header.Sum {
		return nil, damaged(path, "%d bytes with checksum %x, want %d with %x", len(data), sum, header.Size, header.Sum)
	}
	return data, nil
}

func (l *Log) readCheckpoint(path string) (header checkpointHeader, data []byte, err error) {
	all, err := readFile(l.cfg.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return header, nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, ErrNoCheckpoint)
	} else if err != nil {
		return header, nil, readError(path, err)
	}
	// Check the header before decoding it: a damaged length could ask for any amount of memory.
	rest, err := msgp.Skip(all)
	if err != nil || len(rest) < 8 || binary.LittleEndian.Uint64(rest) != xxhash.Sum64(all[:len(all)-len(rest)]) {
		return header, nil, damaged(path, "its header cannot be read")
	}
	if _, err := header.UnmarshalMsg(all); err != nil || header.Magic != checkpointMagic || header.Version != formatVersion {
		return header, nil, fmt.Errorf("%s is %q, version %d; want %q, version %d", path, header.Magic, header.Version, checkpointMagic, formatVersion)
	}
	return header, rest[8:], nil
}

// SetCheckpointAside renames a damaged checkpoint, if it exists, so that an operator can look at it.
func (l *Log) SetCheckpointAside(group cluster.GroupID, index uint64) {
	aside := l.cfg.FS.PathJoin(l.cfg.Dir, fmt.Sprintf("group-%d%s", group, damagedSuffix))
	_ = l.cfg.FS.Rename(l.checkpointPath(group, index), aside)
}

// RemoveCheckpoint deletes a checkpoint that no durable State names. Open deletes any that is left.
func (l *Log) RemoveCheckpoint(group cluster.GroupID, index uint64) {
	_ = l.cfg.FS.Remove(l.checkpointPath(group, index))
}

// supersedes reports whether a checkpoint has taken the place of the one that a state names, which is gone.
// The log has then lost its end, and with it the state that named this one.
func (l *Log) supersedes(group cluster.GroupID, index uint64, state *State) bool {
	named := state.Checkpoint.Position.Index
	if named == 0 || index <= named {
		return false
	}
	_, err := l.cfg.FS.Stat(l.checkpointPath(group, named))
	return errors.Is(err, fs.ErrNotExist)
}

// CutAheadFile, in a log's directory, says that the control group has gone on from such a checkpoint. Its cut may name
// entries that the other groups lost with the log's end. The node removes the file once they are past that cut.
const CutAheadFile = "0-cut-ahead"

// adoptCheckpoints has each sole voter go on from such a checkpoint. Other replicas are rebuilt from their peers.
func (l *Log) adoptCheckpoints(names []string, groups Groups) error {
	for _, name := range names {
		group, index, ok := parseCheckpointName(name)
		g := groups[group]
		if !ok || g == nil || !l.votesAlone(&g.State) || !l.supersedes(group, index, &g.State) {
			continue
		}
		header, _, err := l.readCheckpoint(l.checkpointPath(group, index))
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if cp := header.Checkpoint; err == nil && cp.Position.Index == index && l.votesAlone(&State{Members: cp.Members}) {
			if err := g.advanceTo(cp); err != nil {
				return damaged(l.cfg.Dir, "group %d: %v", group, err)
			}
			if group == cluster.ControlGroup {
				if err := durable.WriteFile(l.cfg.FS, l.cfg.FS.PathJoin(l.cfg.Dir, CutAheadFile), nil); err != nil {
					return fmt.Errorf("note that the log has lost its end: %w", err)
				}
			}
		}
	}
	return nil
}

// removeLeftovers leaves what cannot be removed, as a damaged file may not be. Nothing reads it.
func (l *Log) removeLeftovers(names []string) {
	for _, name := range names {
		group, index, isCheckpoint := parseCheckpointName(name)
		state := l.states[group]
		unused := isCheckpoint && (state == nil || state.Checkpoint.Position.Index != index && !l.supersedes(group, index, state))
		if unused || strings.HasSuffix(name, tempSuffix) {
			_ = l.cfg.FS.Remove(l.cfg.FS.PathJoin(l.cfg.Dir, name))
		}
	}
}

// probeDisk fails, and not with ErrDamaged, if a checkpoint may yet be read, or if none can. The second is a disk that
// fails as a whole, which may pass.
func (l *Log) probeDisk(names []string) error {
	readable, failure := false, error(nil)
	for _, name := range names {
		group, index, ok := parseCheckpointName(name)
		if !ok {
			continue
		}
		switch _, _, err := l.readCheckpoint(l.checkpointPath(group, index)); {
		case durable.Scarce(err):
			return err
		case durable.Unreadable(err):
			failure = fmt.Errorf("the log in %s cannot be read, nor can any checkpoint, such as %s", l.cfg.Dir, name)
		default:
			readable = true
		}
	}
	if readable {
		return nil
	}
	return failure
}
