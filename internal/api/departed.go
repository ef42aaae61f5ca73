package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	recycled "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/net/socket"
)

// A closed connection means different things. A writer that closes may be a device that never waits, so its write goes on
// as if it had stayed, and goes to the outbox where it would have been told to try again. A reader that closes has given
// up, unless it closes its sending half right after its request.

const (
	// closeGrace is how long after its request a sender that does not wait may take to close. No write is refused sooner.
	closeGrace = 100 * time.Millisecond
	// halfCloseGrace is the same for a reader.
	halfCloseGrace = 250 * time.Millisecond
	// departedMemoryWait is how long a write whose sender has left waits for the memory to be parsed in.
	departedMemoryWait = 30 * time.Second
)

// post is a write request.
type post struct {
	write.Sender

	began time.Duration // when this node began to serve it
	// refusal is set for a write that has been turned away, and is parsed only for the outbox.
	refusal error
	kept    keptBody
	// unstored are the parts of a write that has failed.
	unstored []batch.Part
	lingered bool // see server.linger
}

// departed reports whether nobody will hear the answer to a write that is meant to be stored.
func (p *post) departed() bool { return !p.Withdraws && p.Left() }

// writeHandler is a handler whose context does not end when the sender leaves, unless that withdraws the write.
type writeHandler func(ctx context.Context, w *response, r *http.Request, p *post) error

// writing sees to it that a write which fails with a 503 is heard of: by its sender, or else by the outbox.
func (s *server) writing(serve writeHandler) handler {
	return func(w *response, r *http.Request) error {
		p, ctx := &post{Sender: s.senderOf(r), began: s.Runtime.Now()}, r.Context()
		if !p.Withdraws {
			ctx = context.WithoutCancel(ctx)
		}
		defer p.kept.free()
		err := serve(ctx, w, r, p)
		if err == nil {
			s.waves.stored.Add(1)
		}
		if err == nil || asFailure(err).status != http.StatusServiceUnavailable || errors.Is(err, errBrokenBody) {
			return err
		}
		if sizeOf(p.unstored) > largeText && !p.departed() { // only small ones may be kept with no lease
			p.unstored = nil
		}
		s.linger(w, p, err)
		switch {
		case !p.departed():
		case p.unstored != nil:
			s.Outbox.Add(p.Sender, p.unstored)
		default:
			s.Outbox.Drop(p.Client, err)
		}
		return err
	}
}

func sizeOf(parts []batch.Part) (bytes int) {
	for _, part := range parts {
		bytes += len(part.Data)
	}
	return bytes
}

// shed refuses a write before it is parsed, if it would wait too long and its sender is there to be told. It reads the
// body all the same, as that costs less than the sender's next connection, and a close comes only after it.
func (s *server) shed(w *response, r *http.Request, p *post) error {
	refusal := error(errNotJoined)
	if s.Groups() > 0 {
		refusal = s.Writer.Check(p.Sender)
	}
	if refusal == nil {
		return nil
	}
	in, err := s.openRaw(w, r, maxWriteBytes)
	if err != nil {
		return refusal
	}
	p.kept = keptBody{server: s, client: p.Client, lost: p.Withdraws}
	_, err = io.Copy(&p.kept, in)
	in.close()
	if errors.Is(err, errBrokenBody) {
		return err
	} else if err != nil {
		return refusal
	}
	s.linger(w, p, refusal)
	if p.kept.lost || !p.departed() {
		return refusal
	}
	p.refusal, w.received = refusal, 0
	r.Body = io.NopCloser(bytes.NewReader(p.kept.data))
	return nil
}

// keptBody holds a refused body in case its sender leaves, as long as there is memory for that.
type keptBody struct {
	server  *server
	client  string
	data    []byte
	counted int64
	lost    bool
}

func (k *keptBody) Write(p []byte) (int, error) {
	const free = 4 << 10 // these count as part of the connection
	if more := int64(len(k.data)+len(p)-free) - k.counted; more > 0 && !k.lost {
		if k.lost = !k.server.refusedBodies.take(k.client, more, k.server.MemoryBytes/8); k.lost {
			k.free()
		} else {
			k.counted += more
		}
	}
	if !k.lost {
		k.data = recycled.Append(k.data, p)
	}
	return len(p), nil
}

func (k *keptBody) free() {
	if k.counted > 0 {
		k.server.refusedBodies.give(k.client, k.counted)
	}
	k.data, k.counted = nil, 0
}

// storeAgain is the outbox's way to the cluster.
func (s *server) storeAgain(ctx context.Context, from write.Sender, parts []batch.Part) (err error) {
	defer s.contain(&err)
	groups := s.Groups()
	if groups == 0 {
		return errNotJoined
	}
	if parts[0].Modulus < groups { // the node may not have known its cluster
		parts = write.Regroup(parts, groups)
	}
	outcomes, err := s.Writer.Write(ctx, from, parts)
	if err != nil {
		return err
	}
	for i, o := range outcomes {
		refused := len(o.Conflicts) + len(o.TooOld) + len(o.NoRoom)
		s.metrics.written.Add(float64(parts[i].Points - o.Replays - refused))
		s.metrics.replayed.Add(float64(o.Replays))
		s.metrics.refused.Add(float64(refused))
	}
	return nil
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
			if max(time.Since(w.began), socket.Age(own)) > halfCloseGrace {
				cancel()
			}
		})()
		w.request = r.WithContext(ctx)
		err := serve(w, w.request)
		w.request = r
		if err != nil && ctx.Err() != nil && asFailure(err).status == http.StatusServiceUnavailable {
			return errAbandoned
		}
		return err
	}
}
