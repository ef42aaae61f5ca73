package api

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/series"
)

// export streams raw points. Unlike a chart it cannot be complete before its status is sent, so a later failure
// breaks the connection, and leaves the Arrow stream without its end marker.
func (s *server) export(w *response, r *http.Request) error {
	var body scopeJSON
	if err := s.readJSON(w, r, &body); err != nil {
		return err
	}
	scope, err := body.parse(time.Now())
	if err != nil {
		return err
	}
	querier, err := s.querier(scope)
	if err != nil {
		return err
	}
	defer s.exports.Add(-1)
	if s.exports.Add(1) > maxExports {
		return cluster.Errorf(cluster.Overloaded, "this node is already running %d exports", maxExports)
	}

	buffered := bufio.NewWriterSize(w, 64<<10)
	out, finish := io.Writer(buffered), func() error { return nil }
	if c := s.compressorFor(w, r); c != nil {
		defer c.release()
		c.Reset(buffered)
		out, finish = c, c.Close
	}
	var rows *arrowio.Writer
	err = querier.Export(r.Context(), scope, func(snapshot string) error {
		w.Header().Set("Content-Type", arrowio.ContentType)
		w.Header().Set("X-Shardline-Snapshot", snapshot)
		rows = arrowio.NewWriter(out, arrowio.Header{Snapshot: snapshot, Start: scope.Start, End: scope.End})
		return nil
	}, func(one series.Series, t []int64, v []float64) error {
		return rows.WritePoints(one, t, v)
	})
	if err == nil {
		err = errors.Join(rows.Close(), finish(), buffered.Flush())
	}
	switch {
	case err == nil:
		return nil
	case w.status == 0:
		w.Header().Del("Content-Encoding")
		return withUnreachable(err, scope)
	default:
		s.Log.Warn("export broken off", "client", clientOf(r), "error", err)
		panic(http.ErrAbortHandler)
	}
}
