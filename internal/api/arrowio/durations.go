package arrowio

import (
	"bytes"

	flatbuffers "github.com/google/flatbuffers/go"
)

// DurationFields returns the fields of a schema's message that hold durations, each with its unit's decimals of a second.
// Those of a struct are named struct.field.
// The library's reader would trust the lengths in a damaged message. This panics on one.
func DurationFields(framed []byte) map[string]int {
	const typeDuration, durationUnit, unitMilliseconds = 18, 0, 1
	decimals := map[string]int{}
	visitFields(framed, typeDuration, func(name string, duration table) {
		decimals[name] = 3 * int(duration.GetInt16Slot(slot(durationUnit), unitMilliseconds))
		if decimals[name] < 0 || decimals[name] > 9 {
			panic("its Arrow schema has an unknown unit of time")
		}
	})
	return decimals
}

// ZonedFields returns the fields that hold times with a zone, which count from 1970 in UTC. It names them, and panics, as DurationFields does.
func ZonedFields(framed []byte) (names []string) {
	const typeTimestamp, timestampZone = 10, 1
	visitFields(framed, typeTimestamp, func(name string, timestamp table) {
		if at := timestamp.offset(timestampZone); at != 0 && len(timestamp.ByteVector(timestamp.Pos+at)) > 0 {
			names = append(names, name)
		}
	})
	return names
}

// visitFields calls found with the name and the type of each field of one kind.
func visitFields(framed []byte, kind byte, found func(name string, typ table)) {
	const fieldName, fieldTypeTable, deepest = 0, 3, 64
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
			if field.GetByteSlot(slot(fieldType), 0) == kind {
				found(name, field.at(field.Pos+field.offset(fieldTypeTable)))
			}
			visit(field, fieldChildren, name+".", depth+1)
		}
	}
	visit(message.at(message.Pos+message.offset(messageHeader)), schemaFields, "", 0)
}
