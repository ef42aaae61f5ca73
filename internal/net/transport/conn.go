package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/net/socket"
)

// conn is a socket, with or without TLS. One goroutine may read while another writes.
type conn struct {
	socket net.Conn
	r      *bufio.Reader
	secure *tls.Conn // nil with no secret
	spool  spool
	sent   *atomic.Int64
	life   context.Context // ends with close
	end    context.CancelFunc
}

// spool lies under TLS and collects its records. A write that TLS has begun cannot be interrupted, so it must
// not be the one to wait for the socket. This also makes one system call of many records.
type spool struct {
	net.Conn
	mu      sync.Mutex // a read may write an alert
	records []byte     // nil unless it is collecting
}

func (s *spool) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.records == nil {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	s.records = append(s.records, p...)
	return len(p), nil
}

func (s *spool) swap(buffer []byte) (records []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	records, s.records = s.records, buffer
	return records
}

func (t *Transport) newConn(plain net.Conn, secure func(secrets, net.Conn, *conn) *tls.Conn) *conn {
	plain = socket.Wrap(plain)
	c := &conn{socket: plain, spool: spool{Conn: plain}, sent: &t.sent}
	c.life, c.end = context.WithCancel(context.Background())
	if all := t.secrets.Load(); all == nil {
		c.r = bufio.NewReader(plain)
	} else {
		c.secure = secure(*all, &c.spool, c)
		c.r = bufio.NewReader(c.secure)
	}
	return c
}

// close skips TLS's farewell, which could block. Frames show by their size whether they are whole.
func (c *conn) close() {
	_ = c.socket.Close()
	c.end()
}

// burst is the bytes of one write to the socket.
type burst struct {
	head    []byte // from package buffers, and given back once it is written
	tail    []byte // borrowed
	written int    // of head
}

// encrypt turns frames into what the socket carries. It does not block.
func (c *conn) encrypt(b burst) (burst, error) {
	if c.secure == nil {
		return b, nil
	}
	size := len(b.head) + len(b.tail)
	c.spool.swap(buffers.Get(size + size/512 + 64)[:0]) // a record of 16 KiB grows by 22 bytes
	_, err := c.secure.Write(b.head)
	if err == nil && len(b.tail) > 0 {
		_, err = c.secure.Write(b.tail)
	}
	buffers.Put(b.head)
	return burst{head: c.spool.swap(nil)}, err
}

// offer writes as much of an encrypted burst's head as the socket takes at once, and reports whether that was
// the whole burst. It leaves errors for finish to find.
func (c *conn) offer(b *burst) (done bool) {
	if s, ok := c.socket.(*socket.Conn); ok {
		b.written, _ = s.Offer(b.head)
	}
	done = b.written == len(b.head) && len(b.tail) == 0
	if done {
		buffers.Put(b.head)
	}
	return done
}

// finish writes the rest of an encrypted burst.
func (c *conn) finish(b burst) (err error) {
	if s, ok := c.socket.(*socket.Conn); ok {
		_, err = s.WriteBoth(b.head[b.written:], b.tail)
	} else {
		_, err = (&net.Buffers{b.head[b.written:], b.tail}).WriteTo(c.socket)
	}
	buffers.Put(b.head)
	return err
}

func (c *conn) write(b burst) error {
	b, err := c.encrypt(b)
	if err != nil {
		return err
	}
	return c.finish(b)
}
