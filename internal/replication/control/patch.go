package control

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/shardline/shardline/internal/model/cluster"
)

// The leader sends each new topology to every node at once, and cuts wait behind those bytes. So a node that has a recent
// one gets a patch: a Zstandard frame of the new encoding, with the old as its dictionary. The frame's checksum shows if
// the node's topology of that version is another.
const (
	formersKept = 8
	// leastPatchedBytes is about 25 nodes. A smaller topology is not worth the compressor's tables.
	leastPatchedBytes = 4 << 10
)

type formerTopology struct {
	version uint64
	encoded []byte
	patch   []byte // to the present one; nil until a reply needs it
}

type formerTopologies []formerTopology

// add takes a topology that is being replaced.
func (f *formerTopologies) add(version uint64, encoded []byte) {
	for i := range *f {
		(*f)[i].patch = nil
	}
	if len(encoded) >= leastPatchedBytes {
		*f = append(slices.Delete(*f, 0, max(0, len(*f)+1-formersKept)), formerTopology{version: version, encoded: encoded})
	}
}

// patch returns nil if it lacks the version.
func (f formerTopologies) patch(version uint64, present []byte) []byte {
	i := slices.IndexFunc(f, func(former formerTopology) bool { return former.version == version })
	if i < 0 {
		return nil
	}
	if f[i].patch == nil {
		if w, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, f[i].encoded), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)); err == nil {
			f[i].patch = w.EncodeAll(present, nil)
		}
	}
	return f[i].patch
}

// learnPatch takes the topology that a patch leads to, if there is one.
func (c *Client) learnPatch(base *cluster.Topology, patch []byte) error {
	if len(patch) == 0 {
		return nil
	}
	r, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, base.Encode()), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxTopologyBytes))
	if err != nil {
		return err
	}
	defer r.Close()
	encoded, err := r.DecodeAll(patch, nil)
	if err != nil {
		return err
	}
	return c.learnEncoded(encoded)
}
