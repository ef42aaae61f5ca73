package accounts

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// issuer is an identity provider with one key at a time.
type issuer struct {
	*httptest.Server

	mu               sync.Mutex
	key              *rsa.PrivateKey
	keyID            string
	calls            int
	broken           http.HandlerFunc // answers for the keys, if set
	challenge, token string           // of the one code that it takes
}

func newIssuer(t *testing.T) *issuer {
	t.Helper()
	p := new(issuer)
	p.rotate()
	p.Server = httptest.NewServer(p)
	t.Cleanup(p.Close)
	return p
}

func (p *issuer) rotate() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.key, p.keyID = must(rsa.GenerateKey(rand.Reader, 2048)), rand.Text()
}

func (p *issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls++
	w.Header().Set("Content-Type", "application/json")
	switch {
	case p.broken != nil && r.URL.Path == "/keys":
		p.broken(w, r)
	case r.URL.Path != "/token":
		keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Public(), KeyID: p.keyID, Algorithm: oidc.RS256}}}
		keys.SetIssuer("http://" + r.Host)
		keys.ServeHTTP(w, r)
	case oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) == p.challenge:
		_ = json.NewEncoder(w).Encode(map[string]string{"access_token": "x", "id_token": p.token})
	default:
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(map[string]string{"error": "invalid_grant"})
	}
}

func (p *issuer) answer(broken http.HandlerFunc) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.broken = broken
}

type claims = map[string]any

func (p *issuer) sign(changes claims) string {
	all := claims{"iss": p.URL, "aud": "shardline", "sub": "u/1", "exp": time.Now().Add(time.Hour).Unix(), "groups": []string{"north", "other"}, "jti": rand.Text()}
	maps.Copy(all, changes)
	return oidctest.SignIDToken(p.key, p.keyID, oidc.RS256, string(must(json.Marshal(all))))
}

// later is a Runtime whose clocks can be put forward, and that sleeps by doing so.
type later struct {
	sched.Runtime
	by atomic.Int64
}

func (l *later) Now() time.Duration { return l.Runtime.Now() + time.Duration(l.by.Load()) }
func (l *later) Wall() time.Time    { return time.Now().Add(time.Duration(l.by.Load())) }

func (l *later) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) error {
	if ch == nil {
		l.by.Add(int64(limit))
		return sched.ErrTimeout
	}
	return l.Runtime.Wait(ctx, ch, limit)
}

func keyringOf(t *testing.T, p *issuer) (*Keyring, *later) {
	t.Helper()
	rt := &later{Runtime: sched.Real}
	cfg := ProviderConfig{Issuer: p.URL, ClientID: "shardline", Audiences: []string{"api"}, GroupsClaim: "groups"}
	k := NewKeyring(rt, &link{tables: new(tables)}, NewProvider(rt, cfg))
	for _, site := range []string{"north", "south"} {
		if err := k.SetGroup(t.Context(), &access.Grant{Name: site, Read: []string{`{site="` + site + `"}`}}); err != nil {
			t.Fatal(err)
		}
	}
	return k, rt
}

func TestGroupsGiveTheirScopes(t *testing.T) {
	p := newIssuer(t)
	k, _ := keyringOf(t, p)
	want := func(token, name string, south bool) {
		t.Helper()
		c, err := admit(t.Context(), k, token)
		if err != nil || c.Name != name || c.Writes || c.Readable.Has(series.Series{Name: "a", Device: series.NewDevice(map[string]string{"site": "south"})}) != south {
			t.Errorf("got %+v and %v, want %s", c, err, name)
		}
	}
	both := p.sign(claims{"groups": []string{"north", "south"}, "aud": []string{"x", "api"}, "email": "ann@example.com", "email_verified": true})
	want(p.sign(claims{"email": "boss@example.com"}), "sso:u%2F1", false)
	want(p.sign(claims{"groups": "south"}), "sso:u%2F1", true)
	want(both, "sso:ann@example.com", true)
	if err := k.RemoveGroup(t.Context(), "south"); err != nil {
		t.Fatal(err)
	}
	want(both, "sso:ann@example.com", false)
	if _, err := admit(t.Context(), k, p.sign(claims{"groups": nil})); !errors.Is(err, ErrForbidden) {
		t.Errorf("with no group: %v", err)
	}
}

func TestASuspendedGroupGivesNoScope(t *testing.T) {
	p := newIssuer(t)
	k, clock := keyringOf(t, p)
	token := p.sign(nil)
	must(admit(t.Context(), k, token))
	k.registry.(*link).suspend()
	clock.by.Add(int64(lease))
	if _, err := admit(t.Context(), k, token); !errors.Is(err, errSuspended) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheProvidersCurrentTokensPass(t *testing.T) {
	p, foreign := newIssuer(t), newIssuer(t)
	k, rt := keyringOf(t, p)
	parts := strings.Split(p.sign(nil), ".")
	header := func(text string) string {
		return base64.RawURLEncoding.EncodeToString([]byte(text)) + "." + parts[1] + "."
	}
	for name, token := range map[string]string{
		"expired": p.sign(claims{"exp": time.Now().Unix() - 1}), "with no expiry": p.sign(claims{"exp": nil}),
		"early": p.sign(claims{"nbf": time.Now().Unix() + 3000}), "with no subject": p.sign(claims{"sub": ""}),
		"for another client": p.sign(claims{"aud": "grafana"}), "of another issuer": p.sign(claims{"iss": foreign.URL}),
		"foreign": foreign.sign(nil), "with a foreign key": foreign.sign(claims{"iss": p.URL}),
		"unsigned": header(`{"alg":"none"}`), "symmetric": header(`{"alg":"HS256"}`) + parts[2],
	} {
		if _, err := admit(t.Context(), k, token); !errors.Is(err, ErrUnknown) {
			t.Errorf("a token that is %s gave %v", name, err)
		}
	}
	old := p.sign(nil)
	must(admit(t.Context(), k, old))
	p.rotate()
	fresh := p.sign(nil)
	must(admit(t.Context(), k, fresh))
	rt.by.Add(int64(keyLife + time.Second))
	if _, err := admit(t.Context(), k, old); !errors.Is(err, ErrUnknown) {
		t.Errorf("a withdrawn key gives %v", err)
	}
	must(admit(t.Context(), k, fresh))
	rt.by.Add(int64(time.Hour))
	if _, err := admit(t.Context(), k, fresh); !errors.Is(err, ErrUnknown) {
		t.Errorf("a known token that has expired gave %v", err)
	}
}

func TestAWithdrawnKeyAdmitsNobodyAfterAQuietSpell(t *testing.T) {
	p := newIssuer(t)
	k, rt := keyringOf(t, p)
	used, unused := p.sign(nil), p.sign(nil)
	must(admit(t.Context(), k, used))
	p.rotate()
	rt.by.Add(int64(keyLife))
	left, leave := context.WithCancel(t.Context())
	leave()
	if _, err := admit(left, k, used); err == nil { // and its failure must not pass for the provider's
		t.Error("a request that was given up passed")
	}
	for _, token := range []string{used, unused} {
		if _, err := admit(t.Context(), k, token); !errors.Is(err, ErrUnknown) {
			t.Errorf("a withdrawn key gives %v", err)
		}
	}
}

func TestKnownKeysOutlastAnOutageOfTheProvider(t *testing.T) {
	for _, body := range []string{"", "<html>", `{"error":"busy"}`, `{"keys":null}`, `{"keys":[{"kty":"RSA"}]}`} {
		p := newIssuer(t)
		k, rt := keyringOf(t, p)
		used, unused := p.sign(nil), p.sign(nil)
		for range 2 {
			must(admit(t.Context(), k, used))
			rt.by.Add(int64(keyLife))
		}
		p.answer(func(w http.ResponseWriter, _ *http.Request) {
			if body == "" {
				w.WriteHeader(http.StatusBadGateway)
			}
			_, _ = w.Write([]byte(body))
		})
		p.rotate()
		for _, token := range []string{used, unused} {
			if _, err := admit(t.Context(), k, p.sign(nil)); StatusOf(err) != 0 || !cluster.Is(err, cluster.Unavailable) {
				t.Errorf("while the provider answers %q, a new key gives %v", body, err)
			}
			if _, err := admit(t.Context(), k, token); err != nil {
				t.Errorf("while the provider answers %q, a known key gives %v", body, err)
			}
			rt.by.Add(int64(keyLife))
		}
		p.answer(nil)
		if _, err := admit(t.Context(), k, used); !errors.Is(err, ErrUnknown) {
			t.Errorf("after the outage, a withdrawn key gives %v", err)
		}
	}
}

func TestForgedTokensDoNotFloodTheProvider(t *testing.T) {
	p, forger := newIssuer(t), newIssuer(t)
	k, _ := keyringOf(t, p)
	forged, began := forger.sign(claims{"iss": p.URL}), time.Now()
	for range 3 * fetchBurst {
		if _, err := k.Admit(t.Context(), forged); !errors.Is(err, ErrUnknown) {
			t.Fatalf("a forged token got %v", err)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if took := time.Since(began); p.calls > fetchBurst+1+int(took/fetchEvery) {
		t.Errorf("the provider got %d calls in %v", p.calls, took)
	}
}

func TestAProviderThatIsDownStopsNoOtherToken(t *testing.T) {
	p := newIssuer(t)
	warm, _ := keyringOf(t, p)
	must(admit(t.Context(), warm, p.sign(nil)))
	p.Close()
	must(admit(t.Context(), warm, p.sign(nil)))
	p.rotate()
	cold, _ := keyringOf(t, p)
	for _, k := range []*Keyring{warm, cold} {
		if _, err := admit(t.Context(), k, p.sign(nil)); StatusOf(err) != 0 || !cluster.Is(err, cluster.Unavailable) {
			t.Errorf("a key that cannot be fetched gave %v", err)
		}
		must(admit(t.Context(), k, must(k.Create(t.Context(), &access.Grant{Name: "ann", Admin: true}))))
	}
}

func TestOnlyThePageThatBeganASignInFinishesIt(t *testing.T) {
	p := newIssuer(t)
	k, _ := keyringOf(t, p)
	visit := SignIn{RedirectURI: "http://localhost/"}
	if err := k.provider.Begin(t.Context(), &visit); err != nil {
		t.Fatal(err)
	}
	asked := must(url.Parse(visit.URL)).Query()
	p.mu.Lock()
	p.challenge, p.token, visit.Code = asked.Get("code_challenge"), p.sign(claims{"nonce": asked.Get("nonce")}), "code"
	p.mu.Unlock()
	must(admit(t.Context(), k, must(k.provider.Finish(t.Context(), &visit))))
	for _, other := range []SignIn{{Code: "code", Nonce: visit.Nonce, Verifier: "x"}, {Code: "code", Nonce: "x", Verifier: visit.Verifier}} {
		if _, err := k.provider.Finish(t.Context(), &other); !errors.Is(err, ErrUnknown) {
			t.Errorf("%+v gave %v", other, err)
		}
	}
}
