package catalog

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/sql/value"
)

const firstRoutineOID = 9000

// routines are the functions that read and write each type. They are all that pg_proc has, since drivers tell types apart by them.
var routines = sync.OnceValue(func() (names []string) {
	for _, t := range value.Types() {
		for _, job := range []string{"in", "out", "recv", "send"} {
			names = append(names, routineOf(t, job))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
})

func routineOf(t value.Type, job string) string {
	switch t {
	case value.Numeric, value.Date, value.Time, value.Timestamp, value.Timestamptz, value.Interval,
		value.JSON, value.JSONB, value.NodeTree, value.Void, value.Record:
		return t.Name() + "_" + job
	}
	if t.Elem().Array() == t {
		return "array_" + job
	}
	return t.Name() + job
}

// routineOID returns 0 for an unknown name.
func routineOID(name string) int64 {
	if i, found := slices.BinarySearch(routines(), name); found {
		return firstRoutineOID + int64(i)
	}
	return 0
}

func typeRow(t value.Type) row {
	r := row{
		"oid": t, "typname": t.Name(), "typnamespace": schemaOIDs[systemSchema], "typowner": ownerOID, "typlen": int(t.Size()),
		"typbyval": isByValue(t), "typtype": "b", "typcategory": string(rune(t.Category())), "typisdefined": true, "typdelim": ",",
		"typelem": t.Elem(), "typarray": t.Array(), "typalign": alignment(t), "typstorage": storage(t), "typtypmod": -1, "typcollation": collation(t),
		"typinput": routineOID(routineOf(t, "in")), "typoutput": routineOID(routineOf(t, "out")),
	}
	if t != value.ACLItem {
		r["typreceive"], r["typsend"] = routineOID(routineOf(t, "recv")), routineOID(routineOf(t, "send"))
	}
	if t.Category() == value.Pseudo || t == value.Unknown {
		r["typtype"] = "p"
	}
	return r
}

func isByValue(t value.Type) bool { return t.Size() > 0 && t.Size() <= 8 }

func alignment(t value.Type) string {
	switch t.Size() {
	case 1, value.MaxNameBytes + 1:
		return "c"
	case 2:
		return "s"
	case 8, 16:
		return "d"
	}
	return "i"
}

func storage(t value.Type) string {
	if t.Size() == -1 {
		return "x"
	}
	return "p"
}

func collation(t value.Type) int {
	switch {
	case t == value.Name || t.Elem() == value.Name:
		return cCollationOID
	case t.Category() == value.Strings || t.Elem().Category() == value.Strings:
		return defaultCollationOID
	}
	return 0
}
