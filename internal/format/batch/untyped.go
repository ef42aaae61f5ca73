package batch

import "encoding/binary"

// Untyped returns a Part's Data with all its columns as floats, for a cluster that is not yet at cluster.Version5.
func Untyped(data []byte) []byte {
	if len(data) <= len(magic) || data[len(magic)] != typedVersion {
		return data
	}
	var r Reader
	r.Reset(data)
	out := binary.AppendUvarint(append(append(make([]byte, 0, len(data)), magic...), version), uint64(len(r.names)))
	for _, name := range r.names {
		out = appendText(out, name.text)
	}
	return append(out, r.rest...)
}
