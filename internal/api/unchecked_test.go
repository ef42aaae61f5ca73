package api

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/registry"
)

// tables is a registry that can be out of reach.
type tables struct {
	down atomic.Bool

	mu                 sync.Mutex
	spaces             [registry.Spaces]registry.Table
	index, revocations uint64
}

func (r *tables) call(f func()) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.down.Load() {
		return errNoLeader
	}
	f()
	return nil
}

func (r *tables) Put(_ context.Context, p *registry.Put) (out *registry.Outcome, err error) {
	err = r.call(func() { r.index++; out = new(r.spaces[p.Space].Apply(p, r.index)) })
	return out, err
}

func (r *tables) Scan(_ context.Context, space registry.Space, after uint64) (page *registry.Page, err error) {
	err = r.call(func() { page = r.spaces[space].Page(after) })
	return page, err
}

func (r *tables) Revocations(context.Context) (n uint64, err error) {
	err = r.call(func() { n = r.revocations })
	return n, err
}

func (r *tables) AnnounceRevocation(context.Context) error {
	return r.call(func() { r.revocations++ })
}

// laterClock is a runtime whose calendar a test can move on.
type laterClock struct {
	sched.Runtime
	ahead atomic.Int64
}

func (c *laterClock) Wall() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) }

const ownToken = "a-token-of-the-node"

// tokenSite is a node that can always store, and an operator on another.
type tokenSite struct {
	*harness
	registry       tables
	clock          laterClock
	guard          *Guard
	operator, keys *accounts.Keyring
}

func startTokenSite(t *testing.T, cfg Config) *tokenSite {
	s := &tokenSite{guard: NewGuard(Tokens{Write: []string{ownToken}}, nil), clock: laterClock{Runtime: sched.Real}}
	s.operator, s.keys = accounts.NewKeyring(sched.Real, &s.registry, nil), accounts.NewKeyring(&s.clock, &s.registry, nil)
	cfg.Guard = s.guard
	s.harness = startAsNode(t, cfg, nil)
	return s
}

func (s *tokenSite) create(g access.Grant) string {
	token, err := s.operator.Create(s.t.Context(), &g)
	if err != nil {
		s.t.Fatal(err)
	}
	return token
}

func (s *tokenSite) leave(path, token, body string) {
	s.t.Helper()
	s.want(s.sendAndClose("POST "+path, "Authorization: Bearer "+token+"\r\n", body), 503)
}

func (s *tokenSite) awaitOutcomes(stored, dropped int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint(stored, " are stored and ", dropped, " dropped"), func() bool {
		metrics := s.do("GET /metrics?p="+ownToken, "").body
		return strings.Contains(metrics, fmt.Sprintf("outbox_writes_total{outcome=\"stored\"} %d\n", stored)) &&
			strings.Contains(metrics, fmt.Sprintf("outbox_writes_total{outcome=\"dropped\"} %d\n", dropped))
	})
}

func TestAWriteWhoseSenderLeftWaitsUntilItsTokenCanBeChecked(t *testing.T) {
	all, some := access.Grant{Write: []string{"v"}}, access.Grant{Write: []string{`{id="1"}`, `w{id="2"}`}}
	const mixed = "m,id=1 v=1,w=1 1\nm,id=2 v=1,w=1 1\nm,id=3 v=1,w=1 1\n"
	for name, c := range map[string]struct {
		grant           access.Grant
		path, body      string
		forged, revoked bool
		unjoined        bool
		points          int
	}{
		"small":            {grant: all, path: "/write", body: linesOf(3), points: 3},
		"large":            {grant: all, path: "/write", body: linesOf(10_000), points: 10_000},
		"read as it comes": {grant: all, path: "/write", body: linesOf(200_000), points: 200_000},
		"bulk":             {grant: all, path: "/api/v1/bulk", body: streamOf(10, 1), points: 10},
		"bulk in parts":    {grant: all, path: "/api/v1/bulk", body: streamOf(50_000, 1), points: 50_000},
		"node not joined":  {grant: all, path: "/write", body: linesOf(3), unjoined: true, points: 3},
		"partly in scope":  {grant: some, path: "/write", body: mixed, points: 3},
		"all or none":      {grant: some, path: "/api/v3/write_lp?accept_partial=false&precision=ns", body: mixed},
		"out of scope":     {grant: some, path: "/api/v1/bulk", body: streamOf(10, 1)},
		"only reads":       {grant: access.Grant{Read: []string{"v"}}, path: "/write", body: linesOf(3)},
		"forged":           {grant: all, path: "/write", body: linesOf(3), forged: true},
		"revoked":          {grant: all, path: "/write", body: linesOf(3), revoked: true},
		"expires later":    {grant: access.Grant{Admin: true, Expires: time.Now().Add(24 * time.Hour)}, path: "/write", body: linesOf(3), points: 3},
		"had expired":      {grant: access.Grant{Admin: true, Expires: time.Now().Add(-time.Hour)}, path: "/write", body: linesOf(3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startTokenSite(t, Config{})
			c.grant.Name = "meter"
			token := s.create(c.grant)
			if !c.unjoined {
				s.guard.UseKeyring(s.keys)
			}
			if c.forged {
				token += "x"
			}
			if c.revoked { // the node's copy still has it
				if _, err := s.keys.Admit(t.Context(), token); err != nil || s.operator.Revoke(t.Context(), "meter") != nil {
					t.Fatal("it was not revoked", err)
				}
			}
			s.registry.down.Store(true)
			s.leave(c.path, token, c.body)
			if s.count() > 0 {
				t.Fatal("points were stored before their token was checked")
			}
			s.clock.ahead.Store(int64(48 * time.Hour))
			s.guard.UseKeyring(s.keys)
			s.registry.down.Store(false)
			s.awaitOutcomes(min(c.points, 1), 1-min(c.points, 1))
			if s.count() != c.points {
				t.Errorf("%d points are stored, want %d", s.count(), c.points)
			}
		})
	}
}

func TestForgedTokensDisplaceNoKeptWrite(t *testing.T) {
	const forged = 30
	s := startTokenSite(t, Config{Line: write.NewLine(sched.Real, 2, memory.Share{Most: 8 << 10}, slog.New(slog.DiscardHandler))})
	token := s.create(access.Grant{Name: "meter", Admin: true})
	s.guard.UseKeyring(s.keys)
	s.want(s.do("POST /write?p="+token, "m v=1 1"), 204)
	s.registry.down.Store(true)
	s.clock.ahead.Store(int64(time.Hour)) // which ends the lease
	s.leave("/write", token, "m v=1 2")
	s.want(s.do("POST /write?p="+token, "m v=1 3"), 503) // its sender has heard that
	for range forged {
		s.leave("/write", "slt_forged", "m v=1 4")
	}
	s.registry.down.Store(false)
	if s.awaitOutcomes(1, forged); s.count() != 2 {
		t.Errorf("%d points are stored, want 2", s.count())
	}
}
