package transport

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNeitherEndOfAConnectionUsesBBR(t *testing.T) {
	onHostWithBBR := func(network, addr string, c syscall.RawConn) error {
		var refused error
		err := c.Control(func(fd uintptr) {
			refused = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
		if refused != nil {
			t.Skipf("this kernel offers no BBR: %v", refused)
		}
		return errors.Join(err, tune(network, addr, c))
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := net.ListenConfig{Control: onHostWithBBR}
	config.SetMultipathTCP(false)
	l, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	dialed, err := (&net.Dialer{Control: onHostWithBBR}).DialContext(t.Context(), "tcp", l.Addr().String())
	must(err)
	defer dialed.Close()
	accepted, err := l.Accept()
	must(err)
	defer accepted.Close()
	for end, c := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		raw, err := c.(*net.TCPConn).SyscallConn()
		must(err)
		must(raw.Control(func(fd uintptr) {
			if name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "cubic" && name != "reno" {
				t.Errorf("the %s end uses %q (%v)", end, name, err)
			}
		}))
	}
}
