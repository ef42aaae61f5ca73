package socket

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// expressTime is how long a request may take to come, before it is left to net/http and its rules for slow senders.
	expressTime = time.Second
	// answerTime is how long a peer may take to read an answer.
	answerTime = time.Minute
	// lastLook is how long a stopping listener waits for a request on an idle connection.
	lastLook = 5 * time.Millisecond
	// freeBuffer of a request that has not wholly come counts as part of its connection.
	freeBuffer = 8 << 10
	// strayBreaks is how many CRs and LFs net/http skips after a POST, as some senders end it with a line break that they do not count.
	strayBreaks = 4
)

// direct is a connection that its listener serves itself. A goroutine attends to it, unless it is parked to be read in rounds.
type direct struct {
	front *front
	base  *counted
	conn  net.Conn // base, or TLS over it

	// mu guards base.Conn and the next two. While the connection is parked, it guards all.
	mu     sync.Mutex
	parked *parked // base.Conn, if it is
	idle   bool    // its goroutine waits for a request after the first

	head      head
	closes    bool   // the head asks for that
	data      []byte // read, and not yet served; recycled
	charged   int64
	strays    int // that may still be skipped
	skipped   int
	lastSize  int
	wholeSize int           // of the request that is coming, once its head has
	since     time.Duration // when the request began to come, or else the last was answered
	arrived   time.Duration // when its first bytes reached this machine; an age would miss a later pause
	rested    time.Duration

	serving []byte    // the buffer of the request that awaits its answer
	answers chan bool // tells the goroutine that out is set, and whether the peer is unhurried
	out     []byte
	last    bool // out ends the connection
}

var epoch = time.Now()

func clock() time.Duration { return time.Since(epoch) }

// greet attends to a new connection.
func (d *direct) greet() {
	d.answers = make(chan bool, 1)
	if secure, ok := d.conn.(*tls.Conn); ok {
		_ = secure.SetDeadline(deadlineIn(d.front.firstTimeout)) // fails only once it is closed, as do the others
		if d.base.shake(secure, d.front.handshakes) != nil {
			d.front.hand(accepted{conn: secure}) // which meets the same error, and explains it
			d.front.forget(d)
			return
		}
		_ = secure.SetDeadline(time.Time{})
	}
	d.base.releaseHeader()
	d.base.express = true
	d.attend()
}

func deadlineIn(d time.Duration) time.Time {
	if d == 0 {
		return time.Time{}
	}
	return time.Now().Add(d)
}

// stage is how far the request at hand has come.
type stage int

const (
	incomplete stage = iota
	taken
	unusual
)

// attend serves requests until the connection is closed, parked or given to net/http.
func (d *direct) attend() {
	for {
		switch d.offer(d.serve) {
		case unusual:
			d.handOver()
			return
		case incomplete:
			if err := d.await(); err != nil && len(d.data) > 0 && (!errors.Is(err, io.EOF) || !d.hasOnlyScraps()) {
				d.handOver()
				return
			} else if err != nil {
				d.close()
				return
			}
		case taken:
			unhurried := <-d.answers
			if !d.send(d.conn, d.out) {
				return
			}
			if d.rest(); unhurried && len(d.data) == 0 && d.park() {
				return
			}
		}
	}
}

// await reads more of a request.
func (d *direct) await() error {
	f, begun := d.front, d.base.begun.Load()
	for looked := false; ; looked = true {
		d.mu.Lock()
		wait := f.firstTimeout
		switch d.idle = begun && len(d.data) == 0; {
		case len(d.data) > 0:
			wait = max(d.since+expressTime-clock(), lastLook)
		case begun && f.stopping.Load():
			wait = lastLook
		case begun:
			wait = f.idleTimeout
		}
		if looked {
			wait = lastLook
		}
		_ = d.conn.SetReadDeadline(deadlineIn(wait))
		d.mu.Unlock()
		err := d.read()
		if len(d.data) > 0 && clock()-d.since > 2*expressTime {
			return os.ErrDeadlineExceeded
		}
		if looked || !errors.Is(err, os.ErrDeadlineExceeded) { // a deadline may have passed while the process was paused
			return err
		}
	}
}

var errNoBuffer = errors.New("too many requests have not wholly come")

// read adds to d.data.
func (d *direct) read() error {
	begins := len(d.data) == 0
	if len(d.data) == cap(d.data) {
		size := max(4<<10, 4*len(d.data))
		if begins && d.parked != nil {
			size = d.lastSize + d.lastSize/8 + 64
		}
		if len(d.data) < d.wholeSize && d.wholeSize <= 16*len(d.data) { // a length that is only claimed gets little
			size = d.wholeSize + strayBreaks + 1 // a buffer that is full would grow at the next read
		}
		size = min(size, len(d.data)+expressHead+expressBody)
		if !begins && !d.charge(size) {
			return errNoBuffer
		}
		larger := append(buffers.Get(max(size, buffers.Smallest))[:0], d.data...)
		buffers.Put(d.data)
		d.data = larger
	}
	if begins && d.parked != nil { // before a long read, which may let in more and so hide how long the request has waited
		d.arrived = d.latestBytes()
	}
	n, err := d.conn.Read(d.data[len(d.data):cap(d.data)])
	d.data = d.data[:len(d.data)+n]
	if d.skipStrays(); begins && len(d.data) > 0 {
		if d.parked == nil {
			d.arrived = d.latestBytes()
		}
		now := clock()
		if d.rested = 0; d.lastSize > 0 {
			d.rested = d.arrived - d.since
		}
		d.since = now
	}
	if n > 0 {
		return nil // any error comes again
	}
	return err
}

// latestBytes returns when those reached this machine. It needs d.mu just if the connection is parked.
func (d *direct) latestBytes() time.Duration {
	if d.parked == nil {
		return sched.When(clock, d.Age)
	}
	return sched.When(clock, func() time.Duration { return sinceLastData(d.parked.fd) })
}

// charge sets the bytes that the connection holds for a request that has not wholly come, and reports whether all fit.
func (d *direct) charge(bytes int) bool {
	more := int64(max(0, bytes-freeBuffer)) - d.charged
	d.charged += more
	return more == 0 || d.front.buffered.Add(more) <= 4*d.front.HeaderBytes
}

func (d *direct) skipStrays() {
	n := 0
	for n < min(d.strays, len(d.data)) && (d.data[n] == '\r' || d.data[n] == '\n') {
		n++
	}
	if d.strays -= n; n < len(d.data) {
		d.strays = 0
	}
	if n > 0 {
		d.data, d.skipped = d.data[:copy(d.data, d.data[n:])], d.skipped+n
	}
}

// hasOnlyScraps reports whether too little has followed a request for net/http to take it for the start of another.
func (d *direct) hasOnlyScraps() bool { return d.lastSize > 0 && d.skipped+len(d.data) < strayBreaks }

// offer gives the request in d.data to serve, if it is whole. Once that has taken it, its answer may come at any moment.
func (d *direct) offer(serve Service) stage {
	if len(d.data) == 0 || d.hasOnlyScraps() {
		return incomplete
	}
	header, body := d.head.match(d.data)
	if header == different {
		header, body = d.head.learn(d.data, d.prepare)
	}
	size, all := header+body, d.data
	switch d.wholeSize = 0; {
	case header == different:
		return unusual
	case header == unfinished:
		return incomplete
	case len(all) < size:
		d.wholeSize = size
		return incomplete
	}
	if d.lastSize == 0 { // a whole fleet may be waiting for its first answers
		d.base.intake.shed()
		d.base.hasPosted.Store(true)
	}
	d.base.begin()
	d.base.place.Work()
	d.serving, d.data, d.strays, d.lastSize = all, bytes.Clone(all[size:]), strayBreaks, size
	d.skipped = 0
	d.skipStrays()
	d.charge(len(d.data))
	if !serve(Exchange{Peer: d, Body: all[header:size], Rested: d.rested}) {
		d.serving, d.data = nil, all
		return unusual
	}
	return taken
}

func (d *direct) serve(x Exchange) bool { return d.head.service(x) }

func (d *direct) prepare(r *http.Request) Service {
	if secure, ok := d.conn.(*tls.Conn); ok {
		r.TLS = new(secure.ConnectionState())
	}
	r.RemoteAddr, d.closes = d.base.remote.String(), r.Close
	return d.front.Express(r)
}

// Answer implements Peer.
func (d *direct) Answer(status int, header, body []byte, unhurried bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	buffers.Put(d.serving)
	f := d.front
	d.serving, d.last = nil, d.closes || (f.places.Taken() > f.Kept || f.stopping.Load()) && !d.hasMore()
	d.out = appendAnswer(d.out[:0], status, header, body, d.last)
	if d.parked == nil {
		d.answers <- unhurried
	} else {
		d.answerParked(unhurried)
	}
}

func appendAnswer(out []byte, status int, header, body []byte, last bool) []byte {
	out = append(strconv.AppendInt(append(out, "HTTP/1.1 "...), int64(status), 10), ' ')
	out = append(append(append(append(out, http.StatusText(status)...), "\r\n"...), dateLine()...), header...)
	if last {
		out = append(out, "Connection: close\r\n"...)
	}
	return append(append(out, "\r\n"...), body...)
}

type date struct {
	line  string
	until time.Duration
}

var lastDate atomic.Pointer[date]

func dateLine() string {
	d, now := lastDate.Load(), clock()
	if d == nil || now >= d.until {
		d = &date{"Date: " + time.Now().UTC().Format(http.TimeFormat) + "\r\n", now + time.Second/4}
		lastDate.Store(d)
	}
	return d.line
}

// send writes the end of an answer, and reports whether the connection is still open.
func (d *direct) send(to net.Conn, answer []byte) bool {
	_ = to.SetWriteDeadline(time.Now().Add(answerTime))
	if _, err := to.Write(answer); err != nil || d.last {
		d.close()
		return false
	}
	_ = to.SetWriteDeadline(time.Time{}) // TLS may write while it reads
	return true
}

// rest follows an answer.
func (d *direct) rest() {
	now := clock()
	if len(d.data) > 0 { // the next request has been here since before the last was served
		d.rested, d.arrived = 0, d.latestBytes() // it may have come long after the last
	}
	if d.since = now; cap(d.out) > buffers.Smallest {
		d.out = nil
	}
	d.base.place.Wait()
}

// HasLeft implements Peer.
func (d *direct) HasLeft() (left bool) {
	return !d.control(func(fd int) { left = hasLeft(fd) }) || left
}

// Waited implements Peer.
func (d *direct) Waited() time.Duration { return clock() - d.arrived }

// Age implements Peer.
func (d *direct) Age() (age time.Duration) {
	d.control(func(fd int) { age = sinceLastData(fd) })
	return age
}

// control calls f with the descriptor, unless that is closed.
func (d *direct) control(f func(fd int)) (open bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.base.ask(func(fd int) bool { f(fd); return true })
}

func (d *direct) handOver() {
	d.mu.Lock()
	d.idle = false
	d.mu.Unlock()
	_ = d.conn.SetDeadline(time.Time{})
	c, h := d.base, &handed{Conn: d.conn, base: d.base, read: bytes.Clone(d.data)}
	c.express = false
	c.arrived.Store(int64(d.arrived))
	c.header.Store(int64(len(h.read) + c.records.partial))
	c.charged.Store(len(h.read) > freeHeaderBytes)
	if c.begun.Swap(false) {
		c.listener.unread.Add(1)
	}
	d.release()
	if c.secure {
		d.front.hand(accepted{conn: handedTLS{h}})
	} else {
		d.front.hand(accepted{conn: h})
	}
	d.front.forget(d)
}

func (d *direct) release() {
	buffers.Put(d.data)
	d.data, d.head = nil, head{}
	d.charge(0)
}

func (d *direct) close() {
	if d.last {
		d.base.countUnserved(d.data, d.conn)
	}
	_ = d.conn.Close()
	d.release()
	d.front.forget(d)
}

// evictor lets Places close a connection, wherever that is.
type evictor struct{ *direct }

// Close leaves the rest to the connection's goroutine.
func (d evictor) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case (d.idle || d.parked != nil) && d.base.ask(hasUnread): // it only seemed idle, as after a pause
		d.base.place.Wait()
	case d.parked == nil:
		return d.base.Conn.Close()
	case d.serving == nil:
		d.closeParked()
	}
	return nil
}

// rouse has an idle connection notice that its listener is stopping.
func (d *direct) rouse() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.parked == nil && d.idle {
		_ = d.conn.SetReadDeadline(time.Now().Add(lastLook))
	} else if d.parked != nil && d.serving == nil {
		d.unpark(d.attend)
	}
}
