// Package rpc is how nodes call each other. Package transport implements it on sockets.
package rpc

import (
	"context"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Handler answers one call. It owns request, and gives up its reply, whose memory is used again. ctx ends when the caller leaves.
type Handler func(ctx context.Context, from cluster.NodeID, request []byte) ([]byte, error)

// Caller makes calls.
type Caller interface {
	// Call runs the method on a node, at most once, and returns as soon as ctx ends. The caller must not
	// change request afterwards, and owns the reply. A handler's error arrives as a *cluster.Error.
	Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error)
}

// Registry answers calls.
type Registry interface {
	// Handle registers a method. Each call runs in a goroutine of its own.
	Handle(method string, h Handler)
}

// Network connects one node to all nodes, itself included.
type Network interface {
	Caller
	Registry
	Self() cluster.NodeID
	// Send queues a one-way message, whose memory is then used again, and never blocks. Messages may be lost, repeated or reordered.
	// Each lane has its own queue and connection, so a busy lane delays no other.
	Send(to cluster.NodeID, lane string, message []byte)
	// Receive registers a lane. f owns message and must not block.
	Receive(lane string, f func(from cluster.NodeID, message []byte))
}

// Lobby makes and answers calls by address, whatever the cluster of either side.
type Lobby interface {
	Registry
	// At returns a caller of the lobby at addr. It ignores the node ID of a call.
	At(addr string) Caller
}

// Roster decides which processes a Network talks with.
type Roster interface {
	// Introduce returns what this process tells a member on a new connection.
	Introduce(to cluster.NodeID) []byte
	// Admit decides on a connection with a member, from what its Introduce returned. Lanes carry votes, and calls do not.
	// hangUp must close the connection, and not block. The caller must call leave once the connection has ended.
	Admit(id cluster.NodeID, said []byte, votes bool, hangUp func()) (leave func(), err error)
}

// Anyone is a Roster that admits every process.
type Anyone struct{}

// Introduce implements Roster.
func (Anyone) Introduce(cluster.NodeID) []byte { return []byte{0} }

// Admit implements Roster.
func (Anyone) Admit(cluster.NodeID, []byte, bool, func()) (func(), error) { return func() {}, nil }

// Message is a pointer to a type with generated msgp code, which is declared a vartuple so that it can gain fields at
// its end. An older node skips those, and a newer one finds them zero in an older one's message.
type Message[T any] interface {
	*T
	msgp.Marshaler
	msgp.Unmarshaler
}

// Method is a typed name of a call.
type Method[Req, Reply any, PReq Message[Req], PReply Message[Reply]] struct{ name string }

// NewMethod declares a call: NewMethod[Request, Reply]("package.Name").
func NewMethod[Req, Reply any, PReq Message[Req], PReply Message[Reply]](name string) Method[Req, Reply, PReq, PReply] {
	return Method[Req, Reply, PReq, PReply]{name}
}

// Call runs the method on a node.
func (m Method[Req, Reply, PReq, PReply]) Call(ctx context.Context, net Caller, to cluster.NodeID, req *Req) (*Reply, error) {
	return m.Prepare(net, to, req)(ctx)
}

// Prepare encodes a request now, and returns the function that makes the call.
func (m Method[Req, Reply, PReq, PReply]) Prepare(net Caller, to cluster.NodeID, req *Req) func(context.Context) (*Reply, error) {
	request, err := PReq(req).MarshalMsg(nil)
	return func(ctx context.Context) (*Reply, error) {
		if err != nil {
			return nil, fmt.Errorf("encode %s: %w", m.name, err)
		}
		data, err := net.Call(ctx, to, m.name, request)
		if err != nil {
			return nil, err
		}
		reply := new(Reply)
		if _, err := PReply(reply).UnmarshalMsg(data); err != nil {
			return nil, fmt.Errorf("decode the reply to %s: %w", m.name, err)
		}
		return reply, nil
	}
}

// Handle makes f answer the method on this node.
func (m Method[Req, Reply, PReq, PReply]) Handle(net Registry, f func(context.Context, *Req) (*Reply, error)) {
	net.Handle(m.name, func(ctx context.Context, _ cluster.NodeID, data []byte) ([]byte, error) {
		req := new(Req)
		if _, err := PReq(req).UnmarshalMsg(data); err != nil {
			return nil, fmt.Errorf("decode %s: %w", m.name, err)
		}
		reply, err := f(ctx, req)
		if err != nil {
			return nil, err
		}
		return PReply(reply).MarshalMsg(nil)
	})
}

// Empty is a request or reply that says nothing. It is a message of no fields, so a later release may replace it.
type Empty struct{}

// MarshalMsg implements msgp.Marshaler.
func (*Empty) MarshalMsg(b []byte) ([]byte, error) { return msgp.AppendArrayHeader(b, 0), nil }

// UnmarshalMsg implements msgp.Unmarshaler.
func (*Empty) UnmarshalMsg(b []byte) ([]byte, error) { return msgp.Skip(b) }
