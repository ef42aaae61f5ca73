package server

import (
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/net/dock"
)

// clientConnections leaves a quarter of the process's file descriptors for the log, the slices and the other nodes.
func clientConnections() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Go has raised it as far as it goes
	return int(min(limit.Cur, 1<<24)) / 4 * 3
}

// dockCrowd is how many devices make a few posts in each round.
const dockCrowd = 256

// newDock returns the listener that holds the clients' connections.
func (s *server) newDock(web *http.Server, l net.Listener) *dock.Dock {
	return dock.New(web, l, dock.Config{Most: clientConnections(), Suits: api.IsWrite, UntilRound: s.untilRound, Crowd: dockCrowd})
}

func (s *server) untilRound() time.Duration {
	if n := s.node.Load(); n != nil {
		return write.UntilReading(n.Control)
	}
	return write.ReadEvery
}
