package api

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/munnerz/goautoneg"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/zones"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// aggregateJSON is the body of a request for aggregates.
type aggregateJSON struct {
	scopeJSON

	Every     scalar   `json:"every"`
	Timezone  string   `json:"timezone"`
	By        []string `json:"by"`
	Functions []string `json:"functions"`
}

func (in *aggregateJSON) parse(now time.Time) (*chart.AggregateRequest, error) {
	scope, err := in.scopeJSON.parse(now)
	if err != nil {
		return nil, err
	}
	req := &chart.AggregateRequest{Scope: *scope, Grouped: in.By != nil, By: in.By}
	if len(in.By) > series.MaxLabels {
		return nil, badField("by", "it has %d labels, and the limit is %d", len(in.By), series.MaxLabels)
	}
	const known = "count, sum, mean, min, max, first, last and time_weighted_mean"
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

// calendar reads every and timezone. Without a zone, only months go by the calendar, which is then that of UTC.
func (in *aggregateJSON) calendar() (c chart.Calendar, err error) {
	zone := time.UTC
	if in.Timezone != "" {
		if zone, err = zones.Parse(in.Timezone); err != nil {
			return c, badField("timezone", "%v", err)
		}
	}
	if in.Every == "" {
		return c, nil
	}
	nanos, notFixed := parseNanos(in.Every)
	c, err = chart.ParseCalendar(string(in.Every), zone)
	switch {
	case notFixed == nil && (err != nil || in.Timezone == ""):
		return chart.Calendar{Every: time.Duration(nanos), Zone: zone}, nil
	case err != nil:
		return c, badField("every", "%v, or an integer of nanoseconds", err)
	}
	return c, nil
}

// divide gives a request its windows. A calendar's must be listed, so where the range is open it first finds the points' ends,
// and pins the request to that snapshot. release gives back the list's memory.
func (s *server) divide(ctx context.Context, querier Querier, req *chart.AggregateRequest, c chart.Calendar) (release func(), err error) {
	start, end := req.Start, req.End
	if !c.Even() && (start == math.MinInt64 || end == math.MaxInt64) {
		ends, err := querier.Fold(ctx, &fold.Request{Scope: req.Scope, Spec: fold.Spec{Reducers: fold.ReducersOf(chart.SetOf(chart.First, chart.Last))}})
		if err != nil {
			return nil, err
		}
		ends.Release()
		if req.Snapshot = ends.Snapshot; len(ends.Rows) == 0 {
			return func() {}, nil
		}
		start, end = end, start
		for _, row := range ends.Rows {
			start, end = min(start, row.Columns[0][0].T), max(end, min(row.Columns[1][0].T, math.MaxInt64-1)+1)
		}
	}
	var wrong error
	release, err = s.prepare(ctx, req.Client, c.Bytes(start, end), func() { req.Windows, wrong = c.Windows(start, end) })
	if wrong != nil {
		release()
		return nil, badField("every", "%v", wrong)
	}
	return release, err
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
	req, start, err := readQuery(s, w, r, &body, body.parse)
	if err != nil {
		return err
	}
	calendar, err := body.calendar()
	if err != nil {
		return err
	}
	querier, err := s.querier(&req.Scope)
	if err != nil {
		return err
	}
	req.Client = w.client
	s.showQuery(w, describe(&req.Scope))
	release, err := s.divide(r.Context(), querier, req, calendar)
	if err != nil {
		return withUnreachable(err, &req.Scope)
	}
	answer, err := querier.Aggregate(r.Context(), req)
	release()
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
