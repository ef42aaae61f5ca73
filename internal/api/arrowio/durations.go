package arrowio

import (
	"bytes"

	flatbuffers "github.com/google/flatbuffers/go"
)

// DurationFields returns the fields of a schema's message that hold durations, each with its unit's decimals of a second.
// Those of a struct are named struct.field.
// The library's reader would trust the lengths in a damaged message. This panics on one.
func DurationFields(framed []byte) map[string]int {
	const fieldName, fieldTypeTable, durationUnit = 0, 3, 0
	const typeDuration, unitMilliseconds, deepest = 18, 1, 64
	decimals := map[string]int{}
	meta := bytes.TrimPrefix(framed, []byte("\xff\xff\xff\xff"))[4:] // after its length
	message := table{flatbuffers.Table{Bytes: meta, Pos: flatbuffers.GetUOffsetT(meta)}}
	budget := 16 * len(meta) // of fields and their names' bytes, since damage can make a loop
	var visit func(parent table, children int, prefix string, depth int)
	visit = func(parent table, children int, prefix string, depth int) {
		for i := range parent.count(children) {
			field, name := parent.at(parent.Vector(parent.offset(children))+flatbuffers.UOffsetT(4*i)), prefix
			if at := field.offset(fieldName); at != 0 {
				name += field.String(field.Pos + at)
			}
			budget -= 1 + len(name)
			if budget < 0 || depth > deepest {
				panic("its Arrow schema has no end")
			}
			if field.GetByteSlot(slot(fieldType), 0) == typeDuration {
				duration := field.at(field.Pos + field.offset(fieldTypeTable))
				decimals[name] = 3 * int(duration.GetInt16Slot(slot(durationUnit), unitMilliseconds))
				if decimals[name] < 0 || decimals[name] > 9 {
					panic("its Arrow schema has an unknown unit of time")
				}
			}
			visit(field, fieldChildren, name+".", depth+1)
		}
	}
	visit(message.at(message.Pos+message.offset(messageHeader)), schemaFields, "", 0)
	return decimals
}
