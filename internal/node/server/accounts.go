package server

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/rules"
)

var errOpenToAll = cluster.Errorf(cluster.BadRequest, "this node has no tokens of its own, so it lets everyone do everything"+secureHelp)

// serveAccounts has the guard and the trail use a node's registry until ctx ends, and adds the operator's endpoints for them.
func (s *server) serveAccounts(ctx context.Context, registry accounts.Registry, rules *rules.Service, mux *http.ServeMux) {
	guard, keys := s.credentials.guard, accounts.NewKeyring(sched.Real, registry, s.provider)
	guard.UseKeyring(keys)
	go keys.Run(ctx)
	go s.trail.Use(registry)(ctx)

	mux.Handle("GET "+admin.AuditPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return accounts.ReadTrail(ctx, registry) }))
	mux.Handle("GET "+admin.TokensPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return keys.List(ctx) }))
	mux.Handle("POST "+admin.TokensPath, change(s, "token create", func(ctx context.Context, t admin.NewToken) (made admin.Token, err error) {
		switch {
		case !guard.HasTokens():
			return made, errOpenToAll
		case t.ExpiresIn != 0:
			t.Expires = time.Now().Add(t.ExpiresIn).UTC()
		}
		if !t.Expires.IsZero() && t.Expires.Before(time.Now()) && t.ExpiresIn <= 0 {
			return made, cluster.Errorf(cluster.BadRequest, "the token would have expired already")
		}
		made.Token, err = keys.Create(ctx, &t.Grant)
		return made, err
	}))
	mux.Handle("POST "+admin.GroupsPath, change(s, "token group", func(ctx context.Context, g access.Grant) (any, error) {
		if !guard.HasTokens() {
			return nil, errOpenToAll
		}
		return g, keys.SetGroup(ctx, &g)
	}))
	mux.Handle("POST "+admin.ResumeTokensPath, change(s, "token resume", func(ctx context.Context, r struct{}) (any, error) { return r, keys.Resume(ctx) }))
	mux.Handle("POST "+admin.RevokePath, change(s, "token revoke", func(ctx context.Context, r admin.Revocation) (any, error) {
		if r.Group {
			return r, keys.RemoveGroup(ctx, r.Name)
		}
		revocation, err := keys.RevocationOf(ctx, r.Name)
		if revocation != "" {
			err = rules.PassTo(ctx, r.Name, revocation)
		}
		if refusal := keys.Revoke(ctx, r.Name); refusal != nil || err == nil {
			return r, refusal
		}
		return r, fmt.Errorf("the token is revoked, but rules that a backup brought under its name may go on, so check rule list: %w", err)
	}))
}
