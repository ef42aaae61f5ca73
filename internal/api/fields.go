package api

import (
	"net/http"

	messages "github.com/shardline/shardline/internal/api/admin"
)

// listFields answers with the stored holds and units.
func (s *server) listFields(w *response, r *http.Request) error {
	scope, _, err := s.readLookup(w, r)
	if err != nil {
		return err
	}
	if _, err := s.querier(scope); err != nil {
		return err
	}
	if params := r.URL.Query(); !params.Has("match") && !params.Has("match[]") && !params.Has("within") {
		scope.Selectors = nil // so a field comes even if it has no series yet
	}
	scope.Client = w.client
	s.showQuery(w, describe(scope))
	found, err := s.Fields(r.Context(), scope)
	if err != nil {
		return withUnreachable(err, scope)
	}
	answer := messages.FieldsOf(found.Fields)
	answer.Snapshot = found.Snapshot
	mounted{w, s}.SendJSON(answer)
	return nil
}
