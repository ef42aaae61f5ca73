package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/shardline/shardline/internal/admission/limiter"
	recycled "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
)

// body reads a request's bytes as they were sent, and gives up on a sender that is too slow.
type body struct {
	w   *response
	r   io.Reader
	err error
	// net/http's reader of chunks returns only when the buffer is full or the chunk ends, which would hide the sender's progress.
	chunked bool

	mu           sync.Mutex
	patient      bool          // it is a bulk write
	waitingSince time.Time     // zero unless a Read is in progress
	lag          time.Duration // behind lowestBytesPerSec
	hurriedLag   time.Duration // behind hurriedBytesPerSec
}

func newBody(w *response, r *http.Request) *body {
	return &body{w: w, r: r.Body, chunked: r.ContentLength < 0}
}

// These are 503s because the senders of writes drop a batch on any 4xx.
var (
	errSlowSender = cluster.Errorf(cluster.Unavailable, "the body came too slowly: try again")
	errBrokenBody = cluster.Errorf(cluster.Unavailable, "the body was cut short: try again")
)

func (b *body) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.chunked {
		p = p[:min(len(p), chunkedReadBytes)]
	}
	b.mu.Lock()
	b.waitingSince = time.Now()
	b.w.readWithin(sendPatience - b.lag)
	b.mu.Unlock()

	n, err := b.r.Read(p)
	b.w.received += int64(n)

	b.mu.Lock()
	defer b.mu.Unlock()
	waited, earned := time.Since(b.waitingSince), time.Duration(n)*time.Second
	b.lag = max(0, b.lag+waited-earned/lowestBytesPerSec)
	b.hurriedLag = max(0, b.hurriedLag+waited-earned/hurriedBytesPerSec)
	b.waitingSince, b.w.unread = time.Time{}, b.r
	switch {
	case err == nil:
	case errors.Is(err, io.EOF):
		b.err, b.w.unread = io.EOF, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.err = errSlowSender
	default:
		b.err = errBrokenBody
	}
	if b.err == nil || b.w.unread == nil {
		// The time until the next Read is this node's, and must not count against the sender.
		_ = b.w.control.SetReadDeadline(time.Time{})
	}
	return n, b.err
}

// evictIfSlow fails the Read in progress if the sender is far behind, and inTheWay. Any goroutine may call it.
func (b *body) evictIfSlow(inTheWay func() bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.waitingSince.IsZero() && b.hurriedLag+time.Since(b.waitingSince) > hurriedPatience && inTheWay() {
		b.w.readWithin(-time.Second)
	}
}

// bodyIsOptional has the routes to which programs post nothing, and state no length.
var bodyIsOptional = map[string]bool{"/query": true, "/api/v1/admin/seal": true, "/api/": true}

// checkLength refuses a request whose body net/http would take for empty because nothing states its length. HTTP/1.0 has no chunks.
func checkLength(w *response, r *http.Request) error {
	if r.Method != http.MethodPost && r.Method != http.MethodPut || r.ContentLength != 0 || r.Header["Content-Length"] != nil || bodyIsOptional[w.route] {
		return nil
	}
	return failf(http.StatusLengthRequired, "the request needs a Content-Length, or else HTTP/1.1 and a chunked body")
}

// capped fails once more than limit bytes have been read.
type capped struct {
	r           io.Reader
	read, limit int64
}

func (c *capped) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	c.read += int64(n)
	if c.read > c.limit {
		return 0, tooLarge(c.limit)
	}
	return n, err
}

func tooLarge(limit int64) error {
	return failf(http.StatusRequestEntityTooLarge, "the body is over the limit of %d bytes: send it in smaller pieces", limit)
}

// input is a request's body, with the memory that the request holds.
type input struct {
	io.Reader
	lease

	body *body
	raw  *capped // the body as it was sent
	gzip *gzip.Reader
}

const noLimit = math.MaxInt64

var gzipReaders pool[gzip.Reader]

// openRaw returns the body as it was sent. The caller must close it.
func (s *server) openRaw(w *response, r *http.Request, limit int64) (*input, error) {
	if r.ContentLength > limit {
		return nil, tooLarge(limit)
	}
	b := newBody(w, r)
	s.bodies.Store(b, nil)
	raw := &capped{r: b, limit: limit}
	return &input{Reader: raw, raw: raw, lease: lease{server: s, req: limiter.Request{Client: w.client}}, body: b}, nil
}

// open is openRaw for a body that may be gzipped. The limit applies before and after.
func (s *server) open(w *response, r *http.Request, limit int64) (*input, error) {
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return s.openRaw(w, r, limit)
	case "gzip", "x-gzip":
		in, err := s.openRaw(w, r, limit)
		if err != nil {
			return nil, err
		}
		in.gzip = gzipReaders.get()
		if err := in.gzip.Reset(in.Reader); err != nil {
			in.close()
			return nil, orBadRequest(err, "gzip body")
		}
		in.Reader = &capped{r: in.gzip, limit: limit}
		return in, nil
	default:
		return nil, failf(http.StatusUnsupportedMediaType, "Content-Encoding: %.32q is not supported: use gzip or none", encoding)
	}
}

// bePatient marks the body as a stream, which waits for its turns.
func (in *input) bePatient() {
	in.req.Cost.Stream, in.req.Patient = true, true
	in.body.mu.Lock()
	defer in.body.mu.Unlock()
	in.body.patient = true
}

func (in *input) close() {
	in.permit.Release()
	in.server.streams.overdrawn.CompareAndSwap(&in.lease, nil)
	in.server.bodies.Delete(in.body)
	if in.gzip != nil {
		gzipReaders.Put(in.gzip)
	}
}

// readAll appends the whole body to dst. It leases weight bytes for each, to cover what they are parsed into.
func (in *input) readAll(ctx context.Context, dst []byte, weight int64) ([]byte, error) {
	for {
		dst = recycled.Grow(dst, max(4<<10, len(dst)/4))
		n, err := in.Read(dst[len(dst):cap(dst)])
		dst = dst[:len(dst)+n]
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, orBadRequest(err, "body")
		}
		if tooMuch := in.atLeast(ctx, weight*int64(len(dst))); tooMuch != nil || err != nil {
			return dst, tooMuch
		}
	}
}

// holdRest takes all that the sender has yet to send into leased memory, from which later reads come.
func (in *input) holdRest(ctx context.Context) error {
	var rest net.Buffers
	for before := in.held; !errors.Is(in.body.err, io.EOF); {
		if in.raw.read+in.ahead > in.raw.limit {
			return tooLarge(in.raw.limit)
		}
		if err := in.atLeast(ctx, before+chunkBytes); err != nil {
			return err
		}
		chunk := make([]byte, chunkBytes)
		n, err := io.ReadFull(in.body, chunk)
		if err != nil && !errors.Is(in.body.err, io.EOF) {
			return err
		}
		rest, in.ahead = append(rest, chunk[:n]), in.ahead+int64(n)
	}
	in.raw.r = &heldBody{rest, &in.lease}
	return nil
}

// heldBody lets go of its bytes as they are read.
type heldBody struct {
	rest net.Buffers
	of   *lease
}

func (h *heldBody) Read(p []byte) (int, error) {
	n, err := h.rest.Read(p)
	h.of.ahead -= int64(n)
	return n, err
}

// finish reads to the end of a body whose content has ended, which checks gzip's checksum.
func (in *input) finish() error {
	_, err := io.ReadFull(in, make([]byte, 1))
	if errors.Is(err, io.EOF) {
		return nil
	}
	return cmp.Or(err, errors.New("more bytes follow the end of the stream"))
}
