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
		free := 0
		for ; free < n; free++ {
			l, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(base+free))
			if err != nil || l.Close() != nil {
				break
			}
		}
		if free == n {
			return base, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in a row", n)
}
