package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// Batons is the part of a leaders.Client that keeps renames apart from deletes.
type Batons interface {
	TakeBaton(ctx context.Context, holder uint64) (number uint64, isClear bool, err error)
	KeepBaton(ctx context.Context, number uint64, keep bool) error
	CheckBaton(ctx context.Context, number uint64) (cluster.Cut, error)
	ListSpared(ctx context.Context, pick leaders.SparedRequest) ([]retention.Spared, error)
	LostOf(ctx context.Context, cut cluster.Cut, pick leaders.SparedRequest) ([]retention.Lost, error)
	SendLost(ctx context.Context, baton uint64, pick leaders.SparedRequest, renaming series.Renaming) (waiting []series.Series, err error)
	MoveSpared(ctx context.Context, baton uint64, pick leaders.SparedRequest, renaming series.Renaming) (int, error)
}

// positiveParam returns zero if the parameter is missing.
func positiveParam(params url.Values, name string) (uint64, error) {
	n, err := strconv.ParseUint(params.Get(name), 10, 64)
	if params.Has(name) && (err != nil || n == 0) {
		return 0, badField(name, "it must be a whole number above zero")
	}
	return n, nil
}

func (s *server) baton(w *response, r *http.Request) error {
	if err := s.readNoFields(w, r); err != nil {
		return err
	}
	if s.Batons == nil {
		return errNotJoined
	}
	ctx, params := r.Context(), r.URL.Query()
	for _, verb := range []string{"take", "renew", "return"} {
		n, err := positiveParam(params, verb)
		switch {
		case err != nil:
		case n == 0 || len(params) > 1:
			continue
		case verb == "take":
			var isClear bool
			if n, isClear, err = s.Batons.TakeBaton(ctx, n); err == nil {
				w.json(http.StatusOK, map[string]any{"baton": strconv.FormatUint(n, 10), "clear": isClear})
			}
		default:
			if err = s.Batons.KeepBaton(ctx, n, verb == "renew"); err == nil {
				w.WriteHeader(http.StatusNoContent)
			}
		}
		return err
	}
	return badField("query string", "give one of take, renew and return")
}

// checkBaton makes a write that names the baton undo no delete that has taken it away.
func (s *server) checkBaton(ctx context.Context, params url.Values, p *post) error {
	number, err := positiveParam(params, "baton")
	if number == 0 {
		return err
	}
	if p.Withdraws = true; s.Batons == nil { // so it is never kept for later
		return errNotJoined
	}
	p.Since, err = s.Batons.CheckBaton(ctx, number)
	return err
}
