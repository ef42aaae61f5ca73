// Package transport carries rpc.Network over TCP.
//
// A call is an HTTP/1.1 POST on a connection that it has to itself, so a large reply delays nobody, is
// read straight into its buffer, and is cancelled by hanging up. A lane is an upgraded connection that
// carries length-prefixed messages.
package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/rpc"
)

const (
	// The paths start with the version of the protocol.
	callPrefix  = "/1/call/"
	lanePrefix  = "/1/lane/"
	lobbyPrefix = "/1/lobby/"
	// routeHeader is "CLUSTER FROM TO". It stops a node from answering for the one that had its address before.
	routeHeader = "Route"
	// statusFailed carries an encoded cluster.Error.
	statusFailed = http.StatusUnprocessableEntity

	maxMessageBytes = 1 << 30
	dialTimeout     = 3 * time.Second
	idleTimeout     = 45 * time.Second
	// stallTimeout ends a connection whose peer has stopped acknowledging. Otherwise TCP's back-off would
	// keep it silent for minutes after a partition has healed.
	stallTimeout = 4 * time.Second
)

// Transport is a process's listener and its connections. It outlives the Networks that are opened on it.
type Transport struct {
	listener net.Listener
	server   *http.Server
	client   *http.Transport
	scheme   string
	lobby    registry[rpc.Handler]
	network  atomic.Pointer[Network]
	open     atomic.Int64
	sent     atomic.Int64
}

// Listen starts answering on addr. With a secret, it talks only to those that have the same, over TLS.
func Listen(addr, secret string, log *slog.Logger) (*Transport, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	t := &Transport{listener: l, scheme: "http"}
	dialer := &net.Dialer{
		Timeout:         dialTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 3},
		Control:         limitStalls,
	}
	t.client = &http.Transport{
		DialContext:         dialer.DialContext,
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleTimeout,
		MaxIdleConnsPerHost: 64,
		DisableCompression:  true,
	}
	t.server = &http.Server{
		Handler:           http.HandlerFunc(t.serve),
		ReadHeaderTimeout: 2 * idleTimeout, // a client may dial, and then find another connection free
		IdleTimeout:       2 * idleTimeout, // the client hangs up first, so it never sends on a closing connection
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		ConnState:         t.count,
	}
	if secret != "" {
		config, err := mutualTLS(secret)
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		t.scheme, t.client.TLSClientConfig = "https", config
		l = tls.NewListener(l, config)
	}
	go func() { _ = t.server.Serve(l) }() // ends with Close
	return t, nil
}

func (t *Transport) count(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		t.open.Add(1)
	case http.StateClosed, http.StateHijacked:
		t.open.Add(-1)
	case http.StateActive, http.StateIdle:
	}
}

// Addr is the address that the Transport listens on.
func (t *Transport) Addr() string { return t.listener.Addr().String() }

// Connections counts the connections that other nodes hold to this one.
func (t *Transport) Connections() int64 { return t.open.Load() }

// SentBytes counts the requests, replies and messages sent to other nodes.
func (t *Transport) SentBytes() int64 { return t.sent.Load() }

// Close stops listening and ends all calls.
func (t *Transport) Close() error {
	t.client.CloseIdleConnections()
	return t.server.Close()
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
	return c.t.call(ctx, c.addr, lobbyPrefix+method, "", request)
}

func (t *Transport) request(ctx context.Context, addr, path, route string) *http.Request {
	req := http.Request{
		Method: http.MethodPost,
		URL:    &url.URL{Scheme: t.scheme, Host: addr, Path: path},
		Header: http.Header{routeHeader: {route}, "User-Agent": nil},
	}
	return req.WithContext(ctx)
}

func (t *Transport) call(ctx context.Context, addr, path, route string, request []byte) ([]byte, error) {
	req := t.request(ctx, addr, path, route)
	if len(request) > 0 {
		// The client repeats a POST only if none of it was sent.
		req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(request)), nil }
		req.Body, _ = req.GetBody()
		req.ContentLength = int64(len(request))
	}
	t.sent.Add(req.ContentLength)
	resp, err := t.client.RoundTrip(req)
	if err != nil {
		return nil, fmt.Errorf("call %s: %w", addr, err)
	}
	defer resp.Body.Close()
	reply, err := readMessage(resp.Body, resp.ContentLength)
	if err != nil {
		return nil, fmt.Errorf("read the reply of %s: %w", addr, err)
	}
	if resp.StatusCode == http.StatusOK {
		return reply, nil
	}
	failure := new(cluster.Error)
	if _, err := failure.UnmarshalMsg(reply); err != nil || resp.StatusCode != statusFailed {
		return nil, fmt.Errorf("%s answered %s", addr, resp.Status)
	}
	return nil, failure
}

func readMessage(r io.Reader, size int64) ([]byte, error) {
	if size < 0 || size > maxMessageBytes {
		return nil, fmt.Errorf("a message has the size %d, want 0 to %d", size, maxMessageBytes)
	}
	message := make([]byte, size)
	_, err := io.ReadFull(r, message)
	return message, err
}

func (t *Transport) serve(w http.ResponseWriter, r *http.Request) {
	if method, ok := strings.CutPrefix(r.URL.Path, lobbyPrefix); ok {
		t.answer(w, r, func(request []byte) ([]byte, error) { return dispatch(r.Context(), &t.lobby, 0, method, request) })
		return
	}
	n := t.network.Load()
	from, err := n.admit(r.Header.Get(routeHeader))
	if err != nil {
		t.reply(w, nil, err)
	} else if method, ok := strings.CutPrefix(r.URL.Path, callPrefix); ok {
		t.answer(w, r, func(request []byte) ([]byte, error) { return n.run(r.Context(), from, method, request) })
	} else if lane, ok := strings.CutPrefix(r.URL.Path, lanePrefix); ok {
		n.serveLane(w, from, lane)
	} else {
		t.reply(w, nil, fmt.Errorf("this version does not know %s", r.URL.Path))
	}
}

func (t *Transport) answer(w http.ResponseWriter, r *http.Request, f func(request []byte) ([]byte, error)) {
	message, err := readMessage(r.Body, r.ContentLength)
	if err == nil {
		message, err = f(message)
	}
	t.reply(w, message, err)
}

func (t *Transport) reply(w http.ResponseWriter, message []byte, err error) {
	status := http.StatusOK
	if err != nil {
		status = statusFailed
		message, _ = cluster.AsError(err).MarshalMsg(nil) // the generated code cannot fail
	}
	h := w.Header()
	h["Date"], h["Content-Type"], h["Content-Length"] = nil, nil, []string{strconv.Itoa(len(message))}
	w.WriteHeader(status)
	t.sent.Add(int64(len(message)))
	_, _ = w.Write(message) // fails if the caller has left
}

func dispatch(ctx context.Context, methods *registry[rpc.Handler], from cluster.NodeID, method string, request []byte) ([]byte, error) {
	h, ok := methods.get(method)
	if !ok {
		return nil, cluster.Errorf(cluster.Unavailable, "the node does not answer %s yet", method)
	}
	return h(ctx, from, request)
}

// registry maps names to handlers.
type registry[T any] struct{ m sync.Map }

func (r *registry[T]) set(name string, value T) { r.m.Store(name, value) }

func (r *registry[T]) get(name string) (T, bool) {
	stored, _ := r.m.Load(name)
	value, ok := stored.(T)
	return value, ok
}
