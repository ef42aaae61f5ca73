// Package transport carries rpc.Network over TCP.
//
// All calls from one node to another share a connection, and each lane has one more. Giving up on a call costs
// a small frame, and never a handshake: a cluster that is short of cores would spend them on those. Large
// messages go in fragments, so that small ones can pass, and are read straight into their buffers.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/socket"
)

const (
	// stallTimeout ends a connection whose peer has stopped acknowledging. Otherwise TCP's back-off would
	// keep it silent for minutes after a partition has healed.
	stallTimeout = 4 * time.Second
	// keepAlive is long because a machine may have thousands of idle connections, and any call finds a dead one.
	keepAlive   = 15 * time.Second
	acceptPause = 50 * time.Millisecond
	warnSeconds = 10
)

// Transport is a process's listener and its connections. It outlives the Networks that are opened on it.
type Transport struct {
	// Received counts calls by their method, messages by their lane, and new connections.
	Received *prometheus.CounterVec

	listener net.Listener
	dialer   net.Dialer
	secrets  atomic.Pointer[secrets] // nil with no secret
	log      *slog.Logger
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc
	lobby    registry[rpc.Handler]
	network  atomic.Pointer[Network]
	open     atomic.Int64
	sent     atomic.Int64
	required atomic.Uint32 // the cluster's version
	warnedAt atomic.Int64  // of another version, in Unix seconds

	idleTimeout time.Duration

	mu    sync.Mutex // before a link's
	links map[endpoint]*link
}

// Listen starts answering on addr. With a secret, it talks only to those that have the same, over TLS.
func Listen(addr, secret string, log *slog.Logger) (t *Transport, err error) {
	t = &Transport{log: log, idleTimeout: tuning.ConnectionLife, links: map[endpoint]*link{}, dialer: net.Dialer{
		Timeout:         connectTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: keepAlive, Interval: time.Second, Count: 3},
		Control:         tune,
	}}
	t.Received = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shardline_peer_received_total", Help: "Calls, messages and connections that nodes have sent to this one.",
	}, []string{"kind"})
	if secret != "" {
		if err := t.SetSecrets([]string{secret}); err != nil {
			return nil, err
		}
	}
	config := net.ListenConfig{Control: tune, KeepAlive: 2 * keepAlive} // accepted sockets inherit the options
	config.SetMultipathTCP(false)                                       // which that kind lacks
	t.listener, err = config.Listen(context.Background(), "tcp", addr)
	if err != nil {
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

// Close stops listening and ends all calls.
func (t *Transport) Close() error {
	t.cancel()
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

// ungreetedPlaces bounds the connections that have yet to greet, as anybody can make those. When more come, the ones that
// have waited for ungreetedGrace give way.
func ungreetedPlaces() int { return min(socket.Descriptors()/16, 1024) }

const ungreetedGrace = time.Second

func (t *Transport) accept() {
	ungreeted := socket.NewPlaces(ungreetedPlaces(), ungreetedGrace)
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // such as too many open files
			t.log.Warn("cannot accept a node's connection", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		place := ungreeted.Take(conn, t.ctx.Done())
		if place == nil {
			_ = conn.Close()
			return
		}
		go t.serve(conn, place)
	}
}

func (t *Transport) serve(conn net.Conn, ungreeted *socket.Place) {
	t.Received.WithLabelValues("connection").Inc()
	c := t.newConn(conn, secrets.server)
	ctx, read, err := t.welcome(c)
	ungreeted.Free()
	if err != nil {
		c.close()
		return
	}
	t.open.Add(1)
	go func() { // not on this stack, which the handshake has made large
		defer t.open.Add(-1)
		defer c.close()
		defer context.AfterFunc(ctx, c.close)()
		read()
	}()
}

// welcome answers a greeting. It returns the connection's lifetime, and the function that serves it.
func (t *Transport) welcome(c *conn) (ctx context.Context, read func(), err error) {
	_ = c.socket.SetDeadline(time.Now().Add(greetingTimeout))
	g, err := readGreeting(c.r)
	if err == nil {
		err = t.versions().accept(g.versions)
	}
	if errors.Is(err, errVersion) {
		if now, last := time.Now().Unix(), t.warnedAt.Load(); now-last >= warnSeconds && t.warnedAt.CompareAndSwap(last, now) {
			t.log.Warn("refused a node of another release", "from", c.socket.RemoteAddr(), "error", err)
		}
		return nil, nil, c.answerGreeting(err)
	} else if err != nil {
		t.log.Debug("refused a connection", "from", c.socket.RemoteAddr(), "error", err)
		return nil, nil, err
	}
	ctx, methods, n := t.ctx, &t.lobby, t.network.Load()
	if g.route != (route{}) || g.lane != "" {
		err = n.admit(g.route)
		if err == nil {
			ctx, methods = n.ctx, &n.methods
		}
	}
	read = func() { _ = newAnswerer(c, g.from, methods).readRequests(ctx, c.r, maxMessageBytes) }
	if g.lane != "" {
		read = func() { n.serveLane(c, g.from, g.lane) }
	}
	if err == nil && methods != &t.lobby {
		return ctx, read, n.meetCaller(c, g)
	}
	return ctx, read, c.answerGreeting(err)
}

// registry maps names to handlers.
type registry[T any] struct{ m sync.Map }

func (r *registry[T]) set(name string, value T) { r.m.Store(name, value) }

func (r *registry[T]) get(name string) (T, bool) {
	stored, _ := r.m.Load(name)
	value, ok := stored.(T)
	return value, ok
}
