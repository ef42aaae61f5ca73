package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	sealTimeout = 10 * time.Minute
	// leaderlessPatience is how long a seal waits for a group that has no leader. It outlasts any election.
	leaderlessPatience = 10 * time.Second
)

func (s *server) seal(w *response, r *http.Request) error {
	if err := s.readNoFields(w, r); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), sealTimeout)
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if s.Leaderless != nil {
		go func() { stop(s.awaitLeaderless(ctx)) }()
	}
	if err := s.Seal(ctx); err != nil {
		if cause, ok := errors.AsType[*cluster.Error](context.Cause(ctx)); ok {
			return cause
		}
		return err
	}
	s.Log.Info("administrative change", "what", "seal", "from", r.RemoteAddr)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// awaitLeaderless returns an error once some group has lacked a leader for too long, or nil when ctx ends.
func (s *server) awaitLeaderless(ctx context.Context) (err error) {
	defer s.contain(&err)
	for led := s.Runtime.Now(); sched.Sleep(ctx, s.Runtime, leaderlessPatience/5) == nil; {
		if why := s.Leaderless(ctx); why == nil {
			led = s.Runtime.Now()
		} else if s.Runtime.Now()-led >= leaderlessPatience {
			return cluster.Errorf(cluster.Unavailable, "not all points could be sealed: %v. A majority of its replicas must be up", why)
		}
	}
	return nil
}
