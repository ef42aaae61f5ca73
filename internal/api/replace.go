package api

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

func parseReplacement(params url.Values) (asked *chart.Replacement, err error) {
	for name, values := range params {
		if len(values) > 1 || values[0] == "" {
			return nil, badField(name, "it needs one value")
		}
	}
	asked = &chart.Replacement{UnchangedSince: params.Get("unchanged_since")}
	if asked.DryRun, err = strconv.ParseBool(cmp.Or(params.Get("dry_run"), "false")); err != nil {
		return nil, badField("dry_run", "it must be true or false")
	}
	if asked.SamePoints, err = strconv.ParseBool(cmp.Or(params.Get("same_points"), "false")); err != nil || asked.SamePoints && asked.UnchangedSince == "" {
		return nil, badField("same_points", "it must be false, or true together with unchanged_since")
	}
	if asked.Baton, err = positiveParam(params, "baton"); err != nil {
		return nil, err
	}
	asked.Renames = asked.Baton != 0 && strings.HasPrefix(params.Get("reason"), chart.RenameReason)
	if params.Has("start") != params.Has("end") {
		return nil, badField("start", "give both start and end, or neither")
	} else if !params.Has("start") {
		return asked, nil
	}
	times, err := chart.ParseRange(chart.BoundOf(params.Get("start")), chart.BoundOf(params.Get("end")), time.Now())
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	asked.Range = &times
	return asked, nil
}

// replace takes an Arrow stream of any length, in bounded memory.
func (s *server) replace(w *response, r *http.Request) error {
	asked, err := parseReplacement(r.URL.Query())
	if err != nil {
		return err
	} else if s.Replace == nil {
		return errNotJoined
	}
	asked.Left, asked.ID = s.senderOf(r).Left, r.Header.Get("X-Shardline-Replacement")
	asked.Repeat = r.Header.Get("X-Shardline-Repeat") == "1"
	in, err := s.open(w, r, noLimit)
	if err != nil {
		return err
	}
	defer in.close()
	in.bePatient()
	defer s.streams.enter(&in.lease)()
	ctx, cancel := whileAwaited(r)
	defer cancel()
	var readerBytes, pointBytes int64
	asked.Reserve = func(bytes int64) error {
		pointBytes = bytes
		if need := readerBytes + pointBytes; need > in.held && !in.tryGrow(need+1<<20) {
			return s.streams.await(ctx, &in.lease, need)
		}
		return nil
	}
	rows, err := arrowio.NewBoundedReader(in, func(bytes int64) error {
		readerBytes += bytes
		return asked.Reserve(pointBytes)
	})
	if err != nil {
		return orBadRequest(err, "body")
	}
	rows.TakesMarkers = s.takesMarkers(ctx)
	allowed := s.Guard.whileValid(r, w.caller, admin, true)
	asked.Next = func() (*chart.Line, series.Type, error) {
		row, err := nextReplacing(rows, in)
		return row, rows.Type, cmp.Or(allowed(), err)
	}
	asked.Record = func(scope *chart.Scope) func(error) { return s.recordReplacement(r, scope) }
	done, err := s.Replace(ctx, asked, min(s.MemoryBytes/4, bulkPartPoints*batch.BytesPerPoint))
	if err == nil {
		w.json(http.StatusOK, done)
	}
	return err
}

func nextReplacing(rows *arrowio.Reader, in *input) (*chart.Line, error) {
	row, err := rows.Next()
	switch {
	case errors.Is(err, io.EOF):
		return nil, cmp.Or(orBadRequest(in.finish(), "body"), io.EOF)
	case err != nil:
		return nil, orBadRequest(err, "body")
	case rows.IsText():
		return &chart.Line{Series: row.Series.Text(), T: row.T, Text: row.Text}, nil
	}
	return row, nil
}

func (s *server) recordReplacement(r *http.Request, scope *chart.Scope) (end func(error)) {
	detail := spellOut(scope)
	if reason := r.URL.Query().Get("reason"); reason != "" {
		detail = fmt.Sprintf("%.300q, %s", reason, detail)
	}
	log := s.Log.With("what", "replace", "who", access.NameIn(r.Context()), "from", r.RemoteAddr, "series", len(scope.Exact), "detail", fmt.Sprintf("%.1000s", detail))
	log.Info("administrative change asked for")
	record := s.Trail.Begin(r.Context(), r.RemoteAddr, "replace", detail)
	return func(err error) {
		if record(err); err != nil {
			log.Warn("administrative change failed", "error", err)
		} else {
			log.Info("administrative change")
		}
	}
}
