// Package child has what it takes to start servers on this machine.
package child

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
)

// Linux and macOS give higher ports to outgoing connections, which could take one while its node is down.
const lowestPort, portCount = 10000, 32768 - 10000

// claims holds a UDP socket at the number of each TCP port that was handed out. It leaves the port free for
// a server, and tells every other call, in any process, that the port is taken even while no server runs.
var claims = struct {
	sync.Mutex
	held []*net.UDPConn
	next int // the search goes on where it ended, which leaves no short gaps
}{next: rand.IntN(portCount)}

// FreePorts returns the first of n free ports on loopback. No other call gets them while this process runs.
func FreePorts(n int) (int, error) {
	claims.Lock()
	defer claims.Unlock()
	var run []*net.UDPConn
	for range portCount + n {
		port := lowestPort + claims.next
		claims.next = (claims.next + 1) % portCount
		claim, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		if err == nil {
			run, err = append(run, claim), probe(port)
		}
		if err == nil && len(run) == n {
			claims.held = append(claims.held, run...)
			return port - n + 1, nil
		}
		if err != nil || claims.next == 0 {
			release(run)
			run = nil
		}
	}
	release(run)
	return 0, fmt.Errorf("found no %d free ports in a row", n)
}

func release(run []*net.UDPConn) {
	for _, claim := range run {
		_ = claim.Close()
	}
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
