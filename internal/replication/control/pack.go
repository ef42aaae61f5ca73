package control

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"

	"github.com/shardline/shardline/internal/model/cluster"
)

// maxTopologyBytes is room for about half a million nodes.
const maxTopologyBytes = 64 << 20

// pack compresses an encoded topology, for a node that gets no patch.
func pack(encoded []byte) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid, and a Buffer cannot fail
	_, _ = w.Write(encoded)
	_ = w.Close()
	return packed.Bytes()
}

// learnPacked takes the topology of a reply, if it has one.
func (c *Client) learnPacked(packed []byte) error {
	if len(packed) == 0 {
		return nil
	}
	t, err := unpack(packed)
	if err == nil {
		c.Learn(t)
	}
	return err
}

func unpack(packed []byte) (*cluster.Topology, error) {
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxTopologyBytes))
	if err != nil {
		return nil, fmt.Errorf("unpack the topology: %w", err)
	}
	return cluster.DecodeTopology(encoded)
}
