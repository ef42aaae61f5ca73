package api

import (
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/model/chart"
)

// statesJSON is the body of a request for states.
type statesJSON struct {
	scopeJSON
	windowsJSON
	Hold      scalar `json:"hold"`
	MinLength scalar `json:"min_length"`
}

func (in *statesJSON) parse(now time.Time) (*chart.StatesRequest, error) {
	scope, err := in.parseBounded(now)
	if err != nil {
		return nil, err
	}
	req := &chart.StatesRequest{Scope: *scope}
	if req.Hold, err = parseHold(in.Hold, "hold"); err != nil {
		return nil, err
	}
	if length, err := chart.ParseDuration(string(in.MinLength)); err == nil && length == 0 {
		return req, nil
	}
	if req.MinLength, err = parseLength(in.MinLength, "min_length"); req.MinLength > 0 && in.Every != "" {
		return nil, badField("min_length", "it drops spans, and with every the answer has none")
	}
	return req, err
}

func (s *server) states(w *response, r *http.Request) error {
	var body statesJSON
	req, start, err := readQuery(s, w, r, &body, body.parse)
	if err != nil {
		return err
	}
	querier, windows, release, err := s.beginWindowed(r.Context(), w, &req.Scope, &body.windowsJSON, true)
	if err != nil {
		return err
	}
	if body.Every != "" {
		req.Windows = &windows
	}
	answer, err := querier.States(r.Context(), req)
	release()
	if err != nil {
		return withUnreachable(err, &req.Scope)
	}
	setSpentHeaders(w.Header(), answer.Snapshot, answer.Cost, time.Since(start))
	answer.WithText = body.typeHasText()
	if opts := tableOf(r); opts != nil {
		return s.sendFlat(w, opts, flat.OfStates(answer), answer.Release)
	}
	sendTable(s, w, answer, len(answer.V), chartjson.WriteStates, arrowio.WriteStates, answer.Release)
	return nil
}
