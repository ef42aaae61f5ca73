package batch

import "encoding/binary"

// AppendNumbered appends a Part's Data with a number in place of each series' device and name, which are most of the
// bytes when devices have few fields. Ordinals stay the same. It returns nil if some series has no number.
func AppendNumbered(dst, data []byte, number func(*Column) (uint32, bool)) []byte {
	out := append(append(dst, magic...), numberedVersion, 0) // and no names
	r, previous := Scan(data), uint32(0)
	defer r.Close()
	r.countT = true
	for r.Next() {
		series, ok := number(&r.Column)
		if !ok || r.plain {
			return nil
		}
		step := int64(series) - int64(previous)
		tag := uint64(step<<1^step>>63) << flagBits
		if r.NewTimes {
			tag |= flagTimes
		}
		out, previous = append(binary.AppendUvarint(out, tag), r.points[:len(r.points)-len(r.rest)]...), series
	}
	if r.Err() != nil {
		return nil
	}
	return out
}
