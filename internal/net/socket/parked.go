package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/base/buffers"
)

// parked is a socket that Go's poller does not know, so that its requests wake no thread. It never waits.
type parked struct {
	net.Conn // which is closed, and still knows its addresses

	fd      int
	rounds  *rounds
	drained bool   // it has been read to its end since its last event
	stirred bool   // it has had an event that has not been followed up
	unsent  []byte // of an answer
}

func (p *parked) Read(into []byte) (int, error) {
	for !p.drained {
		n, err := read(uintptr(p.fd), into)
		switch {
		case err == nil && n == 0:
			return 0, io.EOF
		case err == nil:
			p.drained = n < len(into) && !p.stirred
			return n, nil
		case errors.Is(err, syscall.EAGAIN):
			p.drained = true
		case !errors.Is(err, syscall.EINTR):
			return 0, err
		}
	}
	return 0, os.ErrDeadlineExceeded // after which TLS can go on
}

func (p *parked) Write(data []byte) (int, error) {
	sent := 0
	if len(p.unsent) == 0 {
		sent, _ = write(uintptr(p.fd), data, nil) // an error comes again with the rest
	}
	p.unsent = append(p.unsent, data[max(sent, 0):]...)
	return len(data), nil
}

func (p *parked) Close() error {
	fd := p.fd
	if p.fd = -1; fd < 0 {
		return net.ErrClosed
	}
	return syscall.Close(fd)
}

// park leaves an idle connection to be read in rounds, if it can.
func (d *direct) park() bool {
	r := d.front.roundsFor()
	if r == nil {
		return false
	}
	fd, err := -1, error(nil)
	if !d.control(func(own int) { fd, err = unix.FcntlInt(uintptr(own), unix.F_DUPFD_CLOEXEC, 0) }) || err != nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.front.stopping.Load() || !r.add(fd, d) {
		_ = syscall.Close(fd)
		return false
	}
	_ = d.base.Conn.Close()
	d.parked = &parked{Conn: d.base.Conn, fd: fd, rounds: r, drained: true}
	d.base.Conn, d.idle = d.parked, false
	d.readParked() // TLS may have a request already
	return true
}

// The methods below need d.mu, and a connection that is parked.

// unpark gives the connection a goroutine again.
func (d *direct) unpark(next func()) {
	p := d.parked
	p.rounds.remove(p.fd)
	file := os.NewFile(uintptr(p.fd), "")
	conn, err := net.FileConn(file)
	_ = file.Close()
	if p.fd, d.parked = -1, nil; err != nil {
		d.close()
		return
	}
	d.base.Conn = Wrap(conn)
	go next()
}

func (d *direct) closeParked() {
	d.parked.rounds.remove(d.parked.fd)
	d.parked = nil
	d.close()
}

// readParked reads what has come, and offers the request if that is whole.
func (d *direct) readParked() {
	p := d.parked
	var err error
	for d.base.intake.lend(); err == nil && len(d.data) < expressHead+expressBody; {
		err = d.read()
	}
	d.base.intake.shed()
	p.stirred = !errors.Is(err, os.ErrDeadlineExceeded)
	stage := d.offer(func(x Exchange) bool {
		d.mu.Unlock() // nothing but the answer touches a connection that is being served
		defer d.mu.Lock()
		return d.serve(x)
	})
	switch {
	case stage == taken:
	case stage == unusual || len(d.data) > 0 && (p.stirred || !d.charge(cap(d.data))):
		d.unpark(d.handOver)
	case p.stirred:
		d.closeParked()
	case len(d.data) == 0:
		buffers.Put(d.data)
		d.data = nil
	default:
		d.base.place.Renew()
	}
}

func (d *direct) answerParked(unhurried bool) {
	p := d.parked
	_, err := d.conn.Write(d.out)
	switch {
	case len(p.unsent) > 0:
		d.unpark(func() {
			if d.send(d.base, p.unsent) {
				d.rest()
				d.attend()
			}
		})
	case err != nil || d.last:
		d.closeParked()
	default:
		if d.rest(); p.stirred || len(d.data) > 0 || !unhurried {
			d.unpark(d.attend)
		}
	}
}

// stir is for an event of a connection that was parked when the round began.
func (d *direct) stir(closed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.parked
	if p == nil {
		return
	}
	if p.drained, p.stirred = false, closed || d.serving != nil; d.serving == nil {
		d.readParked()
	}
}

// checkTime ends the wait of a parked connection whose request is slow to come.
func (d *direct) checkTime(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch idle := d.front.idleTimeout; {
	case d.parked == nil || d.serving != nil:
	case len(d.data) > 0 && now-d.since > expressTime:
		d.unpark(d.attend)
	case idle > 0 && now-d.since > idle && !hasUnread(d.parked.fd):
		d.closeParked()
	}
}
