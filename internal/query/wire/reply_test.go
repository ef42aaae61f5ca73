package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/model/cluster"
)

func FuzzReply(f *testing.F) {
	f.Add((&Reply{Took: 5, Results: []Result{
		{Data: []byte("short")}, {Err: &cluster.Error{Code: cluster.Unavailable}}, {Data: bytes.Repeat([]byte("long"), 40)},
	}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		// Generated code allocates whatever a list's length asks for, and only a member of the cluster can send one.
		if _, err := msgp.Skip(data); err != nil {
			return
		}
		r, err := decodeReply(data)
		if err != nil {
			return
		}
		again, err := decodeReply(r.encode())
		same := func(a, b Result) bool { return bytes.Equal(a.Data, b.Data) && reflect.DeepEqual(a.Err, b.Err) }
		if err != nil || again.Load != r.Load || !slices.EqualFunc(again.Results, r.Results, same) {
			t.Fatalf("%+v is read back as %+v, %v", r, again, err)
		}
	})
}
