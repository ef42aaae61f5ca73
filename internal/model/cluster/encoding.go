package cluster

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// DecodeTopology reads what Encode wrote, in this release or another.
func DecodeTopology(data []byte) (*Topology, error) {
	t := new(Topology)
	_, err := msgp.Skip(data) // generated code would allocate whatever the length of a list asks for
	if err == nil {
		_, err = t.UnmarshalMsg(data)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the topology: %w", err)
	}
	if !bytes.Equal(t.Encode(), data) {
		t.foreign = bytes.Clone(data)
	}
	return t, nil
}

// Encode returns the topology in MessagePack. Fields that this release does not know are kept as they were
// decoded, also in the topologies that follow by Next, so an older node may store, pass on and edit a newer one's.
func (t *Topology) Encode() []byte {
	own, _ := t.MarshalMsg(nil) // the generated code cannot fail
	if t.foreign == nil {
		return own
	}
	understood := new(Topology)
	_, _ = understood.UnmarshalMsg(t.foreign) // as DecodeTopology did
	known, _ := understood.MarshalMsg(nil)
	return appendMerged(nil, own, t.foreign, known, "")
}

// field is a member of an encoded map, or with no key of a list.
type field struct {
	key   string
	value []byte
}

// split returns the fields of a map or a list that msgp.Skip has accepted.
func split(data []byte) (fields []field) {
	isMap, readHeader := msgp.NextType(data) == msgp.MapType, msgp.ReadArrayHeaderBytes
	if isMap {
		readHeader = msgp.ReadMapHeaderBytes
	}
	count, data, err := readHeader(data)
	for ; count > 0 && err == nil; count-- {
		var key, rest []byte
		if isMap {
			key, data, _ = msgp.ReadMapKeyZC(data)
		}
		rest, err = msgp.Skip(data)
		if err == nil {
			fields, data = append(fields, field{string(key), data[:len(data)-len(rest)]}), rest
		}
	}
	return fields
}

// appendMerged appends own, the value of the named field, with the fields that only its former value has. known is what this
// release understood of that. A field that it has and own lacks was cleared.
func appendMerged(dst, own, former, known []byte, name string) []byte {
	kind := msgp.NextType(own)
	if kind != msgp.NextType(former) || kind != msgp.MapType && kind != msgp.ArrayType {
		return append(dst, own...)
	}
	fields, formers, knowns := split(own), split(former), split(known)
	if kind == msgp.ArrayType {
		dst = msgp.AppendArrayHeader(dst, uint32(len(fields)))
		for i, item := range fields {
			dst = appendMerged(dst, item.value, formerItem(formers, name, i, item.value), formerItem(knowns, name, i, item.value), "")
		}
		return dst
	}
	for _, f := range formers {
		if valueOf(fields, f.key) == nil && valueOf(knowns, f.key) == nil {
			fields = append(fields, f)
		}
	}
	dst = msgp.AppendMapHeader(dst, uint32(len(fields)))
	for _, f := range fields {
		dst = appendMerged(msgp.AppendString(dst, f.key), f.value, valueOf(formers, f.key), valueOf(knowns, f.key), f.key)
	}
	return dst
}

func valueOf(fields []field, key string) []byte {
	if i := slices.IndexFunc(fields, func(f field) bool { return f.key == key }); i >= 0 {
		return fields[i].value
	}
	return nil
}

// formerItem finds what the i-th item of a list was. Nodes and groups keep their places. Others, such as rules,
// may move, and are known by their first field.
func formerItem(formers []field, list string, i int, item []byte) []byte {
	if list == "Nodes" || list == "Groups" {
		if i < len(formers) {
			return formers[i].value
		}
		return nil
	}
	if fields := split(item); msgp.NextType(item) == msgp.MapType && len(fields) > 0 {
		for _, former := range formers {
			if bytes.Equal(valueOf(split(former.value), fields[0].key), fields[0].value) {
				return former.value
			}
		}
	}
	return nil
}
