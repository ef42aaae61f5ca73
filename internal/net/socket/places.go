package socket

import (
	"container/list"
	"io"
	"sync"
	"time"
)

// Places bounds a number of connections. When all are taken, the connection that has waited longest for its peer
// to say what it wants is closed, so silent peers cannot keep others out.
type Places struct {
	taken chan struct{}
	grace time.Duration

	mu      sync.Mutex
	waiting list.List // of *Place, oldest first
}

// NewPlaces returns so many. No connection is closed before it has waited for grace, and none at all if that is zero.
func NewPlaces(most int, grace time.Duration) *Places {
	return &Places{taken: make(chan struct{}, most), grace: grace}
}

// Place is one connection's. It begins as waiting.
type Place struct {
	places *Places
	conn   io.Closer

	// These are guarded by the mutex of places.
	listed *list.Element // while it waits
	since  time.Time
	freed  bool
}

// Take returns a place for conn, or nil if stop is closed first.
func (p *Places) Take(conn io.Closer, stop <-chan struct{}) *Place {
	for {
		var retry <-chan time.Time
		if len(p.taken) == cap(p.taken) && p.grace > 0 {
			retry = time.After(p.closeOldest())
		}
		select {
		case p.taken <- struct{}{}:
			place := &Place{places: p, conn: conn}
			place.Wait()
			return place
		case <-retry:
		case <-stop:
			return nil
		}
	}
}

// borrow returns a place that is at work, or nil if so many are, or if none is free.
func (p *Places) borrow(most int) *Place {
	p.mu.Lock()
	atWork := p.Taken() - p.waiting.Len()
	p.mu.Unlock()
	if atWork >= most {
		return nil
	}
	select {
	case p.taken <- struct{}{}:
		return &Place{places: p}
	default:
		return nil
	}
}

// closeOldest returns how long to wait for a place before calling it again.
func (p *Places) closeOldest() time.Duration {
	p.mu.Lock()
	first := p.waiting.Front()
	if first == nil {
		p.mu.Unlock()
		return p.grace
	}
	oldest := first.Value.(*Place)
	if left := p.grace - time.Since(oldest.since); left > 0 {
		p.mu.Unlock()
		return left
	}
	oldest.unlist()
	p.mu.Unlock()
	_ = oldest.conn.Close() // its owner then frees the place
	return p.grace
}

// Taken returns how many places are.
func (p *Places) Taken() int { return len(p.taken) }

// Wait says that the connection has nothing to do until its peer speaks.
func (p *Place) Wait() {
	p.places.mu.Lock()
	defer p.places.mu.Unlock()
	if p.unlist(); !p.freed {
		p.listed, p.since = p.places.waiting.PushBack(p), time.Now()
	}
}

// Renew starts a wait anew, as the peer has made progress. A connection that is at work stays so.
func (p *Place) Renew() {
	p.places.mu.Lock()
	defer p.places.mu.Unlock()
	if p.listed != nil {
		p.places.waiting.MoveToBack(p.listed)
		p.since = time.Now()
	}
}

// Work says that the connection is in use, and must stay open.
func (p *Place) Work() {
	p.places.mu.Lock()
	defer p.places.mu.Unlock()
	p.unlist()
}

// Free gives the place up. It may be called again.
func (p *Place) Free() {
	p.places.mu.Lock()
	defer p.places.mu.Unlock()
	if p.unlist(); !p.freed {
		p.freed = true
		<-p.places.taken
	}
}

func (p *Place) unlist() {
	if p.listed != nil {
		p.places.waiting.Remove(p.listed)
		p.listed = nil
	}
}
