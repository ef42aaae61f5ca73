package api

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/series"
)

// uncheckedCaller has no scope, as the line applies the real one later.
var uncheckedCaller = &access.Caller{Name: "(unchecked token)"}

// postpone returns how to check a write's token later, or nil if its refusal is final. It holds nothing else of the request.
func (g *Guard) postpone(r *http.Request, began time.Time, refusal error) *write.Unchecked {
	if refusal == nil || asFailure(refusal).status != http.StatusServiceUnavailable {
		return nil
	}
	token, keyring := strings.Clone(tokensOf(r)[0]), g.keyring.Load()
	return &write.Unchecked{
		Err: refusal, Familiar: keyring != nil && keyring.WasValid(token), Bytes: int64(len(token)),
		Check: func() (series.Scope, error) { return g.writableSince(token, began) },
	}
}

// writableSince returns what a token may write now. It may have expired since its write came, but not been revoked.
func (g *Guard) writableSince(token string, began time.Time) (series.Scope, error) {
	c, err := g.identify([]string{token}, nil, func(k *accounts.Keyring, token string) (*access.Caller, error) {
		return k.Admit(context.Background(), token)
	})
	if expired, ok := errors.AsType[accounts.ExpiredError](err); ok && began.Before(expired.At) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	return c.Writable, checkRole(c, writer)
}
