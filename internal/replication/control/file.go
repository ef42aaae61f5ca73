package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// TopologyFile is the name of the copy of the topology in a node's directory.
const TopologyFile = "topology"

// The file is, in little-endian order:
//
//	magic "SLTP" | version u32 | the node's ID u32 | the topology in MessagePack | xxhash of all before, u64
const (
	fileMagic   = "SLTP"
	fileVersion = 1
	headerSize  = 12
)

// ErrDamaged is wrapped by the error for a topology file that is not as it was written.
var ErrDamaged = errors.New("damaged topology file")

// SaveTopology durably replaces the file at path.
func SaveTopology(fs vfs.FS, path string, self cluster.NodeID, t *cluster.Topology) error {
	data := binary.LittleEndian.AppendUint32([]byte(fileMagic), fileVersion)
	data = binary.LittleEndian.AppendUint32(data, uint32(self))
	data = append(data, t.Encode()...)
	return durable.WriteFile(fs, path, binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
}

// LoadTopology reads what SaveTopology wrote.
func LoadTopology(fs vfs.FS, path string) (cluster.NodeID, *cluster.Topology, error) {
	data, err := durable.ReadFile(fs, path)
	if errors.Is(err, syscall.EIO) {
		return 0, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return 0, nil, err
	}
	end := len(data) - 8
	if end < headerSize || string(data[:4]) != fileMagic || xxhash.Sum64(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return 0, nil, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != fileVersion {
		return 0, nil, fmt.Errorf("%s has format version %d, want %d", path, version, fileVersion)
	}
	t, err := cluster.DecodeTopology(data[headerSize:end])
	return cluster.NodeID(binary.LittleEndian.Uint32(data[8:])), t, err
}
