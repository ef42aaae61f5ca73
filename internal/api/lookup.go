package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

func (s *server) readLookup(w *response, r *http.Request) (scope *chart.Scope, limit int, err error) {
	text := strings.ReplaceAll(r.URL.RawQuery, "%7e", "~")
	err = s.parseQuery(w, isWeighty([]byte(text), "%7E"), func(p *parsing) (err error) {
		scope, limit, err = parseLookup(r, p)
		return err
	})
	return scope, limit, err
}

func parseLookup(r *http.Request, p *parsing) (scope *chart.Scope, limit int, err error) {
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, 0, badField("query string", "%v", err)
	}
	scope, err = parseSettings(params.Get("start"), params.Get("end"), params.Get("snapshot"), params.Get("timeout"), time.Now())
	if err != nil {
		return nil, 0, err
	}
	selectors := selectorList{scope: scope, parsing: p}
	for _, text := range slices.Concat(params["match"], params["match[]"]) {
		if err := selectors.add(text, "match"); err != nil {
			return nil, 0, err
		}
	}
	if len(scope.Selectors) == 0 {
		scope.Selectors = []string{chart.EverySeries}
	}
	scope.Namesakes = scope.IsEverything()
	if err := selectors.narrow(params.Get("within")); err != nil {
		return nil, 0, err
	}
	if err := setKinds(scope, params.Get("type"), series.NumbersAndText); err != nil {
		return nil, 0, err
	}
	scope.Spared, err = strconv.ParseBool(cmp.Or(params.Get("held"), "false"))
	if err != nil {
		return nil, 0, badField("held", "it must be true or false")
	}
	limit = defaultListed
	if params.Has("limit") {
		limit, err = strconv.Atoi(params.Get("limit"))
		if err != nil || limit < 1 || limit > maxListed {
			return nil, 0, badField("limit", "it must be an integer from 1 to %d", maxListed)
		}
	}
	return scope, limit, nil
}

// find returns the first limit series of a scope, and whether there are more.
func (s *server) find(w *response, r *http.Request, scope *chart.Scope, limit int) (found *chart.Listing, more bool, err error) {
	querier, err := s.querier(scope)
	if err != nil {
		return nil, false, err
	}
	scope.Client = w.client
	s.showQuery(w, describe(scope))
	found, err = querier.List(r.Context(), scope, limit+1)
	if err != nil {
		return nil, false, withUnreachable(err, scope)
	}
	more = len(found.Series) > limit
	found.Series = found.Series[:min(len(found.Series), limit)]
	return found, more, nil
}

func (s *server) listSeries(w *response, r *http.Request) error {
	scope, limit, err := s.readLookup(w, r)
	if err != nil {
		return err
	}
	found, more, err := s.find(w, r, scope, limit)
	if err != nil {
		return err
	}
	token, _ := json.Marshal(found.Snapshot) // a string always encodes
	w.Header().Set("Content-Type", "application/json")
	s.send(w, &seriesSource{head: fmt.Sprintf(`{"snapshot":%s,"truncated":%t,"series":[`, token, more), rest: found.Series}, found.Release)
	return nil
}

// seriesSource encodes a list of series.
type seriesSource struct {
	head string // what precedes the next series
	rest []series.Series
	done bool
}

func (s *seriesSource) next() *bytes.Buffer {
	if s.done {
		return nil
	}
	b := buffers.get()
	for ; len(s.rest) > 0 && b.Len() < 128<<10; s.head, s.rest = ",", s.rest[1:] {
		b.Write(append(chartjson.AppendSeries(append(append(b.AvailableBuffer(), s.head...), '{'), s.rest[0]), '}'))
	}
	s.done = len(s.rest) == 0
	if s.done {
		b.WriteString(strings.TrimSuffix(s.head, ",") + "]}\n")
	}
	return b
}

func (s *seriesSource) close() { s.rest = nil }

func (s *server) listLabels(w *response, r *http.Request) error {
	reduce := chart.Reduction{DropName: true, Others: chart.BlankOthers}
	return s.listDistinct(w, r, "labels", reduce, func(one series.Series, seen map[string]bool) {
		for name := range series.Labels(one.Device) {
			seen[name] = true
		}
	})
}

// listValues takes the label from the path or from a parameter, since a browser cannot put "." or ".." in a path.
func (s *server) listValues(w *response, r *http.Request) error {
	label := cmp.Or(r.PathValue("name"), r.URL.Query().Get("label"))
	if label == "" {
		return badField("label", "name a label, or __name__")
	}
	reduce := chart.Reduction{DropName: label != series.NameLabel, Keep: []string{label}, Others: chart.DropOthers}
	return s.listDistinct(w, r, "values", reduce, func(one series.Series, seen map[string]bool) {
		if label == series.NameLabel {
			seen[series.Field(one.Name)] = true
		} else if value := series.Value(one.Device, label); value != "" {
			seen[value] = true
		}
	})
}

// listDistinct answers with the sorted strings that collect finds in the matching series, once reduced.
func (s *server) listDistinct(w *response, r *http.Request, key string, reduce chart.Reduction,
	collect func(series.Series, map[string]bool),
) error {
	scope, limit, err := s.readLookup(w, r)
	if err != nil {
		return err
	}
	scope.Reduce = reduce
	if after := r.URL.Query().Get("after"); after != "" && !reduce.DropName {
		scope.After = &chart.Place{Series: series.Series{Name: after}.Text()}
	} else if after != "" && len(reduce.Keep) > 0 {
		scope.After = &chart.Place{Series: series.Series{Device: series.NewDevice(map[string]string{reduce.Keep[0]: after})}}
	}
	found, more, err := s.find(w, r, scope, maxListed)
	if err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, one := range found.Series {
		collect(one, seen)
	}
	list := slices.AppendSeq([]string{}, maps.Keys(seen))
	slices.Sort(list)
	s.sendListed(w, map[string]any{"snapshot": found.Snapshot, key: list[:min(len(list), limit)], "truncated": more || len(list) > limit}, found.Release)
	return nil
}

// sendListed sends an answer that is made of strings, and then releases its listing.
func (s *server) sendListed(w *response, answer map[string]any, release func()) {
	text, _ := json.Marshal(answer) // strings always encode
	w.Header().Set("Content-Type", "application/json")
	s.send(w, newStreamSource(func(out io.Writer) {
		for chunk := range slices.Chunk(append(text, '\n'), 128<<10) {
			if _, err := out.Write(chunk); err != nil {
				return
			}
		}
	}), release)
}
