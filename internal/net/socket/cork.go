package socket

import "context"

// Cork has the client of a request that came through Limit get only full packets, until uncork is called. net/http sends
// each chunk's first 4 KiB by themselves, and TLS each record. Every packet costs both ends a wake-up.
func Cork(request context.Context) (uncork func()) {
	tcp := connOf(request)
	set := func(on int) {
		if tcp != nil {
			_ = tcp.raw.Control(func(fd uintptr) { setCork(fd, on) }) // fails only on a closed connection
		}
	}
	set(1)
	return func() { set(0) }
}
