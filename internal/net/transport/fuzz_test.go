package transport

import (
	"bufio"
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

const fuzzLimit = 1 << 10

func reader(data []byte) *bufio.Reader { return bufio.NewReader(bytes.NewReader(data)) }

func FuzzGreeting(f *testing.F) {
	f.Add(greeting{route{7, 1, 2}, versions{1, 2}, "lane"}.encode())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if g, err := readGreeting(reader(data)); err == nil && !bytes.HasPrefix(data, g.encode()) {
			t.Errorf("read %q as %+v", data, g)
		}
	})
}

// FuzzFragments gives any bytes to both ends of a link. A message that comes out has exactly the bytes of its fragments.
func FuzzFragments(f *testing.F) {
	for _, k := range []kind{kindRequest, kindReply, kindRefusal} {
		one, two := label{k, 1, "m", 4}, label{k, 2, "m", 1}
		data := append(one.appendHeader(nil, 2), "ab"...)
		data = append(two.appendHeader(data, 1), "x"...)
		f.Add(label{kindCancel, 2, "", 0}.appendHeader(append(one.appendHeader(data, 2), "cd"...), 0))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		joined := map[uint64][]byte{}
		for r := reader(data); ; {
			fragment, size, err := readFragmentHeader(r, fuzzLimit)
			body, short := r.Peek(size)
			if err != nil || short != nil {
				break
			}
			if !bytes.Contains(data, append(fragment.appendHeader(nil, size), body...)) {
				t.Fatalf("%q has no fragment %+v", data, fragment)
			}
			joined[fragment.id] = append(joined[fragment.id], body...)
			_, _ = r.Discard(size)
		}

		calls := []*call{{done: make(chan struct{})}, {done: make(chan struct{})}}
		l := &link{calls: map[uint64]*call{0: calls[0], 1: calls[1]}}
		l.fail(l.readReplies(reader(data), fuzzLimit))
		for id, c := range calls {
			<-c.done
			if c.err == nil && !bytes.HasPrefix(joined[uint64(id)], c.reply.body) {
				t.Errorf("call %d got %q out of %q", id, c.reply.body, joined[uint64(id)])
			}
			_ = decodeRefusal(c.reply.body)
		}

		var methods registry[rpc.Handler]
		methods.set("m", func(ctx context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
			<-ctx.Done()
			return request, nil
		})
		a := newAnswerer(&conn{sent: new(atomic.Int64)}, 1, &methods)
		a.out.writing = true // so that the replies stay in the outbox
		if a.readRequests(t.Context(), reader(data), fuzzLimit) == nil {
			t.Error("the end of the bytes was not an error")
		}
	})
}
