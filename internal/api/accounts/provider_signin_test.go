package accounts

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
)

// strictIssuer is an issuer with the endpoints of the code flow under a test's control.
type strictIssuer struct {
	*issuer

	offers   []string // the ways in which clients may identify themselves
	idClaims claims
	answers  map[string]reply // by path, in place of the usual one
	shown    []string         // the way of each request that showed the code
}

type reply struct {
	status int
	body   claims
}

const accessToken = "an.access:token~with/signs"

func (p *strictIssuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := reply{status: http.StatusOK}
	switch r.URL.Path {
	case "/keys":
		p.issuer.ServeHTTP(w, r)
		return
	case "/token":
		way := "none"
		if r.Header.Get("Authorization") != "" {
			way = "basic"
		} else if r.FormValue("client_secret") != "" {
			way = "post"
		}
		p.shown = append(p.shown, way)
		answer.body = claims{"access_token": accessToken, "id_token": p.sign(p.idClaims)}
	case "/userinfo":
		answer.body = claims{"sub": "u/1", "groups": []string{"north"}}
		if r.Header.Get("Authorization") != "Bearer "+accessToken {
			answer = reply{status: http.StatusUnauthorized}
		}
	default:
		answer.body = claims{
			"issuer": p.URL, "jwks_uri": p.URL + "/keys", "token_endpoint": p.URL + "/token", "userinfo_endpoint": p.URL + "/userinfo",
			"token_endpoint_auth_methods_supported": p.offers,
		}
	}
	if other, ok := p.answers[r.URL.Path]; ok {
		answer = other
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(answer.status)
	_ = json.NewEncoder(w).Encode(answer.body)
}

// signIn signs in through one node, and presents the token to another.
func (p *strictIssuer) signIn(t *testing.T, cfg ProviderConfig) (*access.Caller, error) {
	p.issuer = new(issuer)
	p.rotate()
	p.Server = httptest.NewServer(p)
	defer p.Close()
	cfg.Issuer, cfg.ClientID, cfg.GroupsClaim = p.URL, "shardline", "groups"
	if p.idClaims == nil {
		p.idClaims = claims{}
	}
	p.idClaims["nonce"] = "n"
	token, err := NewProvider(sched.Real, cfg).Finish(t.Context(), &SignIn{Code: "code", Nonce: "n", Verifier: "v"})
	if err != nil {
		return nil, err
	}
	other, _ := keyringOf(t, p.issuer)
	return admit(t.Context(), other, token)
}

func TestASignInShowsItsCodeOnce(t *testing.T) {
	const basic, post = "client_secret_basic", "client_secret_post"
	for _, c := range []struct {
		offers             []string
		secret, flag, want string
	}{
		{[]string{"none"}, "", "discover", "none"},
		{[]string{basic, post}, "", "basic", "none"},
		{nil, "s", "discover", "basic"},
		{[]string{post, basic}, "s", "discover", "basic"},
		{[]string{post}, "s", "discover", "post"},
		{[]string{post, basic}, "s", "post", "post"},
		{[]string{post}, "s", "basic", "basic"},
	} {
		p := &strictIssuer{offers: c.offers, answers: map[string]reply{"/token": {401, claims{"error": "invalid_client"}}}}
		_, err := p.signIn(t, ProviderConfig{ClientSecret: c.secret, ClientAuth: c.flag})
		if !slices.Equal(p.shown, []string{c.want}) || !errors.Is(err, ErrUnknown) {
			t.Errorf("%+v: the code was shown by %q, with %v", c, p.shown, err)
		}
	}
}

func TestAFailedProviderIsNoBadToken(t *testing.T) {
	for _, answers := range []map[string]reply{
		{"/token": {503, claims{"error": "temporarily_unavailable"}}},
		{"/token": {500, claims{"error": "database"}}},
		{"/token": {429, claims{"error": "slow_down"}}},
		{"/token": {400, claims{"error": "server_error"}}},
		{"/userinfo": {502, nil}},
	} {
		p := &strictIssuer{idClaims: claims{"groups": nil}, answers: answers}
		if _, err := p.signIn(t, ProviderConfig{}); !cluster.Is(err, cluster.Unavailable) || errors.Is(err, ErrUnknown) {
			t.Errorf("%v gave %v", answers, err)
		}
	}
}

func TestGroupsComeFromUserInfoIfTheTokenHasNone(t *testing.T) {
	for name, c := range map[string]struct {
		inToken any
		info    map[string]reply
		want    error
		says    string
	}{
		"only there":     {},
		"the token wins": {inToken: []string{}, want: ErrForbidden, says: "none of your groups"},
		"in neither":     {info: map[string]reply{"/userinfo": {200, claims{"sub": "u/1"}}}, want: ErrForbidden, says: `no claim "groups"`},
		"another user's": {info: map[string]reply{"/userinfo": {200, claims{"sub": "boss", "groups": "north"}}}, want: ErrUnknown},
		"expired":        {info: map[string]reply{"/userinfo": {401, nil}}, want: ErrUnknown},
	} {
		p := &strictIssuer{idClaims: claims{"groups": c.inToken}, answers: c.info}
		caller, err := p.signIn(t, ProviderConfig{})
		if !errors.Is(err, c.want) || err != nil && !strings.Contains(err.Error(), c.says) || err == nil && !caller.Reads {
			t.Errorf("%s: got %+v and %v", name, caller, err)
		}
	}
}
