package accounts

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// keyLife is how long a key that the provider has withdrawn may still be taken, while the provider answers.
	keyLife       = 10 * time.Minute
	providerLimit = 3 * time.Second
	identityBytes = 8 << 20
	// Any token that no known key has signed makes a node fetch the keys, so it spaces its fetches. Tokens that wait share one.
	fetchEvery, fetchBurst = 100 * time.Millisecond, 5
)

// ProviderConfig says whose word a node takes for who a user is, by OpenID Connect.
type ProviderConfig struct {
	Issuer, ClientID, ClientSecret string
	Audiences                      []string // of bearer tokens, beside ClientID
	Scopes                         []string // to ask for, beside openid
	GroupsClaim                    string
	NameClaim                      string // if empty, a verified e-mail address, or else the subject
}

// Check passes the zero ProviderConfig, which is none.
func (c *ProviderConfig) Check() error {
	if (c.Issuer == "") != (c.ClientID == "") {
		return errors.New("--oidc-issuer and --oidc-client-id go together")
	}
	u, err := url.Parse(c.Issuer)
	if err != nil {
		return fmt.Errorf("--oidc-issuer: %w", err)
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	if local := u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost"); c.Issuer != "" && u.Scheme != "https" && !local {
		return errors.New("--oidc-issuer must be an https URL, unless it is on loopback")
	}
	return nil
}

// Provider checks an identity provider's tokens. It first calls that when one comes, so a node needs it for nothing else.
type Provider struct {
	cfg         ProviderConfig
	rt          sched.Runtime
	http        *http.Client
	discovering shared
	renewing    atomic.Bool
	found       atomic.Pointer[discovery]
}

// discovery is what rests on one set of the provider's keys.
type discovery struct {
	at         time.Duration
	endpoint   oauth2.Endpoint
	verifier   *oidc.IDTokenVerifier
	identities *cache.Cache[hash, *identity]
}

type identity struct {
	name, nonce string
	groups      []string
	expires     time.Time
	scoped      atomic.Pointer[scoped]
}

// scoped is an identity's caller under the grants that have a digest.
type scoped struct {
	caller *access.Caller
	digest uint64
}

// NewProvider returns nil for the zero ProviderConfig.
func NewProvider(rt sched.Runtime, cfg ProviderConfig) *Provider {
	if cfg.Issuer == "" {
		return nil
	}
	client := &http.Client{Timeout: providerLimit, Transport: spacedFetches{rate.NewLimiter(rate.Every(fetchEvery), fetchBurst)}}
	return &Provider{cfg: cfg, rt: rt, http: client, discovering: newShared()}
}

type spacedFetches struct{ *rate.Limiter }

func (s spacedFetches) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		if err := s.Wait(r.Context()); err != nil {
			return nil, err
		}
	}
	return http.DefaultTransport.RoundTrip(r)
}

// IsSigned reports whether a text has the form of a provider's token.
func IsSigned(token string) bool {
	return strings.HasPrefix(token, "e") && strings.Count(token, ".") == 2
}

func (p *Provider) discover(ctx context.Context) error {
	return p.discovering.do(ctx, p.rt, func() error {
		found, err := oidc.NewProvider(oidc.ClientContext(ctx, p.http), p.cfg.Issuer)
		if err == nil {
			verifier := found.Verifier(&oidc.Config{SkipClientIDCheck: true, Now: p.rt.Wall}) // verify checks the audience
			p.found.Store(&discovery{p.rt.Now(), found.Endpoint(), verifier, cache.New[hash, *identity](identityBytes)})
		}
		return err
	})
}

func (p *Provider) discovery(ctx context.Context) (*discovery, error) {
	if p.found.Load() == nil {
		if err := p.discover(ctx); err != nil {
			return nil, providerDown(err)
		}
	}
	return p.found.Load(), nil
}

func providerDown(err error) error {
	return cluster.Errorf(cluster.Unavailable, "the identity provider did not answer: %.300v", err)
}

// verified returns nil unless verify has passed a token under the current keys. It never waits.
func (p *Provider) verified(token hash) *identity {
	d := p.found.Load()
	if d == nil {
		return nil
	}
	if p.rt.Now() > d.at+keyLife && p.renewing.CompareAndSwap(false, true) {
		p.rt.Go(func() {
			defer p.renewing.Store(false)
			if p.discover(context.Background()) != nil { // the old keys stay
				_ = sched.Sleep(context.Background(), p.rt, keyLife/20)
			}
		})
	}
	who, _ := d.identities.Get(token)
	return who
}

func (p *Provider) verify(ctx context.Context, token string) (*identity, error) {
	d, err := p.discovery(ctx)
	if err != nil {
		return nil, err
	}
	var claims map[string]any
	id, err := d.verifier.Verify(ctx, token)
	switch {
	case err != nil && strings.Contains(err.Error(), "signature: fetching keys"): // the library keeps only the text of that
		return nil, providerDown(err)
	case err != nil:
		return nil, fmt.Errorf("%w: %.300s", ErrUnknown, err.Error())
	case !slices.ContainsFunc(id.Audience, func(a string) bool { return a == p.cfg.ClientID || slices.Contains(p.cfg.Audiences, a) }):
		return nil, fmt.Errorf("%w: it is meant for another audience", ErrUnknown)
	case id.Claims(&claims) != nil || id.Subject == "":
		return nil, fmt.Errorf("%w: it has no subject", ErrUnknown)
	}
	name, _ := claims[p.cfg.NameClaim].(string)
	if sure, _ := claims["email_verified"].(bool); sure && p.cfg.NameClaim == "" {
		name, _ = claims["email"].(string)
	}
	who := &identity{name: "sso:" + url.PathEscape(cmp.Or(name, id.Subject)), nonce: id.Nonce, groups: textsOf(claims[p.cfg.GroupsClaim]), expires: id.Expiry}
	d.identities.Put(sha256.Sum256([]byte(token)), who, int64(4*len(token)))
	return who, nil
}

func textsOf(claim any) (texts []string) {
	list, isList := claim.([]any)
	if !isList {
		list = []any{claim}
	}
	for _, one := range list {
		if text, ok := one.(string); ok {
			texts = append(texts, text)
		}
	}
	return texts
}

// SignIn is a browser's visit to the provider, by the code flow with PKCE. The page keeps it meanwhile, so any node can finish it.
type SignIn struct {
	RedirectURI string `json:"redirect_uri"`
	URL         string `json:"url,omitempty"`
	State       string `json:"state,omitempty"`
	Nonce       string `json:"nonce,omitempty"`
	Verifier    string `json:"verifier,omitempty"`
	Code        string `json:"code,omitempty"`
}

func (p *Provider) client(ctx context.Context, s *SignIn) (*oauth2.Config, error) {
	d, err := p.discovery(ctx)
	if err != nil {
		return nil, err
	}
	return &oauth2.Config{
		ClientID: p.cfg.ClientID, ClientSecret: p.cfg.ClientSecret, Endpoint: d.endpoint,
		RedirectURL: s.RedirectURI, Scopes: append([]string{oidc.ScopeOpenID}, p.cfg.Scopes...),
	}, nil
}

// Begin fills in all but the code. The provider takes only a RedirectURI that is registered there.
func (p *Provider) Begin(ctx context.Context, s *SignIn) error {
	client, err := p.client(ctx, s)
	if err == nil {
		s.State, s.Nonce, s.Verifier = rand.Text(), rand.Text(), oauth2.GenerateVerifier()
		s.URL = client.AuthCodeURL(s.State, oidc.Nonce(s.Nonce), oauth2.S256ChallengeOption(s.Verifier))
	}
	return err
}

// Finish trades the code for the user's token.
func (p *Provider) Finish(ctx context.Context, s *SignIn) (string, error) {
	client, err := p.client(ctx, s)
	if err != nil {
		return "", err
	}
	answer, err := client.Exchange(oidc.ClientContext(ctx, p.http), s.Code, oauth2.VerifierOption(s.Verifier))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode != "" {
		return "", fmt.Errorf("%w: the identity provider says %.100q", ErrUnknown, refusal.ErrorCode)
	} else if err != nil {
		return "", providerDown(err)
	}
	token, _ := answer.Extra("id_token").(string)
	who, err := p.verify(ctx, token)
	if err != nil {
		return "", err
	}
	if s.Nonce == "" || s.Verifier == "" || who.nonce != s.Nonce {
		return "", fmt.Errorf("%w: it is from another sign-in", ErrUnknown)
	}
	return token, nil
}
