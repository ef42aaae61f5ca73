package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// exports counts the exports in progress. The last few places are for clients that have few.
type exports struct {
	mu       sync.Mutex
	total    int
	byClient map[string]int
}

// enter waits a moment for a place, as the exports that an outage has held up all end soon after it.
func (e *exports) enter(ctx context.Context, rt sched.Runtime, client string) error {
	const patience = chart.DefaultTimeout / tuning.WaitShare / 2
	for began := rt.Now(); ; {
		err := e.add(client)
		if err == nil || rt.Now()-began >= patience || sched.Sleep(ctx, rt, patience/16) != nil {
			return err
		}
	}
}

func (e *exports) add(client string) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.total >= maxExports+spareExports || e.total >= maxExports && e.byClient[client] >= spareExports {
		return cluster.Errorf(cluster.Overloaded, "this node is already running %d exports", e.total)
	}
	if e.byClient == nil {
		e.byClient = map[string]int{}
	}
	e.byClient[client]++
	e.total++
	return nil
}

func (e *exports) remove(client string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.total--
	e.byClient[client]--
	if e.byClient[client] == 0 {
		delete(e.byClient, client)
	}
}

func (e *exports) count() int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return int64(e.total)
}

// placeOf reads the last point of an export that broke off. It is in the URL because older nodes refuse unknown fields.
func placeOf(text string, scope *chart.Scope) (*chart.Place, error) {
	if text == "" {
		return nil, nil
	}
	var last struct {
		Name   string            `json:"name"`
		Labels map[string]string `json:"labels"`
		T      int64             `json:"t"`
		Type   string            `json:"type"`
	}
	if err := decodeStrictly([]byte(text), &last, "after"); err != nil {
		return nil, err
	}
	if last.Name == "" || scope.Snapshot == "" || last.T < scope.Start || last.T >= scope.End {
		return nil, badField("after", "it needs a name, a time within the range, and the export's snapshot")
	}
	last.Name += marksByType[last.Type]
	return &chart.Place{Series: series.Series{Name: last.Name, Device: series.NewDevice(last.Labels)}, T: last.T}, nil
}

// export streams raw points. Unlike a chart it cannot be complete before its status is sent, so a later failure
// breaks the connection, and leaves the Arrow stream without its end marker.
func (s *server) export(w *response, r *http.Request) error {
	body := scopeJSON{Type: r.URL.Query().Get("type")} // where an older node ignores it
	onlyMarkers := body.Type == "stale"
	if onlyMarkers {
		body.Type = ""
	}
	scope, _, err := readQuery(s, w, r, &body, body.parse)
	if err != nil {
		return err
	}
	if scope.Namesakes = scope.IsEverything(); onlyMarkers {
		scope.Kinds = series.OnlyStale
	}
	querier, err := s.querier(scope)
	if err != nil {
		return err
	}
	scope.Client, scope.Types = w.client, r.URL.Query().Get("types") == "true"
	if scope.NamesMarkers() && (!scope.Types || tableOf(r) != nil) { // or they would pass for zeros
		return badField("type", "stale markers come only in an export as Arrow, with types=true")
	}
	if scope.After, err = placeOf(r.URL.Query().Get("after"), scope); err != nil {
		return err
	}
	if r.URL.Query().Get("renew") == "true" {
		if err := querier.Renew(r.Context(), scope); err != nil {
			return withUnreachable(err, scope)
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	s.showQuery(w, describe(scope))
	if err := s.exports.enter(r.Context(), s.Runtime, scope.Client); err != nil {
		return err
	}
	defer s.exports.remove(scope.Client)
	s.Trail.Note(r.Context(), r.RemoteAddr, "export", spellOut(scope))
	return s.streamExport(w, r, querier, scope, scope.Kinds != series.OnlyNumbers || body.namesText(scope))
}

func (s *server) streamExport(w *response, r *http.Request, querier Querier, scope *chart.Scope, mayHaveText bool) (err error) {
	var layout *flat.Layout
	table := tableOf(r)
	if table != nil {
		if layout, err = table.exportLayout(w, r, querier, scope); err != nil {
			return err
		}
	}
	buffered := bufio.NewWriterSize(w, 64<<10)
	out, finish := io.Writer(buffered), func() error { return nil }
	if c := s.compressorFor(w, r); c != nil {
		defer c.release()
		c.Reset(buffered)
		out, finish = c, c.Close
	}
	var rows textRows
	if mayHaveText {
		scope.Text = &rows
	}
	// A client resumes a broken export, and only its snapshot can keep it from doing so with a narrower scope.
	allowed := s.Guard.whileValid(r, w.caller, reader, s.SnapshotsNameScopes != nil && s.SnapshotsNameScopes())
	err = querier.Export(r.Context(), scope, func(snapshot string) error {
		if w.Header().Set("X-Shardline-Snapshot", snapshot); table != nil {
			w.Header().Set("Content-Type", table.contentType())
			layout.Snapshot = snapshot
			rows.rowWriter = table.newExportRows(out, layout, rows.integers, rows.text)
			return nil
		}
		w.Header().Set("Content-Type", arrowio.ContentType)
		header := arrowio.Header{Snapshot: snapshot, Start: scope.Start, End: scope.End, Types: scope.Types, Text: rows.text, Integers: rows.integers && scope.Types}
		rows.rowWriter = arrowio.NewExportWriter(arrowio.NewAnswerWriter(out, header))
		return nil
	}, func(one series.Series, t []int64, v []float64) error {
		if err := allowed(); err != nil {
			return err
		}
		name, as := series.CutMark(one.Name)
		return rows.WriteTyped(series.Series{Name: name, Device: one.Device}, as, t, v)
	})
	if err == nil {
		err = errors.Join(rows.Close(), finish(), buffered.Flush())
	}
	switch {
	case err == nil:
		return nil
	case w.status == 0 || w.held.holding():
		w.Header().Del("Content-Encoding")
		return withUnreachable(err, scope)
	default:
		if table != nil && !table.Arrow { // a proxy may hide that the connection broke
			_, _ = io.WriteString(buffered, table.BrokenEnd())
			_ = errors.Join(buffered.Flush(), w.control.Flush())
		}
		s.Log.Warn("export broken off", "client", scope.Client, "error", err)
		panic(http.ErrAbortHandler)
	}
}
