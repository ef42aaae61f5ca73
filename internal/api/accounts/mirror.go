// Package accounts is what a node keeps in the registry for the people who share a cluster: named tokens, the scopes of an
// identity provider's groups, saved boards and the audit trail.
package accounts

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

// Registry is the cluster's. *leaders.Client is one.
type Registry interface {
	Put(ctx context.Context, put *registry.Put) (*registry.Outcome, error)
	Scan(ctx context.Context, space registry.Space, after uint64) (*registry.Page, error)
	Terms(ctx context.Context) (registry.Terms, error)
	SuspendedTo() uint64
	AnnounceRevocation(ctx context.Context) error
	ResumeGrants(ctx context.Context) error
}

// Refusals that have an HTTP status of their own wrap these.
var (
	ErrUnknown   = errors.New("the token is not valid")
	ErrForbidden = errors.New("not allowed")
	ErrMissing   = errors.New("not found")
	ErrConflict  = errors.New("conflict")
)

// StatusOf returns that of such a refusal, or zero.
func StatusOf(err error) int {
	switch {
	case errors.Is(err, ErrUnknown):
		return http.StatusUnauthorized
	case errors.Is(err, ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, ErrMissing):
		return http.StatusNotFound
	case errors.Is(err, ErrConflict):
		return http.StatusConflict
	}
	return 0
}

// shared is a step that one caller at a time takes, for all who came before it began.
type shared struct {
	turn  sched.Semaphore
	began time.Duration // of the latest that succeeded
}

func newShared() shared { return shared{turn: sched.NewSemaphore(1)} }

func (s *shared) do(ctx context.Context, rt sched.Runtime, step func() error) error {
	called := rt.Now()
	if err := s.turn.Acquire(ctx, rt); err != nil {
		return err
	}
	defer s.turn.Release()
	if s.began > called {
		return nil
	}
	began := rt.Now()
	err := step()
	if err == nil {
		s.began = began
	}
	return err
}

// follower has a copy of a table.
type follower interface {
	// position returns the copy's latest version and its digest.
	position() (latest, digest uint64)
	// take adds items, to an empty table if anew.
	take(items []registry.Item, anew bool)
}

// follow brings a copy up to date. It starts again if the copy has missed a removal, or is of a history that the group has lost.
func follow(ctx context.Context, from Registry, space registry.Space, f follower) error {
	latest, _ := f.position()
	items, want, err := scanAll(ctx, from, space, latest)
	if err != nil {
		return err
	}
	f.take(items, false)
	if _, got := f.position(); got == want {
		return nil
	}
	if items, _, err = scanAll(ctx, from, space, 0); err == nil {
		f.take(items, true)
	}
	return err
}

func scanAll(ctx context.Context, from Registry, space registry.Space, after uint64) (items []registry.Item, digest uint64, _ error) {
	for {
		page, err := from.Scan(ctx, space, after)
		if err != nil {
			return nil, 0, err
		}
		if items = append(items, page.Items...); !page.More {
			return items, page.Digest, nil
		}
		after = items[len(items)-1].Version
	}
}

// put makes changes, or fails if the table has no room for what they are.
func put(ctx context.Context, to Registry, what string, p *registry.Put) (*registry.Outcome, error) {
	out, err := to.Put(ctx, p)
	if err == nil && out.Full {
		err = cluster.Errorf(cluster.BadRequest, "the cluster's %s have reached their limit of %d MiB: remove some", what, p.Limit>>20)
	}
	return out, err
}
