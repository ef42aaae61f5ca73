package api

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/munnerz/goautoneg"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/model/chart"
)

// aggregateJSON is the body of a request for aggregates.
type aggregateJSON struct {
	scopeJSON

	Every     scalar   `json:"every"`
	Functions []string `json:"functions"`
}

func (in *aggregateJSON) parse(now time.Time) (*chart.AggregateRequest, error) {
	scope, err := in.scopeJSON.parse(now)
	if err != nil {
		return nil, err
	}
	req := &chart.AggregateRequest{Scope: *scope}
	if in.Every != "" {
		req.Every, err = parseNanos(in.Every)
		if err != nil {
			return nil, badField("every", "%.32q is not a positive duration such as \"10m\", or an integer of nanoseconds", in.Every)
		}
	}
	const known = "count, sum, mean, min, max, first and last"
	if len(in.Functions) == 0 {
		return nil, badField("functions", "it must list at least one of %s", known)
	}
	for i, name := range in.Functions {
		f, ok := chart.ParseFunction(name)
		if !ok {
			return nil, badField("functions["+strconv.Itoa(i)+"]", "%.32q is not one of %s", name, known)
		}
		req.Functions |= chart.SetOf(f)
	}
	return req, nil
}

// parseNanos reads a positive duration, or a positive integer of nanoseconds.
func parseNanos(text scalar) (int64, error) {
	nanos, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		var d time.Duration
		d, err = chart.ParseDuration(string(text))
		nanos = int64(d)
	}
	if err == nil && nanos <= 0 {
		err = errors.New("not positive")
	}
	return nanos, err
}

func (s *server) aggregate(w *response, r *http.Request) error {
	var body aggregateJSON
	if err := s.readJSON(w, r, &body); err != nil {
		return err
	}
	start := time.Now()
	req, err := body.parse(start)
	if err != nil {
		return err
	}
	querier, err := s.querier(&req.Scope)
	if err != nil {
		return err
	}
	req.Client = w.client
	s.showQuery(w, describe(&req.Scope))
	answer, err := querier.Aggregate(r.Context(), req)
	if err != nil {
		return withUnreachable(err, &req.Scope)
	}
	format, write := "application/json", chartjson.WriteAggregates
	if goautoneg.Negotiate(r.Header.Get("Accept"), []string{format, arrowio.ContentType}) == arrowio.ContentType {
		format, write = arrowio.ContentType, arrowio.WriteAggregates
	}
	setSpentHeaders(w.Header(), answer.Snapshot, answer.Cost, time.Since(start))
	w.Header().Set("X-Shardline-Points", strconv.Itoa(len(answer.T)))
	w.Header().Set("Vary", "Accept, Accept-Encoding")
	w.Header().Set("Content-Type", format)
	var chunks source = newStreamSource(func(out io.Writer) { _ = write(out, answer) }) // it fails only if the reader has left
	if len(answer.T) > smallestCompressed {
		if c := s.compressorFor(w, r); c != nil {
			chunks = &compressedSource{from: chunks, compressor: c}
		}
	}
	s.send(w, chunks, answer.Release)
	return nil
}
