package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/munnerz/goautoneg"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/zones"
)

// maxColumns keeps a table's empty cells from being nearly all of it. It is also what a spreadsheet takes.
const maxColumns = 16 << 10

// tableOptions say how an answer is to be a plain table.
type tableOptions struct {
	flat.Format
	wide bool
	// The table has columns for these even if the answer has no such series, so that its pages can be joined.
	labels, fields []string
	textColumns    bool
}

type tableKey struct{}

// tableOf returns nil unless a request asks for a plain table.
func tableOf(r *http.Request) *tableOptions {
	if opts, ok := r.Context().Value(tableKey{}).(*tableOptions); ok {
		return opts
	}
	accept := r.Header.Get("Accept")
	if strings.Contains(accept, "/csv") && strings.HasSuffix(goautoneg.Negotiate(accept, slices.Concat(chartFormats, []string{flat.CSVType, "application/csv"})), "/csv") {
		return new(tableOptions)
	}
	return nil
}

// table serves a query under a name such as aggregate.csv. A GET has the members of its body as parameters.
func (s *server) table(w *response, r *http.Request) error {
	kind, ending, _ := strings.Cut(r.PathValue("name"), ".")
	serve := map[string]handler{"chart": s.chart, "aggregate": s.aggregate, "states": s.states, "export": s.export}[kind]
	if serve == nil || ending != "csv" && ending != "arrows" {
		return failf(http.StatusNotFound, "a table is chart, aggregate, states or export, followed by .csv or .arrows")
	}
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return badField("query string", "%v", err)
	}
	opts, err := takeTableOptions(params)
	if err != nil {
		return err
	} else if opts.Arrow = ending == "arrows"; opts.wide && kind != "aggregate" {
		return badField("wide", "only the series of an aggregate share their rows")
	}
	r = r.WithContext(context.WithValue(r.Context(), tableKey{}, opts))
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		body, err := bodyOf(params)
		if err != nil {
			return err
		}
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	case http.MethodPost:
		for name := range params {
			return badField("query string", "%.32q belongs in the body of a POST", name)
		}
	default:
		w.Header().Set("Allow", "GET, POST")
		return failf(http.StatusMethodNotAllowed, "a table takes GET or POST")
	}
	return serve(w, r)
}

// takeTableOptions removes the parameters that are no members of a query.
func takeTableOptions(params url.Values) (opts *tableOptions, err error) {
	opts = &tableOptions{labels: params["label"], fields: params["field"]}
	if opts.wide, err = strconv.ParseBool(cmp.Or(params.Get("wide"), "false")); err != nil {
		return nil, badField("wide", "it must be true or false")
	}
	if opts.textColumns, err = strconv.ParseBool(cmp.Or(params.Get("text_columns"), "false")); err != nil {
		return nil, badField("text_columns", "it must be true or false")
	}
	if opts.Zone, err = zones.Parse(cmp.Or(params.Get("zone"), "UTC")); err != nil {
		return nil, badField("zone", "%v", err)
	}
	for _, name := range []string{"label", "field", "text_columns", "wide", "zone", "u", "p"} {
		params.Del(name)
	}
	return opts, nil
}

// commaLists are the members whose items a parameter separates with commas.
var commaLists = []string{"functions", "by", "fields"}

func bodyOf(params url.Values) ([]byte, error) {
	body := map[string]any{}
	for name, values := range params {
		items := []any{}
		for _, value := range values {
			switch {
			case value != strings.ToValidUTF8(value, ""):
				return nil, badField("query string", "it is not UTF-8")
			case slices.Contains(commaLists, name):
				for item := range strings.FieldsFuncSeq(value, func(r rune) bool { return r == ',' }) {
					items = append(items, item)
				}
			case name != "series" && (value == "true" || value == "false"), strings.HasPrefix(value, "{") && strings.Contains(value, ":") && json.Valid([]byte(value)):
				items = append(items, json.RawMessage(value))
			default:
				items = append(items, value)
			}
		}
		switch {
		case name == "series" || slices.Contains(commaLists, name):
			body[name] = items
		case len(items) > 1:
			return nil, badField("query string", "%.32q comes twice", name)
		default:
			body[name] = items[0]
		}
	}
	return json.Marshal(body)
}

func sortedUnion(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// setLabels completes the layout of a table of some series.
func (o *tableOptions) setLabels(w *response, layout *flat.Layout, all []series.Series) error {
	layout.Labels = sortedUnion(o.labels, flat.LabelsOf(all))
	if err := checkColumns(len(layout.Labels) + len(layout.Columns)); err != nil {
		return err
	}
	return w.meter.Take(w.request.Context(), o.ColumnBytes(layout.Labels))
}

func checkColumns(n int) error {
	if n > maxColumns {
		return badField("series", "their table would have %d columns, and the limit is %d", n, maxColumns)
	}
	return nil
}

func (o *tableOptions) contentType() string {
	if o.Arrow {
		return arrowio.ContentType
	}
	return flat.CSVType + "; charset=utf-8"
}

// sendFlat sends an answer as a plain table.
func (s *server) sendFlat(w *response, opts *tableOptions, table *flat.Table, release func()) (err error) {
	if opts.wide {
		fields := sortedUnion(opts.fields, flat.NamesOf(table.Series))
		if err = checkColumns(len(fields) * (len(table.Columns) - 1)); err == nil {
			err = w.meter.Take(w.request.Context(), opts.ColumnBytes(fields)*int64(len(table.Columns)-1))
		}
		if err == nil {
			table = table.Widen(fields)
		}
	}
	if err == nil {
		err = opts.setLabels(w, &table.Layout, table.Series)
	}
	if err != nil {
		release()
		return err
	}
	rows := 0
	for i := range table.Series {
		rows += table.Block(i).Rows
	}
	w.Header().Set("X-Shardline-Rows", strconv.Itoa(rows))
	s.sendEncoded(w, opts.contentType(), rows, func(out io.Writer) error { return table.Write(opts.NewWriter(out, &table.Layout)) }, release)
	return nil
}
