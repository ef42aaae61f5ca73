package api

import (
	"context"
	"net/http"

	"github.com/shardline/shardline/internal/api/accounts"
)

const maxSignInBytes = 16 << 10

// signIn tells a GET whether there is single sign-on. A POST begins it, or with a code finishes it.
func (s *server) signIn(ctx context.Context, w *response, r *http.Request) (any, error) {
	if r.Method != http.MethodPost {
		return map[string]bool{"single_sign_on": s.Provider != nil}, nil
	}
	if s.Provider == nil {
		return nil, failf(http.StatusNotFound, "this node has no --oidc-issuer")
	}
	var visit accounts.SignIn
	if err := s.readSmall(w, r, maxSignInBytes, &visit); err != nil {
		return nil, err
	}
	if visit.Code == "" {
		return &visit, s.Provider.Begin(ctx, &visit)
	}
	token, err := s.Provider.Finish(ctx, &visit)
	return map[string]string{"token": token}, err
}
