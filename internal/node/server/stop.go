package server

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"
)

// A client that sends a request just as its idle connection is closed cannot tell whether that was carried out. So a
// stopping node first ends each connection with an answer, for as long as connections are still in use.
const (
	lingerLimit = time.Second
	lingerQuiet = 100 * time.Millisecond
)

// drainLimit is for reading the requests of the connections that were made before the port closed.
const drainLimit = 2 * time.Second

var errStopping = errors.New("this node is stopping")

// farewell sends the clients of a stopping node elsewhere.
type farewell struct {
	begun    atomic.Bool
	requests atomic.Int64 // since then
}

// greet reports whether it has answered the request.
func (f *farewell) greet(w http.ResponseWriter, r *http.Request) bool {
	if !f.begun.Load() {
		return false
	}
	w.Header().Set("Connection", "close")
	if r.URL.Path == "/health" || r.URL.Path == "/ready" {
		fail(w, errStopping)
		return true
	}
	f.requests.Add(1)
	return false
}

// linger returns once requests have stopped coming.
func (f *farewell) linger(began time.Time) {
	for seen := int64(0); f.requests.Load() > seen && time.Since(began) < lingerLimit; time.Sleep(lingerQuiet) {
		seen = f.requests.Load()
	}
}

// stopGently moves the node's leads and clients away, and finishes its requests.
func (s *server) stopGently(ctx context.Context) {
	began := time.Now()
	s.farewell.begun.Store(true)
	if n := s.node.Load(); n != nil {
		n.PrepareStop(ctx)
	}
	time.Sleep(lingerQuiet - time.Since(began))
	s.farewell.linger(began)
	s.shutDown()
}
