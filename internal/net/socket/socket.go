// Package socket reads and writes TCP connections without telling Go's scheduler.
//
// Sockets never block, yet package net announces each call as one that might. If the process was idle, that wakes the
// runtime's monitor thread, which then looks every 20 µs for a call that is stuck. On a node that answers short
// requests, this was a tenth of the CPU. Waiting for a socket, deadlines and closing are still left to package net.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// stepBytes bounds one call, as the collector cannot stop a thread that is in one.
const stepBytes = 512 << 10

// Conn is a TCP connection.
type Conn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is the call in progress in one direction. It lives in the Conn, so that a call allocates nothing.
type transfer struct {
	mu         sync.Mutex
	step       func(fd uintptr) (done bool)
	head, tail []byte // what is left to do
	moved      int
	patient    bool
	err        error
}

// Wrap returns c as a *Conn if it is a TCP connection, and else unchanged.
func Wrap(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	s := &Conn{TCPConn: tcp, raw: raw}
	s.in.step, s.out.step = s.in.receive, s.out.send
	return s
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	t := &c.in
	t.mu.Lock()
	defer t.mu.Unlock()
	t.head = p[:min(len(p), stepBytes)]
	n, err := c.end(t, "read", c.raw.Read(t.step))
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) { return c.write(p, nil, true) }

// WriteBoth is Write for head and then tail, in one system call if they fit.
func (c *Conn) WriteBoth(head, tail []byte) (int, error) { return c.write(head, tail, true) }

// Offer writes as much of p as the socket takes without waiting.
func (c *Conn) Offer(p []byte) (int, error) { return c.write(p, nil, false) }

func (c *Conn) write(head, tail []byte, patient bool) (int, error) {
	t := &c.out
	t.mu.Lock()
	defer t.mu.Unlock()
	t.head, t.tail, t.patient = head, tail, patient
	return c.end(t, "write", c.raw.Write(t.step))
}

// end returns a transfer's outcome, with the error that package net would have given.
func (c *Conn) end(t *transfer, op string, waiting error) (int, error) {
	moved, err := t.moved, os.NewSyscallError(op, t.err)
	t.head, t.tail, t.moved, t.err = nil, nil, 0, nil
	if waiting != nil {
		err = errors.Unwrap(waiting)
	}
	if err != nil {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
	return moved, err
}

func (t *transfer) receive(fd uintptr) bool {
	for {
		n, err := read(fd, t.head)
		switch {
		case errors.Is(err, syscall.EINTR):
		case errors.Is(err, syscall.EAGAIN):
			return false
		default:
			t.moved, t.err = max(n, 0), err
			return true
		}
	}
}

func (t *transfer) send(fd uintptr) bool {
	for len(t.head)+len(t.tail) > 0 {
		if len(t.head) == 0 {
			t.head, t.tail = t.tail, nil
		}
		head := t.head[:min(len(t.head), stepBytes)]
		n, err := write(fd, head, t.tail[:min(len(t.tail), stepBytes-len(head))])
		switch {
		case err == nil:
			ofHead := min(n, len(t.head))
			t.moved, t.head, t.tail = t.moved+n, t.head[ofHead:], t.tail[n-ofHead:]
		case errors.Is(err, syscall.EINTR):
		case errors.Is(err, syscall.EAGAIN):
			return !t.patient
		default:
			t.err = err
			return true
		}
	}
	return true
}
