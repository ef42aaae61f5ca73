package control

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// CutFile has a cut that a node's last process knew. The writes that reach the next one come after every erasure in it,
// although no other node may be there yet to say so. It is only a hint, and so is never synced.
//
//	magic "SLCT" | groups u32 | the cluster's ID u64 | index u64 × groups | xxhash of all before, u64
const CutFile = "cut"

const cutMagic, cutHeaderSize = "SLCT", 16

func encodeCutNote(clusterID uint64, cut cluster.Cut) []byte {
	data := binary.LittleEndian.AppendUint32([]byte(cutMagic), uint32(len(cut)))
	data = binary.LittleEndian.AppendUint64(data, clusterID)
	for _, index := range cut {
		data = binary.LittleEndian.AppendUint64(data, index)
	}
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

// decodeCutNote returns nil unless data begins with a whole note of the cluster.
func decodeCutNote(clusterID uint64, data []byte) (cut cluster.Cut) {
	if len(data) < cutHeaderSize {
		return nil
	}
	for rest := data[cutHeaderSize:]; len(rest) >= 8 && uint32(len(cut)) < binary.LittleEndian.Uint32(data[4:]); rest = rest[8:] {
		cut = append(cut, binary.LittleEndian.Uint64(rest))
	}
	if want := encodeCutNote(clusterID, cut); len(data) < len(want) || !slices.Equal(data[:len(want)], want) {
		return nil
	}
	return cut
}

// RecallCut reads the CutFile at path, if there is one. This process must not have written it.
func (c *Client) RecallCut(fs vfs.FS, path string) {
	data, _ := durable.ReadFile(fs, path) // without it, leaders go by the ages of their erasures
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalled = decodeCutNote(c.Topology().ClusterID, data)
}

// NoteCuts keeps the CutFile at path up to date, until ctx ends.
func (c *Client) NoteCuts(ctx context.Context, fs vfs.FS, path string) {
	var noted cluster.Cut
	for sched.Sleep(ctx, c.cfg.Runtime, sched.Beat(c.cfg.Runtime, pastCutEvery)) == nil {
		if cut := c.KnownCut(); !slices.Equal(cut, noted) && overwrite(fs, path, encodeCutNote(c.Topology().ClusterID, cut)) == nil {
			noted = cut
		}
	}
}

// overwrite does not empty the file first, so a power cut most likely leaves an earlier note.
func overwrite(fs vfs.FS, path string, data []byte) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}
