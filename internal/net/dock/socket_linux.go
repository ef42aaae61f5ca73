package dock

import (
	"errors"
	"net"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptor is a socket of which Go's runtime knows nothing. Its calls never wait, so they are raw
// ones: any other would wake the runtime's monitor thread.
type descriptor int32

// socketOf returns a second descriptor of a connection.
func socketOf(c net.Conn) (s descriptor, err error) {
	tcp, ok := c.(syscall.Conn)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	var fd int
	failure := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor(fd), errors.Join(failure, err)
}

// intoConn uses up the socket, also if it fails.
func (s descriptor) intoConn() (net.Conn, error) {
	file := os.NewFile(uintptr(s), "socket")
	defer file.Close()
	return net.FileConn(file)
}

func (s descriptor) close() { _ = unix.Close(int(s)) }

func (s descriptor) transfer(call uintptr, p *byte, size, flags int) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(s), uintptr(unsafe.Pointer(p)), uintptr(size), uintptr(flags|unix.MSG_DONTWAIT), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// peek returns the start of what waits to be read, and false if nothing more can come.
func (s descriptor) peek(buffer []byte) (seen []byte, open bool) {
	n, errno := s.transfer(unix.SYS_RECVFROM, &buffer[0], len(buffer), unix.MSG_PEEK)
	return buffer[:n], n > 0 || errno == unix.EAGAIN
}

// waiting returns how many bytes can be read.
func (s descriptor) waiting() int {
	var n int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(s), unix.SIOCINQ, uintptr(unsafe.Pointer(&n))) // n stays zero on failure
	return int(n)
}

func (s descriptor) read(p []byte) int {
	n, _ := s.transfer(unix.SYS_RECVFROM, &p[0], len(p), 0)
	return n
}

// skip reports whether there were so many bytes to throw away.
func (s descriptor) skip(bytes int) bool {
	n, _ := s.transfer(unix.SYS_RECVFROM, nil, bytes, unix.MSG_TRUNC)
	return n == bytes
}

// send returns how much the socket had room for.
func (s descriptor) send(p []byte) (int, error) {
	n, errno := s.transfer(unix.SYS_SENDTO, &p[0], len(p), unix.MSG_NOSIGNAL)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, errno
	}
	return n, nil
}

// poller is an epoll instance on which no thread ever waits.
type poller struct {
	fd     int
	events []unix.EpollEvent
}

func newPoller() (poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return poller{fd: fd}, err
}

func (p *poller) add(s descriptor) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, int(s), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP, Fd: int32(s)})
}

func (p *poller) remove(s descriptor) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, int(s), nil) } // it was added

func (p *poller) close() { _ = unix.Close(p.fd) }

// ready appends the sockets that have something to read, of which there may be so many.
func (p *poller) ready(dst []event, most int) []event {
	p.events = slices.Grow(p.events[:0], most+1)[:most+1]
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return dst
	}
	for _, e := range p.events[:n] {
		dst = append(dst, event{descriptor(e.Fd), e.Events != unix.EPOLLIN})
	}
	return dst
}
