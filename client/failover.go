package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	firstBackoff = 50 * time.Millisecond
	maxBackoff   = 2 * time.Second
	// roundNodes is how many nodes are offered a call before it pauses.
	roundNodes = 16
	// quickAttempts is how many silent nodes a call may wait on, before each more must wait for those to be lost.
	quickAttempts = 3
	// lookShare is the time between two looks at waiting calls, for all of a Client's calls together. Thousands that
	// each looked every few milliseconds would leave the process no CPU to read their answers.
	lookShare = 100 * time.Microsecond
	// mostRetrying is how many reads may be trying an overloaded cluster again. The others wait for their turn, as
	// refusing them all again and again would use up the nodes.
	mostRetrying = 1024
	// maxErrorBytes bounds the body of a refusal.
	maxErrorBytes = 16 << 20
	// maxPreallocBytes bounds how far a Content-Length is trusted.
	maxPreallocBytes = 256 << 20
)

// call is one request, which may be sent to several nodes.
type call struct {
	method, path        string
	contentType, accept string
	body                []byte
	file                *io.SectionReader // in place of body
	writes              bool              // keep trying while the cluster is unavailable; a read reports it
	awaited             bool              // a person is likely to be waiting, so retries come out of Client.budget
	streams             bool              // return at the headers, and leave the body in reply.stream
	discards            bool              // read the body, but keep only its size
	once                *once             // nil if it does no harm to repeat the call
	pageBytes           int               // as in a Scope
}

// reply is one node's answer to a call.
type reply struct {
	node   *node
	status int
	header http.Header
	body   *bytes.Buffer
	size   int64
	stream io.ReadCloser
	cancel context.CancelCauseFunc // ends the stream
	err    error
	final  bool // the error is the client's own, and no node would do better

	memory Memory // of which the body has taken
	taken  int
}

var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// release gives up the body.
func (r *reply) release() {
	if r.body != nil {
		bodies.Put(r.body)
		r.body = nil
	}
	if r.taken > 0 {
		r.memory.Give(r.taken)
		r.taken = 0
	}
}

func (c *Client) send(ctx context.Context, n *node, call *call) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, call.method, n.url+call.path, bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	if call.file != nil {
		req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(call.file.Outer())), nil }
		req.Body, _ = req.GetBody()
		req.ContentLength = call.file.Size()
	}
	if call.once != nil {
		call.once.begin(req)
	}
	if call.contentType != "" {
		req.Header.Set("Content-Type", call.contentType)
	}
	if call.accept != "" {
		req.Header.Set("Accept", call.accept)
	}
	if call.writes { // so a node that wakes does not store what another has answered, perhaps after a delete
		req.Header.Set("X-Shardline-Awaited", "1")
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	return n.http.Do(req)
}

// attempt sends a call to one node.
func (c *Client) attempt(ctx context.Context, n *node, call *call) *reply {
	n.open.Add(1)
	defer n.open.Add(-1)
	began := time.Now()
	resp, err := c.send(ctx, n, call)
	if errors.Is(err, io.EOF) { // a caller could take that for the end of a stream
		err = fmt.Errorf("%v: %w", err, io.ErrUnexpectedEOF)
	}
	if err != nil {
		return &reply{node: n, err: err}
	}
	c.silence.saw(time.Since(began), false, time.Now())
	if !c.heed(n, resp) {
		return &reply{node: n, err: errors.Join(fmt.Errorf("%s: %s", n.url, resp.Status), resp.Body.Close())}
	}
	r := &reply{node: n, status: resp.StatusCode, header: resp.Header}
	if resp.StatusCode == http.StatusOK && call.streams {
		r.stream = resp.Body
		return r
	}
	defer resp.Body.Close()
	switch {
	case resp.StatusCode >= http.StatusMultipleChoices:
		var body []byte
		body, r.err = io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
		if r.err == nil {
			r.err = parseError(resp, body)
		}
	case call.discards:
		r.size, r.err = io.Copy(io.Discard, resp.Body)
	case c.memory != nil || call.pageBytes > 0:
		r.readWithin(resp.Body, c.memory, call.pageBytes)
	default:
		r.body, _ = bodies.Get().(*bytes.Buffer)
		r.body.Reset()
		r.body.Grow(int(min(max(resp.ContentLength, 0), maxPreallocBytes)) + bytes.MinRead)
		r.size, err = r.body.ReadFrom(resp.Body)
		if err != nil {
			r.err = fmt.Errorf("read the answer from %s: %w", n.url, err)
		}
	}
	return r
}

// flight is the state of one call across its attempts.
//
// A timeout cannot tell a paused node from a long query, and a timed second copy doubles the load just
// when the cluster is busiest. So a waiting call checks its node's health instead, and adds another node
// only when that check fails or goes unanswered. The first attempt keeps running, so a wrong suspicion
// loses no work.
type flight struct {
	*Client
	call    *call
	replies chan *reply
	running map[*node]context.CancelCauseFunc
	tried   []*node // in this round; a round offers the call to no node twice

	preferred          []*node
	last               *reply // the failure to report
	failingFrom        time.Time
	unavailable        int
	overloaded         int  // in this round
	wantsTurn, hasTurn bool // in Client.retrying
	refused, spent     bool // a call on a budget has met an overload; and may not be sent again
	began              time.Time
	backoff            time.Duration
	nextRound          time.Time
	startedAt          time.Time // of the latest attempt
}

// do returns the first final answer to a call. If that is a refusal, it returns the reply and the error.
func (c *Client) do(ctx context.Context, call *call) (*reply, error) {
	preferred := c.gateways.preferred(call)
	f := &flight{
		Client: c, call: call, preferred: preferred, backoff: firstBackoff, began: time.Now(),
		replies: make(chan *reply, len(c.nodes)+len(preferred)), running: map[*node]context.CancelCauseFunc{},
	}
	if f.onBudget() {
		c.budget.earn()
	}
	c.flights.Add(1)
	defer f.end()
	tick := time.NewTimer(time.Hour)
	defer tick.Stop()
	for f.advance(ctx) {
		tick.Reset(f.untilLook())
		var turns chan struct{}
		if f.wantsTurn {
			turns = c.retrying
		}
		select {
		case turns <- struct{}{}:
			f.wantsTurn, f.hasTurn = false, true
		case <-ctx.Done():
			return &reply{}, ctx.Err()
		case <-tick.C:
			if half := c.silence.limit() / 2; time.Since(f.startedAt) >= min(half, c.silence.most/4) {
				for n := range f.running {
					c.probe(n, half)
				}
			}
		case r := <-f.replies:
			r.cancel = f.running[r.node]
			delete(f.running, r.node)
			if r.stream == nil {
				r.cancel(nil)
			}
			if r.err == nil || r.final || ctx.Err() != nil || !f.retries(r) {
				return r, r.err
			}
		}
	}
	return f.last, f.last.err
}

func (f *flight) onBudget() bool { return f.call.awaited && f.budget != nil }

func (f *flight) end() {
	for _, cancel := range f.running {
		cancel(nil)
		if f.memory != nil {
			go func() { (<-f.replies).release() }()
		}
	}
	f.flights.Add(-1)
	if f.hasTurn {
		<-f.retrying
	}
}

// untilLook returns how long the call may sleep if no reply comes.
func (f *flight) untilLook() time.Duration {
	if f.wantsTurn && len(f.running) == 0 {
		return f.retryFor - time.Since(f.failingFrom)
	}
	if pause := time.Until(f.nextRound); pause > 0 && len(f.running) == 0 {
		return pause
	}
	return max(f.silence.limit()/4, time.Millisecond, lookShare*time.Duration(f.flights.Load()))
}

// askForTurn is for a read that was refused as overloaded.
func (f *flight) askForTurn() {
	select {
	case f.retrying <- struct{}{}:
		f.wantsTurn, f.hasTurn = false, true
	default:
		f.wantsTurn = true
	}
}

// retries records a failed attempt and reports whether another may do better.
func (f *flight) retries(r *reply) bool {
	refusal, answered := errors.AsType[*Error](r.err)
	if !answered {
		r.node.setFailed(true)
		f.fail(r)
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](r.err)
		return r.node.listedBy != "" || !untrusted && !errors.Is(r.err, http.ErrSchemeMismatch)
	}
	f.fail(r)
	if refusal.Code == Unavailable && !f.call.writes {
		// One node may be cut off. When a second agrees, the data is out of reach.
		f.unavailable++
		return f.unavailable < min(2, len(f.nodes)+len(f.preferred))
	}
	if refusal.Code == Overloaded {
		f.overloaded++
		f.refused = f.onBudget()
		if !f.refused && !f.call.writes && !f.hasTurn {
			f.askForTurn()
		}
		return true
	}
	return refusal.Status >= http.StatusInternalServerError
}

// fail keeps the most telling failure: a node's own words outrank a broken connection.
func (f *flight) fail(r *reply) {
	if f.last == nil {
		f.failingFrom = time.Now()
	}
	if f.last == nil || r.header != nil || f.last.header == nil {
		f.last = r
	}
}

// advance starts another attempt if no healthy node is working on the call. It returns false to give up.
func (f *flight) advance(ctx context.Context) bool {
	for n := range f.running {
		if !f.suspect(n) {
			if f.last != nil && errors.Is(f.last.err, ErrSilent) {
				f.last = nil
			}
			return true
		}
	}
	if f.last == nil {
		for n := range f.running {
			f.fail(&reply{err: fmt.Errorf("%s: %w", n.url, ErrSilent)})
		}
	}
	if f.spent {
		return !f.allLost()
	}
	if f.wantsTurn {
		return time.Since(f.failingFrom) < f.retryFor || !f.allLost()
	}
	if time.Now().Before(f.nextRound) {
		return true
	}
	// One node may be busy. When a second is too, asking all the others would only add to their load.
	if f.overloaded < 2 && len(f.tried) < roundNodes && (len(f.running) < quickAttempts && f.call.once == nil || f.allLost()) {
		if n := f.next(); n != nil {
			f.spent = f.refused && (time.Since(f.began) > lastRetry || !f.budget.spend())
			if !f.spent {
				f.start(ctx, n)
			}
			return !f.spent || !f.allLost()
		}
	}
	if time.Since(f.failingFrom) >= f.retryFor {
		return !f.allLost() // the suspicion may prove wrong, and a node that is unwell but alive will say what is the matter
	}
	wait := f.backoff
	if refusal, ok := errors.AsType[*Error](f.last.err); ok {
		wait = max(wait, min(refusal.RetryAfter, f.retryFor))
	}
	f.nextRound = time.Now().Add(wait + rand.N(wait/2))
	f.backoff = min(2*f.backoff, maxBackoff)
	f.tried, f.overloaded = f.tried[:0], 0
	f.spent = f.refused && f.nextRound.Sub(f.began) > lastRetry
	return !f.spent || !f.allLost()
}

func (f *flight) allLost() bool {
	for n := range f.running {
		if !f.lost(n, f.startedAt) {
			return false
		}
	}
	return true
}

// busy reports whether a node is of no use to the call now. One silent node is no better than another, and when
// all seem silent the likely cause is that this process is short of CPU, which more requests would make worse.
func (f *flight) busy(n *node) bool {
	return f.running[n] != nil || slices.Contains(f.tried, n) || len(f.running) > 0 && f.silent(n)
}

func (f *flight) start(ctx context.Context, n *node) {
	if f.call.once != nil {
		for _, withdraw := range f.running {
			withdraw(ErrSilent)
		}
	}
	ctx, f.running[n] = context.WithCancelCause(ctx)
	f.tried, f.startedAt = append(f.tried, n), time.Now()
	go func() { f.replies <- f.attempt(ctx, n, f.call) }()
}

// watch ends a reply's stream if its node stays silent. Call the returned function when done with it.
func (c *Client) watch(r *reply) (stop func()) {
	done := make(chan struct{})
	go func() {
		tick := time.NewTicker(c.silence.most)
		defer tick.Stop()
		for began := time.Now(); !c.lost(r.node, began); {
			select {
			case <-done:
				return
			case <-tick.C:
			}
			c.probe(r.node, 0)
		}
		r.cancel(ErrSilent)
	}()
	return func() {
		close(done)
		_ = r.stream.Close()
		r.cancel(nil)
	}
}
