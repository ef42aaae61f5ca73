package state

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"
)

// Replicas that have applied the same entries must have the same state. To notice if they do not, all of them hash it
// at an Audit, and compare that with the leader's hash at a Compare. Neither entry changes the state.

// audited is a replica's hash at one index. It is not replicated.
type audited struct{ index, hash uint64 }

func (*Audit) apply(s *State, _ []byte) *Result { return &Result{Hash: s.audited.hash} }

// prepare does the work before readers are locked out.
func (*Audit) prepare(s *State, index uint64) { s.audited = audited{index, s.hash()} }

func (e *Compare) apply(s *State, _ []byte) *Result {
	if own := s.audited; own.index == e.Index && own.hash == e.Hash {
		s.differsAt.Store(0)
	} else if own.index == e.Index {
		s.differsAt.Store(e.Index)
	}
	return &Result{}
}

// DiffersAt returns the index of the last audit if the leader's state was another, and otherwise zero. It never waits.
func (s *State) DiffersAt() uint64 { return s.differsAt.Load() }

// hash covers all that a Snapshot has, so a new field needs no code here.
func (s *State) hash() (sum uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.encode(nil, func(value []byte) []byte {
		h, _ := hashValue(value)
		sum = mix(sum, h)
		return value[:0]
	})
	return sum
}

// hashValue hashes the MessagePack value at the start of data, which must be well formed. A value that is zero or
// empty hashes to zero and counts as absent, so releases agree while the fields that only one knows are unused.
func hashValue(data []byte) (sum uint64, rest []byte) {
	var count uint32
	switch kind := msgp.NextType(data); kind {
	case msgp.ArrayType, msgp.MapType:
		if kind == msgp.MapType {
			count, rest, _ = msgp.ReadMapHeaderBytes(data)
		} else {
			count, rest, _ = msgp.ReadArrayHeaderBytes(data)
		}
		for i := range uint64(count) {
			key := i
			var value uint64
			if kind == msgp.MapType {
				key, rest = hashValue(rest)
			}
			value, rest = hashValue(rest)
			if value != 0 {
				sum += mix(key, value)
			}
		}
		return sum, rest
	}
	rest, _ = msgp.Skip(data)
	switch encoded := data[:len(data)-len(rest)]; string(encoded) {
	case "\x00", "\xc0", "\xc2", "\xa0", "\xc4\x00", "\xcb\x00\x00\x00\x00\x00\x00\x00\x00": // 0, nil, false, "", no bytes, 0.0
		return 0, rest
	default:
		return xxhash.Sum64(encoded), rest
	}
}

func mix(a, b uint64) uint64 {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:], a)
	binary.LittleEndian.PutUint64(pair[8:], b)
	return xxhash.Sum64(pair[:])
}
