package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/socket"
)

// A closed connection means different things. A writer that closes may be a device that never waits, so its write goes on
// as if it had stayed, and the line keeps it where it would have been told to try again. A reader that closes has given
// up, unless it closes its sending half right after its request.

const (
	// halfCloseGrace is how long after its request a reader may take to close its sending half.
	halfCloseGrace = 250 * time.Millisecond
	// departedMemoryWait is how long a write whose sender has left waits for the memory to be read into.
	departedMemoryWait = 30 * time.Second
)

// writeHandler is a handler whose context does not end when the sender leaves, unless that withdraws the write.
type writeHandler func(ctx context.Context, w *response, r *http.Request, p *post) error

// writing sees to it that a write which gets a 503 before it is in line is heard of: by its sender, or else in the log.
func (s *server) writing(serve writeHandler) handler {
	return func(w *response, r *http.Request) error {
		p, ctx, began := &post{Post: write.Post{Sender: s.senderOf(r)}}, r.Context(), s.Runtime.Now()
		if !p.Withdraws {
			ctx = context.WithoutCancel(ctx)
			socket.ExpectNoReader(ctx)
		}
		p.Unchecked = w.unchecked
		err := serve(ctx, w, r, p)
		if err == nil || p.inLine || p.Withdraws || asFailure(err).status != http.StatusServiceUnavailable || errors.Is(err, errBrokenBody) {
			return err
		}
		if w.unread != nil && !errors.Is(err, errSlowSender) { // a close comes only after the body
			_, _ = io.CopyN(io.Discard, newBody(w, r), maxWriteBytes)
			began = s.Runtime.Now()
		}
		if _ = sched.Sleep(r.Context(), s.Runtime, began+write.CloseGrace-s.Runtime.Now()); p.Departed() {
			s.Line.Drop(p.Client, err)
		}
		return err
	}
}

// shed refuses a write of about so many points before it is parsed, if it would wait too long and its sender is there to be told.
// A close comes only after the body, so it holds the rest of that, and in reads on from there if the sender has left.
func (s *server) shed(ctx context.Context, in *input, points int) error {
	p := in.post
	refusal := s.Line.Check(p.Client, points)
	if refusal == nil || p.Departed() {
		return nil
	}
	if p.Withdraws || in.holdRest(ctx) != nil {
		// Reading the body costs less than the sender's next connection.
		if _, err := io.Copy(io.Discard, in.raw); errors.Is(err, errBrokenBody) {
			return err
		}
		return refusal
	}
	if _ = sched.Sleep(ctx, s.Runtime, s.Line.RefusalWait(&p.Sender, points)); p.Departed() {
		return nil
	}
	return refusal
}

var errUnserved = errors.New("its connection ended before its turn")

// Unserved is for socket.Limits.
func (h Handler) Unserved(from net.Addr, posts int) {
	for range posts {
		h.server.Line.Drop(from.String(), errUnserved)
	}
}

var errAbandoned = failf(http.StatusBadRequest,
	"the client closed its half of the connection while it waited, which withdraws a query: keep the connection open until the answer has come")

// reading ends a query whose client has given up, and says so in case the client still listens.
func (s *server) reading(serve handler) handler {
	return func(w *response, r *http.Request) error {
		own := r.Context()
		ctx, cancel := context.WithCancel(context.WithoutCancel(own))
		defer cancel()
		defer context.AfterFunc(own, func() {
			silence, known := socket.Silence(own)
			if !known {
				silence = time.Since(w.began)
			}
			if silence > halfCloseGrace {
				cancel()
			}
		})()
		w.request = r.WithContext(ctx)
		err := serve(w, w.request)
		w.request = r
		if err != nil && ctx.Err() != nil && asFailure(err).status == http.StatusServiceUnavailable {
			return errAbandoned
		}
		// Whoever closes first keeps the port for a minute. A sender that connects for each try would use up its host's.
		// With TLS, a handshake for each refusal would cost the node too much.
		if err != nil && r.TLS == nil && asFailure(err).Code == string(cluster.Overloaded) {
			w.Header().Set("Connection", "close")
		}
		return err
	}
}
