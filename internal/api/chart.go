package api

import (
	"cmp"
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"time"

	"github.com/munnerz/goautoneg"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

var chartFormats = []string{"application/json", arrowio.ContentType, compact.ContentType}

func (s *server) chart(w *response, r *http.Request) error {
	var body chartJSON
	req, start, err := readQuery(s, w, r, &body, body.parse)
	if err != nil {
		return err
	}
	format := cmp.Or(goautoneg.Negotiate(r.Header.Get("Accept"), chartFormats), chartFormats[0])
	table := tableOf(r)
	if table != nil {
		if format = flat.CSVType; req.Neighbours || req.GapNanos > 0 {
			return badField("body", "a table has no place for gaps or neighbours")
		}
	}
	if err := body.parseCompact(req, format); err != nil {
		return err
	}
	querier, err := s.querier(req.Reach())
	if err != nil {
		return err
	}
	req.Client = w.client
	s.showQuery(w, describe(&req.Scope))
	others := s.charts.Add(1) - 1
	answer, err := querier.Chart(r.Context(), req)
	s.charts.Add(-1)
	s.observeChart(w, req, answer, err, time.Since(start))
	if err != nil {
		return withUnreachable(err, req.Reach())
	}
	if body.Gaps == autoGaps {
		for i := range answer.Lines {
			answer.Lines[i].KeepOutages(req.GapNanos)
		}
	}

	w.Header().Set("X-Shardline-Time", strconv.FormatInt(start.UnixNano(), 10))
	points := setCostHeaders(w.Header(), answer, time.Since(start))
	if table != nil {
		return s.sendFlat(w, table, flat.OfChart(answer), answer.Release)
	}
	w.Header().Set("Vary", "Accept, Accept-Encoding")
	w.Header().Set("Content-Type", format)
	var chunks source
	switch format {
	case compact.ContentType:
		chunks = newCompactSource(w.Header(), &body, req, answer)
	case arrowio.ContentType:
		chunks = newArrowSource(answer, req.GapNanos > 0)
	default:
		chunks = &jsonSource{chunks: chartjson.Split(answer, req.GapNanos > 0), width: encoders(int(others)), onCore: answer.OnCore}
	}
	if points > smallestCompressed && format != compact.ContentType {
		if c := s.compressorFor(w, r); c != nil {
			chunks = &compressedSource{from: chunks, compressor: c}
		}
	}
	s.send(w, chunks, answer.Release)
	return nil
}

// encoders returns how many chunks of an answer to encode at once: several if cores are idle, since that
// shortens the wait, but not under load, since it costs CPU.
func encoders(otherCharts int) int {
	return min(max(runtime.GOMAXPROCS(0)/(2*otherCharts+1), 1), 4)
}

// withUnreachable makes sure that an unavailable answer names ranges: if nothing narrower is known, all of them.
// Otherwise it adds those that were not checked.
func withUnreachable(err error, scope *chart.Scope) error {
	f := asFailure(err)
	list := func(gaps []cluster.Gap) (listed []unreachable) {
		for _, gap := range gaps {
			listed = append(listed, unreachable(gap))
		}
		return listed
	}
	switch {
	case f.Code != string(cluster.Unavailable):
	case len(f.Unreachable) == 0:
		f.Unreachable = list(scope.Whole())
	default:
		f.Unchecked = list(scope.Unchecked(cluster.AsError(err)))
	}
	return f
}

// setCostHeaders returns the number of points in the answer.
func setCostHeaders(h http.Header, answer *chart.Answer, took time.Duration) int64 {
	var raw, points, patched int64
	for i := range answer.Lines {
		raw, points = raw+answer.Lines[i].RawPoints, points+int64(answer.Lines[i].Len())
		if answer.Lines[i].Patch != nil {
			patched++
		}
	}
	set := func(name string, n int64) { h[name] = []string{strconv.FormatInt(n, 10)} }
	set("X-Shardline-Raw-Points", raw)
	set("X-Shardline-Points", points)
	set("X-Shardline-Patched", patched)
	setSpentHeaders(h, answer.Snapshot, answer.Cost, took)
	return points
}

func setSpentHeaders(h http.Header, snapshot string, cost chart.Cost, took time.Duration) {
	set := func(name string, n int64) { h[name] = []string{strconv.FormatInt(n, 10)} }
	set("X-Shardline-Rounds", int64(cost.Rounds))
	set("X-Shardline-Requests", int64(cost.Requests))
	set("X-Shardline-Nodes", int64(cost.Nodes))
	set("X-Shardline-Hedges", int64(cost.Hedges))
	set("X-Shardline-Moved-Bytes", cost.MovedBytes)
	set("X-Shardline-Reserved-Bytes", cost.ReservedBytes)
	h.Set("X-Shardline-Snapshot", snapshot)
	h.Set("Server-Timing", fmt.Sprintf("query;dur=%.3f", took.Seconds()*1000))
}

// observeChart counts a chart's wait, and keeps what the log will say of it if it proves slow.
func (s *server) observeChart(w *response, req *chart.Request, answer *chart.Answer, err error, took time.Duration) {
	class, outcome := rangeClass(req.Start, req.End), "ok"
	if err != nil {
		outcome = asFailure(err).Code
	}
	s.metrics.chartWait.WithLabelValues(class, outcome).Observe(took.Seconds())
	w.details = []any{"outcome", outcome, "computed_in", took, "method", req.Method, "points", req.Points, "grid", req.Grid}
	if err == nil {
		w.details = append(w.details, "series", len(answer.Lines), "rounds", answer.Cost.Rounds, "nodes", answer.Cost.Nodes,
			"hedges", answer.Cost.Hedges, "moved_bytes", answer.Cost.MovedBytes, "admitted_in", answer.Cost.Waits.Admission,
			"waits", answer.Cost.Waits.Rounded(), "longest_call", answer.Cost.Longest)
	}
}
