package remotewrite

import "google.golang.org/protobuf/encoding/protowire"

// fields walks the fields of a protobuf message.
type fields struct {
	rest []byte
	err  error

	number protowire.Number
	kind   protowire.Type
	size   int    // of what follows the tag
	value  uint64 // of a varint or a fixed64
	bytes  []byte
}

func (f *fields) is(number protowire.Number, kind protowire.Type) bool {
	return f.number == number && f.kind == kind
}

// next moves to the next field. It returns false at the end, and on damage, which sets err.
func (f *fields) next() bool {
	if len(f.rest) == 0 {
		return false
	}
	if tag := f.rest[0]; tag >= 8 && tag < 0x80 && protowire.Type(tag&7) == protowire.BytesType {
		if content, rest := cutField(f.rest, tag); rest != nil {
			f.number, f.kind, f.size, f.bytes, f.rest = protowire.Number(tag>>3), protowire.BytesType, len(f.rest)-1-len(rest), content, rest
			return true
		}
	}
	var n int
	f.size, f.bytes = -1, nil
	f.number, f.kind, n = protowire.ConsumeTag(f.rest)
	if n > 0 {
		f.rest = f.rest[n:]
		switch f.kind {
		case protowire.VarintType:
			f.value, f.size = protowire.ConsumeVarint(f.rest)
		case protowire.Fixed64Type:
			f.value, f.size = protowire.ConsumeFixed64(f.rest)
		case protowire.BytesType:
			f.bytes, f.size = protowire.ConsumeBytes(f.rest)
		default:
			f.size = protowire.ConsumeFieldValue(f.number, f.kind, f.rest)
		}
	}
	if f.size < 0 {
		f.err = errDamaged
		return false
	}
	f.rest = f.rest[f.size:]
	return true
}
