// Package child has what it takes to start servers on this machine.
package child

import (
	"fmt"
	"math/rand/v2"
	"syscall"
)

// FreePorts returns the first of n free ports on loopback. They lie below those that Linux and macOS
// give to outgoing connections, which could take one while its node is down.
func FreePorts(n int) (int, error) {
	const first, end = 10000, 32768
	for try := 0; try < 100 && n < end-first; try++ {
		base := first + rand.IntN(end-first-n)
		if CheckFree(base, n) == nil {
			return base, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in a row", n)
}

// CheckFree returns an error if any of n ports on loopback is in use.
func CheckFree(first, n int) error {
	for port := first; port < first+n; port++ {
		if err := probe(port); err != nil {
			return fmt.Errorf("127.0.0.1:%d: %w", port, err)
		}
	}
	return nil
}

// probe binds a port for a moment. It keeps forks out, as a child would hold the socket until its exec.
func probe(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer func() { _ = syscall.Close(fd) }()
	if err := syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil { // as a listener does
		return err
	}
	return syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}
