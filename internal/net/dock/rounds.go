package dock

import (
	"net"
	"sync"
	"time"
)

// pier is the docked connections.
type pier struct {
	poller poller
	moored chan struct{} // wakes the rounds, which pause while there is no berth

	mu     sync.Mutex
	berths map[descriptor]*berth // nil once the Dock is closed
}

// berth is a docked connection. While it is busy it belongs to its request, and otherwise to the rounds.
type berth struct {
	socket     descriptor
	remoteAddr string
	busy       bool
	idleSince  time.Duration
	firstSeen  time.Duration // of a request that has not wholly come
	hurried    int           // requests in a row that hardly paused
}

// notice takes note of a request's first bytes.
func (b *berth) notice(now time.Duration) {
	b.firstSeen, b.hurried = now, b.hurried+1
	if now-b.idleSince >= hurriedPause {
		b.hurried = 0
	}
}

// event says that a socket has something to read.
type event struct {
	socket descriptor
	hungUp bool
}

func newPier() *pier {
	p, err := newPoller()
	if err != nil {
		return nil
	}
	return &pier{poller: p, moored: make(chan struct{}, 1), berths: map[descriptor]*berth{}}
}

// moor docks a connection, or leaves it as it was and returns false.
func (d *Dock) moor(c net.Conn) bool {
	s, err := socketOf(c)
	if err != nil {
		return false
	}
	p := d.pier
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.berths == nil || p.poller.add(s) != nil {
		s.close()
		return false
	}
	p.berths[s] = &berth{socket: s, remoteAddr: c.RemoteAddr().String(), idleSince: d.now()}
	_ = c.Close() // which takes it from Go's own poller, and leaves s open
	select {
	case p.moored <- struct{}{}:
	default:
	}
	return true
}

// Docked returns how many connections are docked.
func (d *Dock) Docked() int {
	if d.pier == nil {
		return 0
	}
	d.pier.mu.Lock()
	defer d.pier.mu.Unlock()
	return len(d.pier.berths)
}

func (d *Dock) makeRounds() {
	const sweepEvery = 5 * time.Second
	var (
		heads   heads
		ready   []event
		sweptAt time.Duration
	)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	defer d.closePier()
	for {
		due, moored := timer.C, d.pier.moored
		if d.Docked() > 0 {
			timer.Reset(d.cfg.UntilRound())
			moored = nil
		} else {
			due = nil
		}
		select {
		case <-due:
		case <-moored:
		case <-d.ctx.Done():
			return
		}
		ready = d.pier.poller.ready(ready[:0], d.Docked())
		d.round(ready, &heads)
		if now := d.now(); now-sweptAt >= sweepEvery && d.web.IdleTimeout > 0 {
			sweptAt = now
			d.closeIdle(now - d.web.IdleTimeout)
		}
	}
}

// round starts the requests that have come whole.
func (d *Dock) round(ready []event, heads *heads) {
	var started []*exchange
	for _, e := range ready {
		if x := d.visit(e, heads); x != nil {
			started = append(started, x)
		}
	}
	d.running.Add(len(started))
	for _, x := range started {
		go x.serve()
	}
}

// visit looks at a socket that has something to read, and returns its request if that can be served now.
func (d *Dock) visit(e event, heads *heads) *exchange {
	p, s, now := d.pier, e.socket, d.now()
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.berths[s]
	if b == nil || b.busy {
		return nil
	}
	if b.firstSeen == 0 {
		b.notice(now)
	}
	seen, open := s.peek(heads.buffer[:])
	if !open {
		d.drop(b)
		return nil
	}
	h, whole := heads.read(seen, d.suits)
	switch {
	case whole && h.request == nil, e.hungUp, b.hurried >= hurriedLimit, d.crowded():
		d.castOff(b, nil)
	case whole && s.waiting() >= h.bytes+h.bodyBytes:
		b.busy = true
		return newExchange(d, b, h)
	case now-b.firstSeen > arrivalLimit:
		d.castOff(b, nil)
	}
	return nil
}

// The next three need the pier's lock.

func (d *Dock) unlist(b *berth) {
	if p := d.pier; p.berths != nil {
		p.poller.remove(b.socket)
		delete(p.berths, b.socket)
	}
}

func (d *Dock) drop(b *berth) {
	d.unlist(b)
	b.socket.close()
	d.release()
}

// castOff gives a connection back to net/http, after sending it the rest of an answer.
func (d *Dock) castOff(b *berth, unsent []byte) {
	const patience = 10 * time.Second
	d.unlist(b)
	go func() {
		inner, err := b.socket.intoConn()
		if err != nil {
			d.release()
			return
		}
		c := d.newConn(inner)
		if len(unsent) > 0 {
			_ = c.SetWriteDeadline(time.Now().Add(patience))
			_, err = c.Write(unsent)
			_ = c.SetWriteDeadline(time.Time{})
		}
		if err != nil {
			_ = c.Close()
			return
		}
		d.giveBack(c)
	}()
}

// finish ends a berth's request.
func (d *Dock) finish(b *berth, unsent []byte, keep bool) {
	now := d.now()
	d.pier.mu.Lock()
	defer d.pier.mu.Unlock()
	switch {
	case len(unsent) > 0:
		d.castOff(b, unsent)
	case !keep || d.pier.berths == nil:
		d.drop(b)
	default:
		b.busy, b.idleSince, b.firstSeen = false, now, 0
	}
}

func (d *Dock) closeIdle(since time.Duration) {
	d.pier.mu.Lock()
	defer d.pier.mu.Unlock()
	d.dropIdle(since)
}

func (d *Dock) dropIdle(since time.Duration) {
	for _, b := range d.pier.berths {
		if !b.busy && b.idleSince <= since {
			d.drop(b)
		}
	}
}

func (d *Dock) closePier() {
	d.pier.mu.Lock()
	defer d.pier.mu.Unlock()
	d.dropIdle(d.now())
	d.pier.berths = nil
	d.pier.poller.close()
}
