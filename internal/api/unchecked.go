package api

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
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

// scopeAsked returns what the error of a read must name if its token could not be checked. It runs no handler, and
// so the reads that it does not parse are taken to ask for everything.
func (s *server) scopeAsked(w *response, r *http.Request) *chart.Scope {
	switch w.route {
	case "/api/v1/chart":
		var body chartJSON
		if req, _, err := readQuery(s, w, r, &body, body.parse); err == nil {
			return req.Reach()
		}
	case "/api/v1/aggregate":
		var body aggregateJSON
		if req, _, err := readQuery(s, w, r, &body, body.parse); err == nil {
			return &req.Scope
		}
	case "/api/v1/states":
		var body statesJSON
		if req, _, err := readQuery(s, w, r, &body, body.parse); err == nil {
			return &req.Scope
		}
	case "/api/v1/export":
		var body scopeJSON
		if scope, _, err := readQuery(s, w, r, &body, body.parse); err == nil {
			return scope
		}
	case "/api/v1/series", "/api/v1/labels", "/api/v1/labels/{name}/values", "/api/v1/values":
		if scope, _, err := s.readLookup(w, r); err == nil {
			return scope
		}
	}
	return &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}
}
