package server

import (
	"net"
	"net/http"
	"sync/atomic"

	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"
)

// clientConnections leaves a quarter of the process's file descriptors for the log, the slices and the other nodes.
func clientConnections() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Go has raised it as far as it goes
	return int(min(limit.Cur, 1<<24)) / 4 * 3
}

// limitConnections lets a server have so many connections, while more wait to be accepted. Past three quarters of that it
// closes each after its answer, so idle ones leave room for any number of clients to take turns.
func limitConnections(web *http.Server, l net.Listener, most int) net.Listener {
	var open atomic.Int64
	web.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			open.Add(1)
		case http.StateClosed, http.StateHijacked:
			open.Add(-1)
		case http.StateActive, http.StateIdle:
		}
	}
	inner := web.Handler
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if open.Load() > int64(most/4*3) {
			w.Header().Set("Connection", "close")
		}
		inner.ServeHTTP(w, r)
	})
	return netutil.LimitListener(l, most)
}
