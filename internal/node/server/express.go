package server

import (
	"net/http"

	"github.com/shardline/shardline/internal/net/socket"
)

// express is a socket.Express that follows the process's handler. It leaves to ServeHTTP the requests of a process that is
// starting or stopping.
func (s *server) express(head *http.Request) socket.Service {
	handler := s.api.Load()
	serve := handler.Express(head)
	if serve == nil {
		return nil
	}
	return func(x socket.Exchange) bool {
		if now := s.api.Load(); now != handler {
			handler, serve = now, now.Express(head)
		}
		return !s.farewell.begun.Load() && s.starting.Err() != nil && serve(x)
	}
}
