// Package rpc compares ways to make a call between nodes; see journal/transport.md.
//
//	go test -bench . -benchmem -cpu 4
package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"storj.io/drpc"
	"storj.io/drpc/drpcconn"
	"storj.io/drpc/drpcmanager"
	"storj.io/drpc/drpcserver"
	"storj.io/drpc/drpcwire"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/transport"
)

// A contender starts a server that always sends reply, and returns a call whose caller owns the result.
type contender func(b *testing.B, reply []byte) func(request []byte) ([]byte, error)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(b *testing.B) net.Listener {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { l.Close() })
	return l
}

func ours(secret string) contender {
	return func(b *testing.B, reply []byte) func([]byte) ([]byte, error) {
		log := slog.New(slog.DiscardHandler)
		one, two := must(transport.Listen("127.0.0.1:0", secret, log)), must(transport.Listen("127.0.0.1:0", secret, log))
		b.Cleanup(func() { _, _ = one.Close(), two.Close() })
		addr := two.Addr()
		caller := one.Open(1, 1, func(cluster.NodeID) string { return addr }, rpc.Anyone{})
		callee := two.Open(1, 2, nil, rpc.Anyone{})
		callee.Handle("m", func(context.Context, cluster.NodeID, []byte) ([]byte, error) { return reply, nil })
		return func(request []byte) ([]byte, error) { return caller.Call(b.Context(), 2, "m", request) }
	}
}

type drpcBytes struct{ reply []byte }

func (drpcBytes) Marshal(m drpc.Message) ([]byte, error) { return *m.(*[]byte), nil }

func (drpcBytes) Unmarshal(data []byte, m drpc.Message) error {
	*m.(*[]byte) = slices.Clone(data)
	return nil
}

func (d drpcBytes) HandleRPC(stream drpc.Stream, _ string) error {
	var request []byte
	if err := stream.MsgRecv(&request, d); err != nil {
		return err
	}
	return stream.MsgSend(&d.reply, d)
}

func withDRPC(b *testing.B, reply []byte) func([]byte) ([]byte, error) {
	l, options := listen(b), drpcmanager.Options{Reader: drpcwire.ReaderOptions{MaximumBufferSize: 1 << 30}}
	go func() {
		_ = drpcserver.NewWithOptions(drpcBytes{reply}, drpcserver.Options{Manager: options}).Serve(b.Context(), l)
	}()
	conn := drpcconn.NewWithOptions(must(net.Dial("tcp", l.Addr().String())), drpcconn.Options{Manager: options})
	return func(request []byte) (out []byte, err error) {
		err = conn.Invoke(b.Context(), "m", drpcBytes{}, &request, &out)
		return out, err
	}
}

type grpcBytes struct{}

func (grpcBytes) Name() string { return "bytes" }

func (grpcBytes) Marshal(m any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*m.(*[]byte))}, nil
}

func (grpcBytes) Unmarshal(data mem.BufferSlice, m any) error {
	*m.(*[]byte) = data.Materialize()
	return nil
}

func withGRPC(b *testing.B, reply []byte) func([]byte) ([]byte, error) {
	const window = 16 << 20
	l := listen(b)
	server := grpc.NewServer(grpc.ForceServerCodecV2(grpcBytes{}), grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			var request []byte
			if err := stream.RecvMsg(&request); err != nil {
				return err
			}
			return stream.SendMsg(&reply)
		}))
	go func() { _ = server.Serve(l) }()
	conn := must(grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcBytes{}), grpc.MaxCallRecvMsgSize(1<<30))))
	b.Cleanup(func() { _ = conn.Close() })
	return func(request []byte) (out []byte, err error) {
		err = conn.Invoke(b.Context(), "/s/m", &request, &out)
		return out, err
	}
}

// bare is the floor: a length and the bytes, with no cancellation, pool, routing or errors.
func bare(b *testing.B, reply []byte) func([]byte) ([]byte, error) {
	send := func(conn net.Conn, message []byte) error {
		_, err := (&net.Buffers{binary.AppendUvarint(nil, uint64(len(message))), message}).WriteTo(conn)
		return err
	}
	receive := func(r *bufio.Reader) ([]byte, error) {
		size, err := binary.ReadUvarint(r)
		if err != nil {
			return nil, err
		}
		message := make([]byte, size)
		_, err = io.ReadFull(r, message)
		return message, err
	}
	l := listen(b)
	conn, served := must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
	b.Cleanup(func() { _ = conn.Close() })
	go func() {
		for r := bufio.NewReader(served); ; {
			if _, err := receive(r); err != nil || send(served, reply) != nil {
				return
			}
		}
	}()
	r := bufio.NewReader(conn)
	return func(request []byte) ([]byte, error) {
		if err := send(conn, request); err != nil {
			return nil, err
		}
		return receive(r)
	}
}

func cpuNanos() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// ballast spaces collections out, as a node's pacing does.
var ballast = make([]byte, 256<<20) //nolint:unused // it only has to stay on the heap

func BenchmarkCall(b *testing.B) {
	for _, size := range []int{50, 64 << 10, 2 << 20, 100 << 20} {
		for _, c := range []struct {
			name  string
			start contender
		}{{"ours", ours("")}, {"ours-tls", ours(strings.Repeat("s", 32))}, {"drpc", withDRPC}, {"grpc", withGRPC}, {"bare", bare}} {
			b.Run(fmt.Sprint(size, "/", c.name), func(b *testing.B) {
				call, request := c.start(b, slices.Repeat([]byte{1}, size)), make([]byte, 50)
				must(call(request))
				before := cpuNanos()
				for b.Loop() {
					if len(must(call(request))) != size {
						b.Fatal("the reply is cut short")
					}
				}
				b.ReportMetric(float64(cpuNanos()-before)/1e3/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
