package api

import (
	"context"
	"net/http"
	"strconv"

	"github.com/shardline/shardline/internal/api/accounts"
)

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
		if err := s.readSmall(w, r, accounts.MaxBoardBytes, &draft); err != nil {
			return nil, err
		}
		return s.Boards.Save(ctx, id, &draft)
	case http.MethodDelete:
		if err := s.readNoFields(w, r); err != nil {
			return nil, err
		}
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
