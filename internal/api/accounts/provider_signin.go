package accounts

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// SignIn is a browser's visit to the provider, by the code flow with PKCE. The page keeps it meanwhile, so any node can finish it.
type SignIn struct {
	RedirectURI string `json:"redirect_uri"`
	URL         string `json:"url,omitempty"`
	State       string `json:"state,omitempty"`
	Nonce       string `json:"nonce,omitempty"`
	Verifier    string `json:"verifier,omitempty"`
	Code        string `json:"code,omitempty"`
}

// authStyle is never oauth2's default, which tries both styles and so spends a code twice. Methods are those that the provider offers.
func (c *ProviderConfig) authStyle(methods []string) oauth2.AuthStyle {
	onlyPost := slices.Contains(methods, "client_secret_post") && !slices.Contains(methods, "client_secret_basic")
	if c.ClientSecret == "" || c.ClientAuth == "post" || c.ClientAuth != "basic" && onlyPost {
		return oauth2.AuthStyleInParams
	}
	return oauth2.AuthStyleInHeader
}

func (p *Provider) client(ctx context.Context, s *SignIn) (*oauth2.Config, error) {
	keys, err := p.known(ctx)
	if err != nil {
		return nil, err
	}
	return &oauth2.Config{
		ClientID: p.cfg.ClientID, ClientSecret: p.cfg.ClientSecret, Endpoint: keys.endpoint,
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
	if err != nil {
		return "", exchangeError(err)
	}
	token, _ := answer.Extra("id_token").(string)
	who, err := p.verify(ctx, token)
	if err != nil {
		return "", err
	}
	if s.Nonce == "" || s.Verifier == "" || who.nonce != s.Nonce {
		return "", fmt.Errorf("%w: it is from another sign-in", ErrUnknown)
	}
	if who.noClaim {
		token = joinTokens(token, answer.AccessToken)
	}
	return token, nil
}

// exchangeError tells a provider that refuses a code from one that has failed.
func exchangeError(err error) error {
	refusal, ok := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !ok, isOutage(refusal.Response.StatusCode), slices.Contains([]string{"", "temporarily_unavailable", "server_error"}, refusal.ErrorCode):
		return providerDown(err)
	case refusal.ErrorCode == "invalid_client":
		return fmt.Errorf("%w: the identity provider says \"invalid_client\"; see the nodes' --oidc-client-secret and --oidc-client-auth", ErrUnknown)
	default:
		return fmt.Errorf("%w: the identity provider says %.100q", ErrUnknown, refusal.ErrorCode)
	}
}

func isOutage(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusTooManyRequests
}
