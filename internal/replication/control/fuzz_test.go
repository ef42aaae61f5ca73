package control

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// hugeList is the MessagePack header of a list of 2^32-1 items.
const hugeList = "\xdd\xff\xff\xff\xff"

// sameTopology compares the known fields and the others, but not the bytes that each was decoded from.
func sameTopology(a, b *cluster.Topology) bool {
	if a == nil || b == nil {
		return a == b
	}
	// Encodings alone would be equal also if the encoder lost a field.
	x, y := reflect.ValueOf(*a), reflect.ValueOf(*b)
	for i := range x.NumField() {
		if x.Field(i).CanInterface() && !reflect.DeepEqual(x.Field(i).Interface(), y.Field(i).Interface()) {
			return false
		}
	}
	return bytes.Equal(a.Encode(), b.Encode())
}

// FuzzTopologyFile adds the checksum itself, or no input would reach the decoder.
func FuzzTopologyFile(f *testing.F) {
	const header = fileMagic + "\x01\x00\x00\x00" + "\x02\x00\x00\x00"
	f.Add(must(threeNodes().MarshalMsg([]byte(header))))
	f.Add([]byte(header + "\x81\xa5Nodes" + hugeList))
	f.Add([]byte(header + "\x81\xa5Later\x01"))
	f.Add([]byte(header + "\x81\xaaLastBackup\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		if err := durable.WriteFile(fs, "/t", binary.LittleEndian.AppendUint64(slices.Clone(data), xxhash.Sum64(data))); err != nil {
			t.Fatal(err)
		}
		self, loaded, err := LoadTopology(fs, "/t")
		if err != nil {
			return
		}
		if err := SaveTopology(fs, "/t", self, loaded); err != nil {
			t.Fatal(err)
		}
		if id, again, err := LoadTopology(fs, "/t"); err != nil || id != self || !sameTopology(again, loaded) {
			t.Fatalf("saved %+v, loaded %+v, %v", loaded, again, err)
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	f.Add(FirstSnapshot(threeNodes()))
	f.Add(must((&news{Cut: cluster.Cut{5, 4, 7}, Labeled: cluster.Cut{5, 0, 1}}).MarshalMsg(nil)))
	f.Add(must((&news{Cut: cluster.Cut{5, 4, 7}, Labeled: cluster.Cut{5}}).MarshalMsg(nil)))
	f.Add([]byte("\x93" + hugeList))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newState()
		if s.Restore(1, data) != nil {
			return
		}
		var cover []cluster.Position
		for g, index := range s.cut {
			cover = append(cover, cluster.Position{Group: cluster.GroupID(g), Index: index + 1})
		}
		apply(s, command{Cover: cover})
		if !s.cut.Covers(cover) {
			t.Fatalf("%v does not cover %v", s.cut, cover)
		}
		again := restored(t, s.Snapshot())
		if !slices.Equal(again.cut, s.cut) || !slices.Equal(again.labeled, s.labeled) || !sameTopology(again.topology, s.topology) {
			t.Fatalf("restored %+v from a snapshot of %+v", again.news(0, 0), s.news(0, 0))
		}
	})
}

func FuzzCommand(f *testing.F) {
	next := threeNodes()
	next.Version++
	f.Add(must((&command{Cover: []cluster.Position{{Group: 1, Index: 9}}, Topology: next.Encode()}).MarshalMsg(nil)))
	f.Add([]byte("\x92" + hugeList))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, _, err := decodeCommand(data); err != nil {
			return
		}
		s := restored(t, FirstSnapshot(threeNodes()))
		s.Apply(2, 1, data)
		if again := restored(t, s.Snapshot()); !slices.Equal(again.cut, s.cut) || !sameTopology(again.topology, s.topology) {
			t.Fatalf("restored %+v from a snapshot of %+v", again.news(0, 0), s.news(0, 0))
		}
	})
}
