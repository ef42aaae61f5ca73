// Package audit notices replicas that have applied the same entries and yet have different states. All of them hash
// their state at one log index, and a later entry brings the leader's hash.
package audit

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"
)

// Record is a replica's last hash, and how it compared. It is not replicated.
type Record struct {
	Index, Hash uint64
	differsAt   atomic.Uint64
}

// Compare judges the leader's hash at an index. A replica that was restored after that index has none to compare.
func (r *Record) Compare(index, hash uint64) {
	if r.Index == index && r.Hash == hash {
		r.differsAt.Store(0)
	} else if r.Index == index {
		r.differsAt.Store(index)
	}
}

// Forget is for a replica whose state has been replaced.
func (r *Record) Forget() { r.differsAt.Store(0) }

// DiffersAt returns the index of the last audit if the leader's state was another, and otherwise zero.
// It alone may be called while an entry is applied.
func (r *Record) DiffersAt() uint64 { return r.differsAt.Load() }

// Add returns a hash that also covers some more MessagePack values.
func Add(sum uint64, values []byte) uint64 {
	for len(values) > 0 {
		var h uint64
		h, values = hashValue(values)
		sum = mix(sum, h)
	}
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
