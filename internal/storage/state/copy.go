package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
)

// An override may leave a group with only a replica whose disk is old. Its state would name slices that have since been
// merged, and lack those that replaced them. So holders keep a copy of the group's state, and no slice is deleted while
// the latest copy counts on it. The heir goes on from that copy, if it is ahead of its own log.
//
// A copy is the whole state at one applied index. So it has the tombstones and the series that go with its slices, and
// none of the files of a job that failed.

// A copy's file is
//
//	"SLST" | version u8 | cluster's ID u64 | group u32 | snapshot, as one block of S2
//
// in little endian. Its name has the checksum of all that.
const (
	copyMagic   = "SLST"
	copyVersion = 1
)

func copyPrefix(clusterID uint64, group cluster.GroupID) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(append([]byte(copyMagic), copyVersion), clusterID), uint32(group))
}

// EncodeCopy returns the file for a Copy, and its Index.
func (s *State) EncodeCopy(clusterID uint64) (data []byte, index uint64) {
	f := s.freeze(false)
	return appendCompressed(copyPrefix(clusterID, s.group), s.encode(f)), f.applied
}

// appendCompressed makes one block of S2 from several, as s2.ConcatBlocks does. Go cannot interrupt the encoder: see buffers.Grow.
func appendCompressed(dst, data []byte) []byte {
	const stepBytes = 1 << 20
	dst = binary.AppendUvarint(dst, uint64(len(data)))
	room := make([]byte, s2.MaxEncodedLen(min(len(data), stepBytes)))
	for step := range slices.Chunk(data, stepBytes) {
		block := s2.Encode(room, step)
		_, lengthSize := binary.Uvarint(block)
		dst = buffers.Append(buffers.Doubled(dst), block[lengthSize:])
	}
	return dst
}

func (e *Copy) apply(s *State, _ []byte) *Result {
	if !s.closeJob(e.Job) || e.Index < max(s.Floor, s.Copied) || e.Ref.ID.Kind() != cluster.StateFile {
		return &Result{Stale: true}
	}
	if old := s.manifest.latestCopy(); old != nil {
		s.manifest.retire(old, s.Applied)
	}
	s.Copied = e.Index
	s.enter(&file{ref: &e.Ref, window: e.Window, Lifetime: Lifetime{From: s.Applied}})
	return &Result{}
}

func (m *fileList) latestCopy() *file {
	for _, f := range slices.Backward(m.files) {
		if f.live() && f.ref.ID.Kind() == cluster.StateFile {
			return f
		}
	}
	return nil
}

// CopyOutdated reports whether a slice has come or gone since the latest copy, or points have been deleted.
func (s *State) CopyOutdated() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return max(s.manifest.lastRetired, s.Dropped, s.LastOffload, s.LastAdded, s.LastDelete) > s.Copied
}

// CopyAllowsDeletes reports whether there is a copy, which counts on no slice that the state has forgotten.
func (c Counters) CopyAllowsDeletes() bool { return c.Copied != 0 && c.Dropped <= c.Copied }

// dropCopies is for a state that begins another history.
func (s *State) dropCopies() {
	s.drop(func(f *file) bool { return f.ref.ID.Kind() == cluster.StateFile })
	s.Copied, s.Dropped = 0, 0
}

// Inherit turns a copy's file into a snapshot for an heir, and says after which entry it was taken.
func Inherit(data []byte, clusterID uint64, group cluster.GroupID) (snapshot []byte, term, index uint64, err error) {
	data, ours := bytes.CutPrefix(data, copyPrefix(clusterID, group))
	if !ours {
		return nil, 0, 0, fmt.Errorf("not a copy of the state of this cluster's group %d, in version %d", group, copyVersion)
	}
	if data, err = s2.Decode(nil, data); err != nil {
		return nil, 0, 0, err
	}
	s := New(group)
	if err := s.decode(data); err != nil {
		return nil, 0, 0, err
	}
	term, index = s.Term, s.Applied
	s.Term, s.pins = 0, nil // the heir's terms go on from its own
	s.closeJobs(func(uint64) bool { return true })
	(&Tidy{Floor: index}).apply(s, nil) // what only older snapshots needed may be gone
	s.dropCopies()
	return s.Snapshot(), term, index, nil
}
