// Package child has what it takes to start servers on this machine.
package child

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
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
		l, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
		if err != nil {
			return err
		}
		if err := l.Close(); err != nil {
			return err
		}
	}
	return nil
}
