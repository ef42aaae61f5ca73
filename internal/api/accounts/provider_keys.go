package accounts

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"
)

const (
	// keyLife is how long a key that the provider has withdrawn may still be taken, while the provider answers.
	keyLife = 10 * time.Minute
	// outageLife is how long a node goes on with the keys that it knows, each time that the provider has failed.
	outageLife  = 30 * time.Second
	maxKeyBytes = 1 << 20
)

// keySet is a whole answer of the provider.
type keySet struct {
	endpoint    oauth2.Endpoint
	userInfoURL string
	algorithms  []string
	keys        map[string]*jose.JSONWebKey // by ID and thumbprint
}

// fetch is what a node knew after it had asked the provider.
type fetch struct {
	*keySet // the last good one, or nil

	err  error
	at   time.Duration
	wall time.Time // the same, as the other clock may stand still in a machine that is suspended
}

// spent returns how much of its life a fetch has had. From 1 on, no token is judged by it.
func (p *Provider) spent(f *fetch) float64 {
	life := keyLife
	if f.err != nil {
		life = outageLife
	}
	return float64(max(p.rt.Now()-f.at, p.rt.Wall().Sub(f.wall))) / float64(life)
}

// current returns nil if the provider must be asked first. It never waits, and asks early so that steady users need not.
func (p *Provider) current() *keySet {
	f := p.latest.Load()
	if f == nil {
		return nil
	}
	spent := p.spent(f)
	if spent >= 1 {
		return nil
	}
	if spent >= 0.5 && p.renewing.CompareAndSwap(false, true) {
		p.rt.Go(func() {
			defer p.renewing.Store(false)
			p.ask(context.Background())
		})
	}
	return f.keySet
}

// known is current, but asks the provider if it must.
func (p *Provider) known(ctx context.Context) (*keySet, error) {
	if keys := p.current(); keys != nil {
		return keys, nil
	}
	f := p.ask(ctx)
	if f.keySet == nil {
		return nil, providerDown(f.err)
	}
	return f.keySet, nil
}

// ask returns a fetch that began after the call. It has no keys if ctx ended first.
func (p *Provider) ask(ctx context.Context) *fetch {
	err := p.fetching.do(ctx, p.rt, func() error {
		f := &fetch{at: p.rt.Now(), wall: p.rt.Wall().Round(0)}
		f.keySet, f.err = p.download(context.WithoutCancel(ctx)) // a caller that leaves is no outage
		if last := p.latest.Load(); f.err != nil && last != nil {
			f.keySet = last.keySet
		}
		p.latest.Store(f)
		return nil
	})
	if err != nil {
		return &fetch{err: err}
	}
	return p.latest.Load()
}

func (p *Provider) download(ctx context.Context) (*keySet, error) {
	ctx, cancel := context.WithTimeout(ctx, providerLimit)
	defer cancel()
	found, err := oidc.NewProvider(oidc.ClientContext(ctx, p.http), p.cfg.Issuer)
	if err != nil {
		return nil, err
	}
	var about struct {
		oidc.ProviderConfig
		AuthMethods []string `json:"token_endpoint_auth_methods_supported"`
	}
	if err := found.Claims(&about); err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, about.JWKSURL, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Cache-Control", "no-cache")
	resp, err := p.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("its keys: %s", resp.Status)
	}
	keys, err := readKeys(io.LimitReader(resp.Body, maxKeyBytes))
	if err != nil {
		return nil, fmt.Errorf("its keys: %w", err)
	}
	endpoint := found.Endpoint()
	endpoint.AuthStyle = p.cfg.authStyle(about.AuthMethods)
	return &keySet{endpoint, about.UserInfoURL, about.Algorithms, keys}, nil
}

// readKeys passes over keys that it cannot read, as RFC 7517 asks. Only an empty list withdraws all.
func readKeys(from io.Reader) (map[string]*jose.JSONWebKey, error) {
	var list struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.NewDecoder(from).Decode(&list); err != nil {
		return nil, err
	}
	keys := map[string]*jose.JSONWebKey{}
	for _, text := range list.Keys {
		key := new(jose.JSONWebKey)
		if key.UnmarshalJSON(text) != nil || !key.IsPublic() {
			continue
		}
		if thumbprint, err := key.Thumbprint(crypto.SHA256); err == nil {
			keys[key.KeyID+string(thumbprint)] = key
		}
	}
	if list.Keys == nil || len(list.Keys) > 0 && len(keys) == 0 {
		return nil, errors.New("none can be read")
	}
	return keys, nil
}

// signatureCheck is an oidc.KeySet that notes what it found for one token.
type signatureCheck struct {
	*keySet

	signer  string // in keys
	strange bool   // the token is well formed, and none of the keys has signed it
}

// VerifySignature is called only for a token whose algorithm the provider uses.
func (c *signatureCheck) VerifySignature(_ context.Context, token string) ([]byte, error) {
	algorithms := []jose.SignatureAlgorithm{jose.RS256}
	for _, name := range c.algorithms {
		algorithms = append(algorithms, jose.SignatureAlgorithm(name))
	}
	signed, err := jose.ParseSignedCompact(token, algorithms)
	if err != nil {
		return nil, err
	}
	for name, key := range c.keys {
		if id := signed.Signatures[0].Header.KeyID; id != "" && id != key.KeyID {
			continue
		}
		if payload, err := signed.Verify(key); err == nil {
			c.signer = name
			return payload, nil
		}
	}
	c.strange = true
	return nil, errors.New("no key of the provider has signed it")
}

// checkSignature returns a token's content and its signer. It asks the provider first if the keys are overdue, or lack that one.
func (p *Provider) checkSignature(ctx context.Context, token string) (*oidc.IDToken, string, error) {
	var outage error
	for keys, asked := p.current(), false; ; asked = true {
		if keys != nil {
			check := &signatureCheck{keySet: keys}
			config := &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: keys.algorithms, Now: p.rt.Wall} // verify checks the audience
			id, err := oidc.NewVerifier(p.cfg.Issuer, check, config).Verify(ctx, token)
			if err == nil {
				return id, check.signer, nil
			} else if !check.strange || asked && outage == nil {
				return nil, "", fmt.Errorf("%w: %.300s", ErrUnknown, err.Error())
			}
		}
		if asked {
			return nil, "", providerDown(outage)
		}
		f := p.ask(ctx)
		keys, outage = f.keySet, f.err
	}
}
