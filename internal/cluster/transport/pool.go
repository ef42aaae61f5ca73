package transport

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"
)

// maxIdle is how many idle connections are kept to one node.
const maxIdle = 128

// pool holds the connections that no call is using.
type pool struct {
	mu       sync.Mutex
	conns    map[endpoint][]*conn // the longest idle first
	sweeping bool
}

func (p *pool) take(to endpoint) *conn {
	for {
		p.mu.Lock()
		list := p.conns[to]
		if len(list) == 0 {
			p.mu.Unlock()
			return nil
		}
		c := list[len(list)-1]
		p.conns[to] = slices.Delete(list, len(list)-1, len(list))
		p.mu.Unlock()
		if c.quiet() {
			return c
		}
		c.close()
	}
}

// quiet reports whether the peer has neither hung up nor spoken out of turn. Once a request is sent, it is
// too late to find out: the peer may have run it, so it must not be sent again.
func (c *conn) quiet() (quiet bool) {
	socket, ok := c.socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		_, err := syscall.Read(int(fd), make([]byte, 1))
		quiet = errors.Is(err, syscall.EAGAIN)
	}) == nil && quiet
}

func (p *pool) put(to endpoint, c *conn) {
	c.idleSince = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.conns[to]) >= maxIdle {
		c.close()
		return
	}
	if p.conns == nil {
		p.conns = map[endpoint][]*conn{}
	}
	p.conns[to] = append(p.conns[to], c)
	if !p.sweeping {
		p.sweeping = true
		go p.sweep()
	}
}

func (p *pool) sweep() {
	for more := true; more; {
		time.Sleep(idleTimeout / 4)
		p.closeOlder(idleTimeout)
		p.mu.Lock()
		more = len(p.conns) > 0
		p.sweeping = more
		p.mu.Unlock()
	}
}

func (p *pool) closeOlder(age time.Duration) {
	var old []*conn
	p.mu.Lock()
	for to, list := range p.conns {
		n := 0
		for n < len(list) && time.Since(list[n].idleSince) >= age {
			n++
		}
		old = append(old, list[:n]...)
		if p.conns[to] = slices.Delete(list, 0, n); n == len(list) {
			delete(p.conns, to)
		}
	}
	p.mu.Unlock()
	for _, c := range old {
		c.close()
	}
}
