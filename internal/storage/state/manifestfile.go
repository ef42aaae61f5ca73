package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A manifest's file is
//
//	"SLMF" | version u8 | storedManifest, in MessagePack
//
// with its slices in the order of their IDs. Its name has the checksum of all that.
const (
	manifestMagic   = "SLMF"
	manifestVersion = 1
)

// Manifest is the runs of some slices. It never changes.
type Manifest struct{ slices []listedSlice }

// Table is the runs of one slice.
type Table runTable

func compareListed(a, b *listedSlice) int {
	return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Seq, b.Seq))
}

func listed(ref *cluster.FileRef, window int64, runs runTable) listedSlice {
	return listedSlice{ref.ID.Job, ref.ID.Seq, ref.Checksum, ref.Size, window, runs}
}

// ManifestOf returns what a manifest would say of one slice, from the runs that the slice itself has.
func ManifestOf(ref *cluster.FileRef, runs []manifest.RunInfo) *Manifest {
	return &Manifest{[]listedSlice{listed(ref, 0, newRunTable(runs))}}
}

// Encode returns the file's bytes.
func (m *Manifest) Encode() []byte {
	stored := storedManifest{m.slices}
	data, _ := stored.MarshalMsg(append([]byte(manifestMagic), manifestVersion)) // no field can fail to encode
	return data
}

// DecodeManifest checks all of a file but its checksum.
func DecodeManifest(data []byte) (*Manifest, error) {
	rest, ok := bytes.CutPrefix(data, []byte(manifestMagic))
	if !ok || len(rest) == 0 {
		return nil, errors.New("not a manifest")
	}
	if rest[0] != manifestVersion {
		return nil, fmt.Errorf("manifest version %d, want %d", rest[0], manifestVersion)
	}
	if _, err := msgp.Skip(rest[1:]); err != nil { // so that no list is longer than the file
		return nil, err
	}
	var stored storedManifest
	if _, err := stored.UnmarshalMsg(rest[1:]); err != nil {
		return nil, err
	}
	for i := range stored.Slices {
		if one := &stored.Slices[i]; !one.Runs.sound() || i > 0 && compareListed(&stored.Slices[i-1], one) >= 0 {
			return nil, fmt.Errorf("the runs of slice %d-%d are malformed or out of order", one.Job, one.Seq)
		}
	}
	return &Manifest{stored.Slices}, nil
}

// Table returns nil unless the manifest lists that very slice.
func (m *Manifest) Table(ref *cluster.FileRef) *Table {
	key := listedSlice{Job: ref.ID.Job, Seq: ref.ID.Seq}
	at := sort.Search(len(m.slices), func(i int) bool { return compareListed(&m.slices[i], &key) >= 0 })
	if at == len(m.slices) || compareListed(&m.slices[at], &key) != 0 || m.slices[at].Checksum != ref.Checksum {
		return nil
	}
	return (*Table)(&m.slices[at].Runs)
}

// Bytes estimates its memory.
func (m *Manifest) Bytes() (bytes int64) {
	for i := range m.slices {
		bytes += listedBytes + m.slices[i].Runs.bytes()
	}
	return bytes
}
