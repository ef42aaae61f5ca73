package api

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/chart"
)

// inJSON serves a request that has a small answer, within the usual timeout.
func inJSON(serve func(ctx context.Context, w *response, r *http.Request) (any, error)) handler {
	return func(w *response, r *http.Request) error {
		ctx, cancel := context.WithTimeout(r.Context(), chart.DefaultTimeout)
		defer cancel()
		answer, err := serve(ctx, w, r)
		if err == nil {
			w.Header().Set("Cache-Control", "no-store")
			w.json(http.StatusOK, answer)
		}
		return err
	}
}

func readSmall(r *http.Request, limit int, into any) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(limit)+1))
	switch {
	case err != nil:
		return badField("body", "%v", err)
	case len(body) > limit:
		return failf(http.StatusRequestEntityTooLarge, "the body has more than %d KiB", limit>>10)
	}
	return decodeStrictly(body, into, "body")
}

func (s *server) listBoards(ctx context.Context, _ *response, r *http.Request) (any, error) {
	if s.Boards == nil {
		return nil, errNotJoined
	}
	found, err := s.Boards.List(ctx, r.URL.Query().Get("search"))
	return map[string]any{"boards": found}, err
}

func (s *server) board(ctx context.Context, w *response, r *http.Request) (any, error) {
	if s.Boards == nil {
		return nil, errNotJoined
	}
	switch id := r.PathValue("id"); r.Method {
	case http.MethodGet, http.MethodHead:
		return s.Boards.Get(ctx, id)
	case http.MethodPut:
		var draft accounts.Draft
		if err := readSmall(r, accounts.MaxBoardBytes, &draft); err != nil {
			return nil, err
		}
		return s.Boards.Save(ctx, id, &draft)
	case http.MethodDelete:
		version, err := strconv.ParseUint(r.URL.Query().Get("version"), 10, 64)
		if err != nil {
			return nil, badField("version", "give that of the board which you mean to delete")
		}
		was, err := s.Boards.Get(ctx, id)
		if err == nil {
			end := s.Trail.Note(ctx, r.RemoteAddr, "board delete", strconv.Quote(was.Title))
			was, err = s.Boards.Delete(ctx, id, version)
			end(err)
		}
		return was, err
	default:
		w.Header().Set("Allow", "GET, PUT, DELETE")
		return nil, failf(http.StatusMethodNotAllowed, "a board takes GET, PUT or DELETE")
	}
}
