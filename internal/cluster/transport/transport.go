// Package transport carries rpc.Network over TCP.
//
// A call has a connection to itself, so a large reply delays nobody, is read straight into its buffer, and is
// cancelled by hanging up. The caller's goroutine writes and reads, and the goroutine that reads a request
// also answers it: handing a call between goroutines, as RPC libraries do, costs more than the call itself.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/cluster/buffers"
	"github.com/shardline/shardline/internal/cluster/rpc"
)

const (
	idleTimeout = 45 * time.Second
	// stallTimeout ends a connection whose peer has stopped acknowledging. Otherwise TCP's back-off would
	// keep it silent for minutes after a partition has healed.
	stallTimeout = 4 * time.Second
	acceptPause  = 50 * time.Millisecond
)

// Transport is a process's listener and its connections. It outlives the Networks that are opened on it.
type Transport struct {
	listener net.Listener
	dialer   net.Dialer
	tls      *tls.Config // nil with no secret
	log      *slog.Logger
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc
	lobby    registry[rpc.Handler]
	network  atomic.Pointer[Network]
	idle     pool
	gates    gates
	slow     lookout
	open     atomic.Int64
	sent     atomic.Int64
}

// Listen starts answering on addr. With a secret, it talks only to those that have the same, over TLS.
func Listen(addr, secret string, log *slog.Logger) (t *Transport, err error) {
	t = &Transport{log: log, dialer: net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 3},
		Control:         limitStalls,
	}}
	if secret != "" {
		if t.tls, err = mutualTLS(secret); err != nil {
			return nil, err
		}
	}
	if t.listener, err = net.Listen("tcp", addr); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	go t.accept()
	return t, nil
}

// Addr is the address that the Transport listens on.
func (t *Transport) Addr() string { return t.listener.Addr().String() }

// Connections counts the connections that other nodes hold to this one.
func (t *Transport) Connections() int64 { return t.open.Load() }

// SentBytes counts the requests, replies and messages sent to other nodes.
func (t *Transport) SentBytes() int64 { return t.sent.Load() }

// Close stops listening and ends the calls that it is answering.
func (t *Transport) Close() error {
	t.cancel()
	t.idle.closeOlder(0)
	return t.listener.Close()
}

// Handle registers a method of the lobby, which answers by address, whatever the cluster of either side.
func (t *Transport) Handle(method string, h rpc.Handler) { t.lobby.set(method, h) }

// At returns a caller of the lobby at addr. It ignores the node ID of a call.
func (t *Transport) At(addr string) rpc.Caller { return lobbyCaller{t, addr} }

type lobbyCaller struct {
	t    *Transport
	addr string
}

func (c lobbyCaller) Call(ctx context.Context, _ cluster.NodeID, method string, request []byte) ([]byte, error) {
	return c.t.call(ctx, endpoint{addr: c.addr}, method, request)
}

func (t *Transport) accept() {
	for {
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // such as too many open files
			t.log.Warn("cannot accept a node's connection", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		go t.serve(socket)
	}
}

func (t *Transport) serve(socket net.Conn) {
	t.open.Add(1)
	defer t.open.Add(-1)
	defer socket.Close()
	c := t.newConn(socket, tls.Server)
	_ = socket.SetDeadline(time.Now().Add(2 * dialTimeout))
	r, lane, err := c.readGreeting()
	if err != nil {
		t.log.Debug("refused a connection", "from", socket.RemoteAddr(), "error", err)
		return
	}
	ctx, methods, n := t.ctx, &t.lobby, t.network.Load()
	if r != (route{}) || lane != "" {
		if err = n.admit(r); err == nil {
			ctx, methods = n.ctx, &n.methods
		}
	}
	if c.writeReply(nil, err) != nil || err != nil || socket.SetDeadline(time.Time{}) != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if lane != "" {
		n.serveLane(c, r.from, lane)
	} else {
		t.serveCalls(ctx, c, r.from, methods)
	}
}

func (t *Transport) serveCalls(ctx context.Context, c *conn, from cluster.NodeID, methods *registry[rpc.Handler]) {
	for {
		method, request, err := c.readFrame(maxMessageBytes, allocate)
		if err != nil {
			return
		}
		callCtx, cancel := context.WithCancel(ctx)
		call := t.slow.begin(c, cancel)
		reply, err := dispatch(callCtx, methods, from, method, request)
		watched := t.slow.end(call)
		cancel()
		if c.writeReply(reply, err) != nil {
			return
		}
		buffers.Put(reply)
		if watched != nil {
			<-watched
		}
	}
}

func dispatch(ctx context.Context, methods *registry[rpc.Handler], from cluster.NodeID, method string, request []byte) ([]byte, error) {
	h, ok := methods.get(method)
	if !ok {
		return nil, cluster.Errorf(cluster.Unavailable, "the node does not answer %s yet", method)
	}
	return h(ctx, from, request)
}

// call sends a request at most once.
func (t *Transport) call(ctx context.Context, to endpoint, method string, request []byte) (reply []byte, err error) {
	c, err := t.connection(ctx, to)
	if err != nil {
		return nil, err
	}
	var refusal error
	err = c.during(ctx, func() error {
		if err = c.writeFrame(method, request); err == nil {
			reply, refusal, err = c.readReply()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("call %s: %w", to.addr, err)
	}
	t.idle.put(to, c)
	return reply, refusal
}

// registry maps names to handlers.
type registry[T any] struct{ m sync.Map }

func (r *registry[T]) set(name string, value T) { r.m.Store(name, value) }

func (r *registry[T]) get(name string) (T, bool) {
	stored, _ := r.m.Load(name)
	value, ok := stored.(T)
	return value, ok
}
