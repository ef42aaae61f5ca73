package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	maxDeleteIDBytes = 256
	// progressType is the answer that reports progress, a line at a time.
	progressType  = "application/x-ndjson"
	progressEvery = time.Second
)

// deleteJSON is the body of a delete.
type deleteJSON struct {
	Series []json.RawMessage `json:"series"`
	Start  chart.Bound       `json:"start"`
	End    chart.Bound       `json:"end"`
	DryRun chart.DryRun      `json:"dry_run"`
	ID     string            `json:"id"`
}

type deletedJSON struct {
	Series int64 `json:"series"`
	Points int64 `json:"points"`
	Spared int64 `json:"spared,omitempty"` // only a dry run counts those values
	chart.Range
	Progress *float64 `json:"progress,omitempty"` // not in the last line
}

func (in *deleteJSON) parse(now time.Time) (*chart.Deletion, error) {
	times, err := chart.ParseRange(in.Start, in.End, now)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	scope, err := (&scopeJSON{Series: in.Series}).parse(now)
	if err != nil {
		return nil, err
	}
	if len(scope.Derived) > 0 {
		return nil, badField("series", "a formula has no stored points to delete")
	}
	// An unset variable in a script must not delete everything.
	for _, text := range scope.Selectors {
		if sel, _ := selector.Parse(text); !slices.ContainsFunc(sel, hasValue) {
			return nil, badField("series", `%.100q has no name and no value. To delete from all series, use {__name__=~".+"}`, text)
		}
	}
	if len(in.ID) > maxDeleteIDBytes {
		return nil, badField("id", "it has %d bytes, and the limit is %d", len(in.ID), maxDeleteIDBytes)
	}
	d := &chart.Deletion{Selectors: scope.Selectors, Exact: scope.Exact, Start: times.Start, End: times.End, DryRun: bool(in.DryRun), ID: in.ID}
	digest := xxhash.New()
	_, _ = fmt.Fprintf(digest, "%q %q %q %q", slices.Sorted(slices.Values(d.Selectors)),
		slices.SortedFunc(slices.Values(d.Exact), series.Compare), asAsked(in.Start.Text, d.Start), asAsked(in.End.Text, d.End))
	d.Digest = digest.Sum64()
	return d, nil
}

func hasValue(m selector.Matcher) bool { return !slices.Equal(m.OneOf, []string{""}) }

// asAsked spells a time so that it stays the same in a repeat of the request.
func asAsked(text string, t int64) string {
	if strings.HasPrefix(text, "now") {
		return text
	}
	return fmt.Sprint(t)
}

func (s *server) delete(w *response, r *http.Request) error {
	var body deleteJSON
	d, _, err := readQuery(s, w, r, &body, body.parse)
	if err != nil {
		return err
	}
	run := func(progress func(chart.Deleted)) (chart.Deleted, error) {
		if d.DryRun {
			return s.Delete(r.Context(), d, progress)
		}
		log := s.Log.With("what", "delete", "who", access.NameIn(r.Context()), "from", r.RemoteAddr, "id", d.ID, "selectors", d.Selectors,
			"exact", len(d.Exact), "first_exact", d.Exact[:min(len(d.Exact), 3)], "start", d.Start, "end", d.End)
		log.Info("administrative change asked for")
		end := s.Trail.Begin(r.Context(), r.RemoteAddr, "delete", spellOut(&chart.Scope{Selectors: d.Selectors, Exact: d.Exact, Start: d.Start, End: d.End}))
		done, err := s.Delete(r.Context(), d, progress)
		end(err)
		if err != nil {
			log.Warn("administrative change failed", "series", done.Series, "points", done.Points, "error", err)
		} else {
			log.Info("administrative change", "series", done.Series, "points", done.Points)
		}
		return done, err
	}
	if strings.Contains(r.Header.Get("Accept"), progressType) {
		return s.reportProgress(w, chart.Range{Start: d.Start, End: d.End}, run)
	}
	done, err := run(nil)
	if err == nil {
		w.json(http.StatusOK, deletedJSON{done.Series, done.Points, done.Spared, done.Range, nil})
	}
	return err
}

// spellOut describes a scope for the audit trail.
func spellOut(scope *chart.Scope) string {
	var names []string
	for _, gap := range scope.Whole() {
		names = append(names, gap.Series)
	}
	if len(scope.Derived) > 0 {
		names = append(names, "by formulas of")
	}
	for i := range scope.Derived {
		for _, in := range scope.Derived[i].Inputs {
			names = append(names, cmp.Or(in.Selector, strconv.Quote(in.Field)))
		}
	}
	return fmt.Sprintf("%v: %s", &chart.Range{Start: scope.Start, End: scope.End}, strings.Join(names, " "))
}

// reportProgress writes a line now and then while run works. The last line is the result, or an error.
func (s *server) reportProgress(w *response, asked chart.Range, run func(progress func(chart.Deleted)) (chart.Deleted, error)) error {
	var (
		latest   atomic.Pointer[chart.Deleted]
		done     chart.Deleted
		finished = make(chan error, 1)
	)
	latest.Store(&chart.Deleted{Range: asked})
	go func() {
		var err error
		defer func() { finished <- err }()
		defer s.contain(&err)
		done, err = run(func(so chart.Deleted) { latest.Store(&so) })
	}()
	line := func(body any) {
		w.Header().Set("Content-Type", progressType)
		// A client that has left ends the request's context.
		_ = json.NewEncoder(w).Encode(body)
		_ = w.control.Flush()
	}
	tick := time.NewTicker(progressEvery)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			so := latest.Load()
			line(deletedJSON{so.Series, so.Points, so.Spared, so.Range, &so.Fraction})
		case err := <-finished:
			switch {
			case err == nil:
				line(deletedJSON{done.Series, done.Points, done.Spared, done.Range, nil})
			case w.status == 0:
				return err
			default:
				line(asFailure(err))
			}
			return nil
		}
	}
}
