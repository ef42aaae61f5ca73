package api

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/access"
)

func TestAConnectionsPassEndsWithItsToken(t *testing.T) {
	for name, c := range map[string]struct {
		own bool
		end func(s *tokenSite, renewLease func())
	}{
		"revoked": {end: func(s *tokenSite, renewLease func()) {
			if err := s.operator.Revoke(s.t.Context(), "meter"); err != nil {
				s.t.Fatal(err)
			}
			renewLease()
		}},
		"expired":           {end: func(s *tokenSite, renewLease func()) { s.clock.ahead.Store(int64(48 * time.Hour)); renewLease() }},
		"the lease is over": {end: func(s *tokenSite, _ func()) { s.clock.ahead.Store(int64(time.Hour)) }},
		"replaced":          {own: true, end: func(s *tokenSite, _ func()) { s.guard.SetTokens(Tokens{Write: []string{"another"}}) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, token := startTokenSite(t, Config{}), ownToken
			s.guard.UseKeyring(s.keys)
			if !c.own {
				token = s.create(access.Grant{Name: "meter", Write: []string{"v"}, Expires: time.Now().Add(24 * time.Hour)})
			}
			renewLease := func() { _, _ = s.keys.Await(t.Context(), "slt_unknown") }
			r, held := httptest.NewRequestWithContext(t.Context(), "POST", "/write?p="+token, nil), new(pass)
			passes := func() bool { _, err := s.guard.checkAgain(r, writer, held); return err == nil }
			eventually(t, "the token passes twice", func() bool { renewLease(); return passes() && held.keys != nil && passes() })
			if c.end(s, renewLease); passes() {
				t.Error("it still passes")
			}
		})
	}
}
