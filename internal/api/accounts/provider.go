package accounts

import (
	"cmp"
	"context"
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

	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	providerLimit = 3 * time.Second
	identityBytes = 8 << 20
	// Any token that no known key has signed makes a node fetch the keys, so it spaces its fetches. Tokens that wait share one.
	fetchEvery, fetchBurst = 100 * time.Millisecond, 5
)

// ProviderConfig says whose word a node takes for who a user is, by OpenID Connect.
type ProviderConfig struct {
	Issuer, ClientID, ClientSecret string
	ClientAuth                     string   // how to send the secret: "basic", "post", or else as the provider offers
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
	cfg        ProviderConfig
	rt         sched.Runtime
	http       *http.Client
	fetching   shared
	renewing   atomic.Bool
	latest     atomic.Pointer[fetch]
	identities *cache.Cache[hash, *identity]
}

type identity struct {
	name, nonce string
	signer      string // see keySet
	groups      []string
	noClaim     bool // the provider gave no claim of groups, which differs from an empty one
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
	return &Provider{cfg: cfg, rt: rt, http: client, fetching: newShared(), identities: cache.New[hash, *identity](identityBytes)}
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

func providerDown(err error) error {
	return cluster.Errorf(cluster.Unavailable, "the identity provider did not answer: %.300v", err)
}

// remembered returns whom verify has lately found a token to be, or nil, and whether its key is current. It never waits.
func (p *Provider) remembered(token string) (who *identity, current bool) {
	if who, _ = p.identities.Get(sha256.Sum256([]byte(token))); who == nil {
		return nil, false
	}
	keys := p.current()
	return who, keys != nil && keys.keys[who.signer] != nil
}

func (p *Provider) verify(ctx context.Context, token string) (*identity, error) {
	signed, accessToken := splitToken(token)
	id, signer, err := p.checkSignature(ctx, signed)
	var claims map[string]any
	switch {
	case err != nil:
		return nil, err
	case !slices.ContainsFunc(id.Audience, func(a string) bool { return a == p.cfg.ClientID || slices.Contains(p.cfg.Audiences, a) }):
		return nil, fmt.Errorf("%w: it is meant for another audience", ErrUnknown)
	case id.Claims(&claims) != nil || id.Subject == "":
		return nil, fmt.Errorf("%w: it has no subject", ErrUnknown)
	}
	name, _ := claims[p.cfg.NameClaim].(string)
	if sure, _ := claims["email_verified"].(bool); sure && p.cfg.NameClaim == "" {
		name, _ = claims["email"].(string)
	}
	groups := claims[p.cfg.GroupsClaim]
	if groups == nil && accessToken != "" {
		info, err := p.userInfo(ctx, id.Subject, accessToken)
		if err != nil {
			return nil, err
		}
		groups = info[p.cfg.GroupsClaim]
	}
	who := &identity{
		name: memberPrefix + url.PathEscape(cmp.Or(name, id.Subject)), signer: signer, nonce: id.Nonce,
		groups: textsOf(groups), noClaim: groups == nil, expires: id.Expiry,
	}
	p.identities.Put(sha256.Sum256([]byte(token)), who, int64(4*len(token)))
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

// forbidden says why an identity has no scope.
func (p *Provider) forbidden(who *identity) error {
	if who.noClaim {
		return fmt.Errorf("%w: the identity provider gave no claim %q for you; see the nodes' --oidc-groups-claim and --oidc-scope",
			ErrForbidden, p.cfg.GroupsClaim)
	}
	return fmt.Errorf("%w: none of your groups has a scope in this cluster", ErrForbidden)
}
