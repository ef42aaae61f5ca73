package api

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/munnerz/goautoneg"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/zones"
	"github.com/shardline/shardline/internal/query/plan"
)

// aggregateJSON is the body of a request for aggregates.
type aggregateJSON struct {
	scopeJSON

	windowsJSON
	whereJSON
	By          []string `json:"by"`
	Functions   []string `json:"functions"`
	Each        string   `json:"each"`
	Interpolate string   `json:"interpolate"`
	Hold        scalar   `json:"hold"`
	Bins        *struct {
		Of    string  `json:"of"`
		Width float64 `json:"width"`
	} `json:"bins"`
}

// windowsJSON is the fields of a request that divide its range.
type windowsJSON struct {
	Every    scalar `json:"every"`
	Timezone string `json:"timezone"`
}

func (in *aggregateJSON) parse(now time.Time) (*chart.AggregateRequest, error) {
	parse := in.scopeJSON.parse
	if in.Interpolate == "previous" {
		parse = in.parseBounded
	}
	scope, err := parse(now)
	if err != nil {
		return nil, err
	}
	req := &chart.AggregateRequest{Scope: *scope, Grouped: in.By != nil, By: in.By}
	if len(in.By) > series.MaxLabels {
		return nil, badField("by", "it has %d labels, and the limit is %d", len(in.By), series.MaxLabels)
	}
	const known = ^chart.Functions(0)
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
	if err := in.parseEach(req); err != nil {
		return nil, err
	}
	if req.Functions.Has(chart.Increase) && req.Functions.Has(chart.TimeWeightedMean) {
		return nil, badField("functions", "increase and time_weighted_mean need a request each")
	}
	if all := req.Functions | req.Each; all.Has(chart.Energy) && (all != chart.SetOf(chart.Energy) || in.Interpolate != "" || in.Bins != nil) {
		return nil, badField("functions", "energy also has windows with no points, so it needs a request of its own, without each, interpolate or bins")
	}
	if !req.Functions.SuitText() || req.Each != 0 {
		if req.Kinds = series.OnlyNumbers; in.namesText(scope) {
			return nil, badField("functions", "text has only count, first and last, and coverage")
		}
	} else if req.Functions.Has(chart.Coverage) && in.Type == "" {
		req.Kinds = series.NumbersElseText
	}
	if err := in.parseHolding(req); err != nil {
		return nil, err
	}
	return req, in.parseWhere(req, in.Type)
}

func (in *aggregateJSON) parseEach(req *chart.AggregateRequest) error {
	f, ok := chart.ParseFunction(in.Each)
	switch {
	case in.Each == "":
		return nil
	case !ok:
		return badField("each", "%.32q is not one of %s", in.Each, ^chart.Functions(0))
	case !req.Grouped:
		return badField("each", "it needs by, which may be []")
	case req.Functions&^chart.AcrossSeries != 0:
		return badField("functions", "with each, they must be among %s", chart.AcrossSeries)
	}
	req.Each = chart.SetOf(f)
	return nil
}

// parseHolding reads the fields that are about held values.
func (in *aggregateJSON) parseHolding(req *chart.AggregateRequest) (err error) {
	if req.Hold, err = parseHold(in.Hold, "hold"); err != nil {
		return err
	}
	switch req.Previous = in.Interpolate == "previous"; {
	case !req.Previous && in.Interpolate != "":
		return badField("interpolate", "%.32q is not \"previous\"; leave it out for straight lines between the points", in.Interpolate)
	case in.Bins == nil && !req.Previous && req.Hold > 0 && (req.Functions|req.Each)&chart.SetOf(chart.TimeWeightedMean, chart.Energy) == 0:
		return badField("hold", "it needs \"interpolate\": \"previous\", energy, time_weighted_mean or bins")
	case (req.Functions | req.Each).Has(chart.Increase) && (req.Previous || in.Bins != nil):
		return badField("functions", "increase goes from each point to the next, so it takes neither interpolate nor bins")
	case (req.Functions | req.Each).Has(chart.Coverage) && (!req.Previous || in.Bins != nil):
		return badField("functions", "coverage is the share of a window in which a value holds, so it needs \"interpolate\": \"previous\", and no bins")
	case in.Bins == nil:
		return nil
	case in.Every != "":
		return badField("bins", "they take the place of windows, so leave out every")
	case (req.Functions | req.Each).Has(chart.TimeWeightedMean):
		return badField("bins", "they group single points, so they have no time_weighted_mean")
	case in.Bins.Width <= 0:
		return badField("bins.width", "it must be a positive number")
	}
	req.Bins, req.Previous = chart.Bins(*in.Bins), false // their field's value holds anyway
	return orBadRequest(series.CheckName([]byte(in.Bins.Of)), "bins.of")
}

// calendar reads every and timezone. Without a zone, only months go by the calendar, which is then that of UTC.
func (in *windowsJSON) calendar() (c chart.Calendar, err error) {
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

// beginWindowed lists a query as running, and returns its windows. release gives back their memory.
func (s *server) beginWindowed(ctx context.Context, w *response, scope *chart.Scope, in *windowsJSON, held bool) (querier Querier, windows chart.Windows, release func(), err error) {
	calendar, err := in.calendar()
	if err == nil && held && !calendar.Even() && (scope.Start == math.MinInt64 || scope.End == math.MaxInt64) {
		err = badField("every", "held values by a calendar need a range between 1730 and 2210")
	}
	if err == nil {
		querier, err = s.querier(scope)
	}
	if err != nil {
		return nil, windows, nil, err
	}
	scope.Client = w.client
	s.showQuery(w, describe(scope))
	if windows, release, err = plan.Windows(ctx, querier, mounted{w, s}.Prepare, scope, calendar); err != nil {
		err = withUnreachable(err, scope)
	}
	return querier, windows, release, err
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
	querier, windows, release, err := s.beginWindowed(r.Context(), w, &req.Scope, &body.windowsJSON, req.Previous)
	if req.Windows = windows; err != nil {
		return err
	}
	answer, err := querier.Aggregate(r.Context(), req)
	release()
	if err != nil {
		return withUnreachable(err, &req.Scope)
	}
	setSpentHeaders(w.Header(), answer.Snapshot, answer.Cost, time.Since(start))
	answer.WithText = body.typeHasText()
	if opts := tableOf(r); opts != nil {
		return s.sendFlat(w, opts, flatAggregates(answer, req.Kinds, body.Type, opts), answer.Release)
	}
	sendTable(s, w, answer, len(answer.T), chartjson.WriteAggregates, arrowio.WriteAggregates, answer.Release)
	return nil
}

// flatAggregates returns a table in which no cell of text can pass for one of numbers. stated is the request's type.
func flatAggregates(a *chart.Aggregates, kinds series.Kinds, stated string, opts *tableOptions) *flat.Table {
	table := flat.OfAggregates(a)
	hasText := slices.ContainsFunc(table.Series, func(s series.Series) bool { return series.IsText(s.Name) })
	switch {
	case stated == "text":
	case opts.wide && (stated == "all" || opts.textColumns || table.KindsCollide()):
		return table.KindsApart()
	case !opts.wide && !a.Functions.ShowKind() && (hasText || a.WithText || kinds == series.NumbersElseText): // whose pages need the same columns
		return table.WithTypes()
	}
	return table
}

// sendTable sends an answer of so many rows, as JSON or as Arrow.
func sendTable[Answer any](s *server, w *response, answer Answer, rows int, asJSON, asArrow func(io.Writer, Answer) error, release func()) {
	format, write := "application/json", asJSON
	if goautoneg.Negotiate(w.request.Header.Get("Accept"), []string{format, arrowio.ContentType}) == arrowio.ContentType {
		format, write = arrowio.ContentType, asArrow
	}
	w.Header().Set("X-Shardline-Points", strconv.Itoa(rows))
	s.sendEncoded(w, format, rows, func(out io.Writer) error { return write(out, answer) }, release)
}

func (s *server) sendEncoded(w *response, format string, rows int, write func(io.Writer) error, release func()) {
	w.Header().Set("Vary", "Accept, Accept-Encoding")
	w.Header().Set("Content-Type", format)
	var chunks source = newStreamSource(func(out io.Writer) { _ = write(out) }) // it fails only if the reader has left
	if rows > smallestCompressed {
		if c := s.compressorFor(w, w.request); c != nil {
			chunks = &compressedSource{from: chunks, compressor: c}
		}
	}
	s.send(w, chunks, release)
}
