package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/api/remotewrite"
	recycled "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/net/socket"
)

const (
	// restTime is the silence between an answer and the next request which shows that a sender is in no hurry.
	restTime = 250 * time.Millisecond
	// expressText is the most that a body may inflate to without net/http's care for memory.
	expressText = 256 << 10
	// A body of up to slightText takes less memory than net/http would for its connection.
	slightText = 48 << 10
)

// Handler serves all of a node's HTTP requests.
type Handler struct{ server *server }

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) { h.server.mux.ServeHTTP(w, r) }

// Express is a socket.Express for line protocol and remote write. It answers them as ServeHTTP would, and leaves to that any
// write which is refused before it is parsed.
func (h Handler) Express(r *http.Request) socket.Service {
	c := &poster{server: h.server, request: r, withdraws: isAwaited(r)}
	err := errors.ErrUnsupported
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); {
	case r.URL.RawPath != "":
	case r.URL.Path == "/api/v1/write":
		c.decompress = unsnap
		c.remote, err = messageOf(r)
	case !slices.Contains(linePaths, r.URL.Path):
	case encoding == "gzip":
		c.decompress = inflate
		fallthrough
	case encoding == "":
		c.opts, err = h.server.lineOptionsOf(r)
	}
	if err != nil {
		return nil
	}
	c.observe = h.server.metrics.forRoute(r.URL.Path)
	return c.serve
}

// poster is a connection that repeats one write, with new points.
type poster struct {
	server     *server
	request    *http.Request
	observe    func(status int, took time.Duration)
	opts       lineOptions
	remote     message                                  // has no version unless it is a remote write
	decompress func(body []byte) (text []byte, ok bool) // or nil
	withdraws  bool

	// These are made once, at its first request.
	peer   socket.Peer
	left   func() bool
	held   func() time.Duration
	answer func(error)

	// These are of its latest.
	pass   pass
	caller *access.Caller
	visit  visit
	unread atomic.Int64 // a time.Duration
	whole  atomic.Int64 // when it had all been read
	post   *post
	text   []byte
}

func (c *poster) serve(x socket.Exchange) (taken bool) {
	s := c.server
	defer s.contain(new(error)) // net/http then meets the same bug
	caller, err := s.Guard.checkAgain(c.request, writer, &c.pass)
	unsure := errors.Is(err, accounts.ErrUnsure)
	if err != nil && !unsure || c.remote.version != 0 && s.LacksMarkers() { // see takesMarkers, which may wait
		return false
	}
	text := x.Body
	if c.decompress != nil {
		var ok bool
		if text, ok = c.decompress(text); !ok {
			return false
		}
	}
	if cap(text) > slightText && s.Line.Brims() {
		if c.decompress != nil {
			recycled.Put(text)
		}
		return false
	}
	if c.peer == nil {
		c.peer, c.left, c.answer = x.Peer, x.HasLeft, c.end
		c.held = func() time.Duration {
			return max(time.Duration(c.unread.Load()), c.peer.Age(), s.Runtime.Now()-time.Duration(c.whole.Load()))
		}
		c.visit = visit{route: c.request.URL.Path, client: clientOf(c.request)}
	}
	arrived := sched.When(s.Runtime.Now, x.Waited)
	c.whole.Store(int64(s.Runtime.Now()))
	c.unread.Store(int64(s.Runtime.Now() - arrived))
	c.visit.began, c.visit.received, c.post = time.Now(), int64(len(x.Body)), new(post)
	p, opts := c.post, c.opts
	p.Sender = write.Sender{Arrived: arrived, Left: c.left, Held: c.held, Rested: x.Rested >= restTime, Withdraws: c.withdraws}
	p.Answer, p.Bytes, opts.Now = c.answer, int64(cap(text)), c.visit.began.UnixNano()
	if c.text = text; c.remote.version == 0 {
		p.setLines(lines{text, opts})
	} else {
		c.remote.data, c.remote.markers = text, true
		p.setMessage(&c.remote)
	}
	if unsure {
		go func() { c.admit(s.Guard.admit(c.request, writer)) }()
	} else {
		c.admit(caller, nil)
	}
	return true
}

func (c *poster) admit(caller *access.Caller, err error) {
	p := c.post
	if p.Unchecked = c.server.Guard.postpone(c.request, c.visit.began, err); p.Unchecked != nil {
		caller, p.Unchecked.AllOrNone = uncheckedCaller, c.opts.allOrNone
	} else if err != nil {
		c.answerWith(func(*response, *http.Request) error { return err })
		return
	}
	if caller != c.caller {
		c.caller, c.visit.client = caller, clientOf(c.request.WithContext(access.With(c.request.Context(), caller)))
	}
	p.Client, p.lines.Scope, c.remote.scope = c.visit.client, caller.Writable, caller.Writable
	c.server.Line.Add(&p.Post)
}

// end answers the post that has been in line.
func (c *poster) end(err error) {
	report := &c.post.Report
	if errors.Is(err, errSprawls) {
		go func() { c.end(c.storeLarge()) }()
		return
	}
	if c.remote.version != 0 && (c.remote.version != remotewrite.V1 || err != nil || report.Refused > 0) {
		c.answerWith(func(w *response, _ *http.Request) error { return c.remote.answer(w, c.post, err) })
		return
	}
	if err != nil || report.Refused > 0 {
		c.answerWith(forInflux(func(w *response, _ *http.Request) error {
			if err != nil {
				return err
			}
			return answerWrite(w, report)
		}))
		return
	}
	header := allNew
	if report.Replays+report.Skipped > 0 {
		header = storedHeader(report.Replays, report.Skipped)
	}
	c.send(&response{visit: c.visit, status: http.StatusNoContent, request: c.request}, http.StatusNoContent, header, nil)
}

func (c *poster) storeLarge() (err error) {
	defer c.server.contain(&err)
	memory := &lease{server: c.server, req: limiter.Request{Client: c.post.Client}}
	defer func() { memory.permit.Release() }()
	if err = c.server.storeLarge(context.Background(), memory, &c.remote, c.post); err != nil && !c.post.inLine {
		c.noteLoss(err)
	}
	return err
}

// noteLoss is for a post that fails before it is in line.
func (c *poster) noteLoss(err error) {
	if asFailure(err).status == http.StatusServiceUnavailable && c.post.Departed() {
		c.server.Line.Drop(c.visit.client, err)
	}
}

var allNew = storedHeader(0, 0)

func storedHeader(replays, skipped int) []byte {
	return []byte("X-Content-Type-Options: nosniff\r\nX-Shardline-Replays: " + strconv.Itoa(replays) + "\r\nX-Shardline-Skipped: " + strconv.Itoa(skipped) + "\r\n")
}

// answerWith sends what a handler answers.
func (c *poster) answerWith(serve handler) {
	out := &heldAnswer{header: http.Header{}}
	w := newResponse(out, c.request)
	w.visit, w.unread = c.visit, nil
	if err := serve(w, c.request); err != nil {
		w.fail(c.server.withSilentNodes(err))
	}
	if w.status == http.StatusServiceUnavailable && c.left() {
		w.status = statusAbandoned
	}
	var header bytes.Buffer
	must(out.header.Write(&header))
	c.send(w, out.status, header.Bytes(), out.Bytes())
}

func (c *poster) send(w *response, status int, header, body []byte) {
	p, took := c.post, time.Since(w.began)
	if c.decompress != nil {
		recycled.Put(c.text)
	}
	c.post, c.text, c.remote.data = nil, nil, nil
	c.observe(w.status, took)
	c.server.account(w, writer, took)
	c.peer.Answer(status, header, body, p.Unhurried || p.Rested || took >= write.CloseGrace) // a round adds little to such a wait
}

// heldAnswer is an http.ResponseWriter in memory.
type heldAnswer struct {
	bytes.Buffer

	header http.Header
	status int
}

func (a *heldAnswer) Header() http.Header    { return a.header }
func (a *heldAnswer) WriteHeader(status int) { a.status = status }

// inflate returns a gzipped body's text in a recycled buffer, unless it is damaged or long.
func inflate(body []byte) (text []byte, ok bool) {
	const trailer = 4 // the length of the last member
	if len(body) < trailer {
		return nil, false
	}
	size := int(binary.LittleEndian.Uint32(body[len(body)-trailer:]))
	r := gzipReaders.get()
	defer gzipReaders.Put(r)
	if size > expressText || r.Reset(bytes.NewReader(body)) != nil {
		return nil, false
	}
	text = recycled.Get(size + 1)
	_, err := io.ReadFull(r, text[:size])
	if n, end := r.Read(text[size:]); err != nil || n > 0 || !errors.Is(end, io.EOF) {
		recycled.Put(text)
		return nil, false
	}
	return text[:size], true
}

// unsnap is inflate for snappy.
func unsnap(body []byte) (text []byte, ok bool) {
	size, err := snappy.DecodedLen(body)
	if err != nil || size > expressText {
		return nil, false
	}
	text, err = snappy.Decode(recycled.Get(size), body)
	return text, err == nil
}
