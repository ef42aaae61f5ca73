package remote

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
)

// An object is a slice file in blocks, of which only the last may be shorter:
//
//	(16 KiB of the slice | checksum u64) × n
//
// The checksum is the block's xxhash, in little endian, seeded with the slice's checksum plus the block's number. So any
// range is checked by one request, and sound bytes from another place or another object do not pass.
const (
	blockBytes = 16 << 10
	sumBytes   = 8
	frameBytes = blockBytes + sumBytes
)

var (
	// ErrBadSource says that the bytes which were to be uploaded are not the slice's, or cannot be read.
	ErrBadSource  = errors.New("the copy is damaged")
	errWrongBytes = errors.New("the store has returned wrong bytes")
)

// seed names one block of one slice.
type seed uint64

func (s seed) sum(block []byte) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(uint64(s))
	_, _ = d.Write(block) // it never fails
	return d.Sum64()
}

func (s seed) matches(frame []byte) bool {
	block := frame[:len(frame)-sumBytes]
	return s.sum(block) == binary.LittleEndian.Uint64(frame[len(block):])
}

// ObjectSize returns the size of the object of a slice with so many bytes.
func ObjectSize(size int64) int64 { return size + (size+blockBytes-1)/blockBytes*sumBytes }

// framer reads a slice and gives its object. It withholds the last block of a slice that is not sound, so no store takes that.
type framer struct {
	io.ReadCloser
	ref         *cluster.FileRef
	whole       *xxhash.Digest
	offset      int64
	frame, rest []byte
}

func newFramer(ref *cluster.FileRef, slice io.ReadCloser) *framer {
	return &framer{ReadCloser: slice, ref: ref, whole: xxhash.New(), frame: make([]byte, frameBytes)}
}

func (f *framer) Read(p []byte) (int, error) {
	if len(f.rest) == 0 {
		if f.offset == f.ref.Size {
			return 0, io.EOF
		}
		block := f.frame[:min(blockBytes, f.ref.Size-f.offset)]
		if _, err := io.ReadFull(io.TeeReader(f.ReadCloser, f.whole), block); err != nil {
			return 0, fmt.Errorf("%w: read slice %v: %v", ErrBadSource, f.ref.ID, err) // so that it is never io.EOF
		}
		if f.offset+int64(len(block)) == f.ref.Size && f.whole.Sum64() != f.ref.Checksum {
			return 0, ErrBadSource
		}
		f.rest = binary.LittleEndian.AppendUint64(block, seed(f.ref.Checksum+uint64(f.offset/blockBytes)).sum(block))
		f.offset += int64(len(block))
	}
	n := copy(p, f.rest)
	f.rest = f.rest[n:]
	return n, nil
}

// Root is the directory of a store that has all of one cluster's.
func Root(clusterID uint64) string { return fmt.Sprintf("offload/%016x", clusterID) }

// Dir is the directory of the objects that a group has uploaded.
func Dir(clusterID uint64, group cluster.GroupID) string {
	return fmt.Sprintf("%s/%d", Root(clusterID), group)
}

const nameFormat = "/%d-%016x.blocks"

// Key returns the key of a slice's object. No job is begun twice, so a key that has died is never used again.
func Key(clusterID uint64, o cluster.Object, checksum uint64) string {
	return Dir(clusterID, o.Group) + fmt.Sprintf(nameFormat, o.Job, checksum)
}

// ParseKey is the inverse of Key, for a key in a group's directory. It knows no store.
func ParseKey(clusterID uint64, group cluster.GroupID, key string) (o cluster.Object, checksum uint64, ok bool) {
	o.Group = group
	_, err := fmt.Sscanf(key, Dir(clusterID, group)+nameFormat, &o.Job, &checksum)
	return o, checksum, err == nil && Key(clusterID, o, checksum) == key
}
