package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/model/chart"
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

// Sixteen goroutines share four cores for 100 ms. In the second case others take half of those.
func TestACallsOwnGoroutinesAreNoQueue(t *testing.T) {
	const ms = time.Millisecond
	for used, want := range map[time.Duration]chart.Waits{400 * ms: {Cores: 100 * ms}, 200 * ms: {Cores: 50 * ms, Queue: 50 * ms}} {
		r := Reply{Took: 100 * ms, Used: used, Queued: 1600*ms - used}
		if got := r.Waits(used / 4); got != want {
			t.Errorf("with %v of work: got %+v, want %+v", used, got, want)
		}
	}
}
