// Package value has SQL's types and values, their text and binary forms as PostgreSQL 15 writes them, and its errors.
package value

import (
	"maps"
	"slices"
	"strconv"
)

// Type is a type of PostgreSQL, by its OID.
type Type uint32

// The types, by the method of Value that reads them.
const (
	Bool Type = 16 // Bool

	Int2         Type = 21 // Int
	Int4         Type = 23
	Int8         Type = 20
	OID          Type = 26
	XID          Type = 28
	Date         Type = 1082 // days from 1970
	Time         Type = 1083 // microseconds from midnight
	Timestamp    Type = 1114 // microseconds from 1970 on a clock with no zone
	Timestamptz  Type = 1184 // microseconds from 1970 in UTC
	Regproc      Type = 24   // an OID, which Settings.Names can name
	Regclass     Type = 2205
	Regtype      Type = 2206
	Regnamespace Type = 4089

	Float4 Type = 700 // Float
	Float8 Type = 701

	Numeric  Type = 1700 // Numeric
	Interval Type = 1186 // Interval

	Text     Type = 25 // Text
	Varchar  Type = 1043
	Bpchar   Type = 1042
	Name     Type = 19
	Char     Type = 18 // "char", of one byte
	Bytea    Type = 17
	JSON     Type = 114
	JSONB    Type = 3802 // in the form that PostgreSQL prints
	NodeTree Type = 194
	ACLItem  Type = 1033
	Unknown  Type = 705 // a literal or parameter whose type is still to be inferred
	Void     Type = 2278

	Int2Vector Type = 22 // Array, as are the types that Type.Array gives
	OIDVector  Type = 30
	Record     Type = 2249

	TextArray Type = 1009
)

// Category is PostgreSQL's typcategory, which guides the choice among casts.
type Category byte

// The categories.
const (
	Arrays    Category = 'A'
	Booleans  Category = 'B'
	Dates     Category = 'D'
	Numbers   Category = 'N'
	Pseudo    Category = 'P'
	Strings   Category = 'S'
	Timespans Category = 'T'
	Others    Category = 'U'
	Unknowns  Category = 'X'
	Internal  Category = 'Z'
)

type description struct {
	name, spelled string // in pg_type, and in SQL if that differs
	size          int16  // -1 if it varies
	category      Category
	array, elem   Type
}

var types = withArrays(map[Type]description{
	Bool:         {"bool", "boolean", 1, Booleans, 1000, 0},
	Int2:         {"int2", "smallint", 2, Numbers, 1005, 0},
	Int4:         {"int4", "integer", 4, Numbers, 1007, 0},
	Int8:         {"int8", "bigint", 8, Numbers, 1016, 0},
	OID:          {"oid", "", 4, Numbers, 1028, 0},
	XID:          {"xid", "", 4, Others, 1011, 0},
	Date:         {"date", "", 4, Dates, 1182, 0},
	Time:         {"time", "time without time zone", 8, Dates, 1183, 0},
	Timestamp:    {"timestamp", "timestamp without time zone", 8, Dates, 1115, 0},
	Timestamptz:  {"timestamptz", "timestamp with time zone", 8, Dates, 1185, 0},
	Regproc:      {"regproc", "", 4, Numbers, 1008, 0},
	Regclass:     {"regclass", "", 4, Numbers, 2210, 0},
	Regtype:      {"regtype", "", 4, Numbers, 2211, 0},
	Regnamespace: {"regnamespace", "", 4, Numbers, 4090, 0},
	Float4:       {"float4", "real", 4, Numbers, 1021, 0},
	Float8:       {"float8", "double precision", 8, Numbers, 1022, 0},
	Numeric:      {"numeric", "", -1, Numbers, 1231, 0},
	Interval:     {"interval", "", 16, Timespans, 1187, 0},
	Text:         {"text", "", -1, Strings, TextArray, 0},
	Varchar:      {"varchar", "character varying", -1, Strings, 1015, 0},
	Bpchar:       {"bpchar", "character", -1, Strings, 1014, 0},
	Name:         {"name", "", 64, Strings, 1003, 0},
	Char:         {"char", `"char"`, 1, Internal, 1002, 0},
	Bytea:        {"bytea", "", -1, Others, 1001, 0},
	JSON:         {"json", "", -1, Others, 199, 0},
	JSONB:        {"jsonb", "", -1, Others, 3807, 0},
	NodeTree:     {"pg_node_tree", "", -1, Internal, 0, 0},
	ACLItem:      {"aclitem", "", 12, Others, 1034, 0},
	Unknown:      {"unknown", "", -2, Unknowns, 0, 0},
	Void:         {"void", "", 4, Pseudo, 0, 0},
	Int2Vector:   {"int2vector", "", -1, Arrays, 1006, Int2},
	OIDVector:    {"oidvector", "", -1, Arrays, 1013, OID},
	Record:       {"record", "", -1, Pseudo, 0, 0},
})

func withArrays(plain map[Type]description) map[Type]description {
	all := maps.Clone(plain)
	for t, d := range plain {
		if d.spelled == "" {
			d.spelled = d.name
			all[t] = d
		}
		if d.array != 0 {
			all[d.array] = description{name: "_" + d.name, spelled: d.spelled + "[]", size: -1, category: Arrays, elem: t}
		}
	}
	return all
}

// Types lists every type, by OID.
func Types() []Type { return slices.Sorted(maps.Keys(types)) }

// TypeNamed finds a type by its name in pg_type, such as int4 or _text.
func TypeNamed(name string) (Type, bool) {
	for t, d := range types {
		if d.name == name {
			return t, true
		}
	}
	return 0, false
}

// Known reports whether t is one of Types.
func (t Type) Known() bool { return types[t].name != "" }

// Name is the type's name in pg_type, such as int4.
func (t Type) Name() string { return types[t].name }

// String is the type's name in SQL, such as integer.
func (t Type) String() string {
	if !t.Known() {
		return "type " + strconv.Itoa(int(t))
	}
	return types[t].spelled
}

// Size is the type's typlen.
func (t Type) Size() int16 { return types[t].size }

// Category is the type's typcategory.
func (t Type) Category() Category { return types[t].category }

// Array is the type of arrays of t, or 0.
func (t Type) Array() Type { return types[t].array }

// Elem is the type of t's elements, or 0 if it is no array or vector.
func (t Type) Elem() Type { return types[t].elem }

// Column describes one column of a table or a result.
type Column struct {
	Name string
	Type Type
}

// IsLong reports whether values of the type can be of any size.
func (t Type) IsLong() bool { return t.Size() < 0 }
