package server

import (
	"time"

	"github.com/shardline/shardline/internal/net/socket"
)

const (
	// connectionBytes is the memory of one that is idle, with TLS.
	connectionBytes = 24 << 10
	// idleGrace is how long a client has for its next request while others wait to be accepted.
	idleGrace = time.Second
)

// clientLimits gives clients' connections at most a quarter of the memory, and half of that while they are idle. Parsed
// headers take about eight times their bytes, and so a sixteenth. A quarter of the descriptors stays for the log,
// the slices and the other nodes.
func clientLimits(memory int64, descriptors int) socket.Limits {
	byDescriptors, byMemory := descriptors/4*3, int(memory/4/connectionBytes)
	return socket.Limits{
		Open: min(byDescriptors, byMemory), Kept: min(byDescriptors/4*3, byMemory/2),
		Grace: idleGrace, HeaderBytes: memory / 16 / 8,
	}
}
