package audit

import (
	"testing"

	"github.com/tinylib/msgp/msgp"
)

func TestFieldsThatAreUnusedLeaveTheHashAlone(t *testing.T) {
	type (
		list   = []any
		fields = map[string]any
	)
	hash := func(v any) uint64 {
		data, err := msgp.AppendIntf(nil, v)
		sum, rest := hashValue(data)
		if err != nil || len(rest) > 0 {
			t.Fatalf("%v: %d bytes are left, %v", v, len(rest), err)
		}
		return sum
	}
	old := hash(fields{"a": list{1, "x"}, "b": 2})
	if hash(fields{"b": 2, "c": list{0, ""}, "a": list{1, "x", 0, false, nil, []byte{}, 0.0, list{}}}) != old {
		t.Error("unused fields change the hash")
	}
	for _, other := range []fields{{"a": list{"x", 1}, "b": 2}, {"a": list{0, 1, "x"}, "b": 2}, {"a": list{1, "x"}, "c": 2}, {"a": list{1, "x", true}, "b": 2}} {
		if hash(other) == old {
			t.Errorf("%v has the same hash", other)
		}
	}
}
