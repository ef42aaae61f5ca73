// Package influxql serves /query: the part of InfluxQL that Grafana, Telegraf and the influx shell need.
// Whatever it does not implement exactly, it refuses.
package influxql

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Limits of one request.
const (
	maxQueryBytes = 64 << 10
	maxStatements = 64
)

// password matches the end of a query that may hold one, as CREATE USER does.
var password = regexp.MustCompile(`(?is)(password).*`)

// Front is what package api adds to a ResponseWriter.
type Front interface {
	// Client names the sender for fair queueing.
	Client() string
	// Show tells operators what the request asks for.
	Show(asks string)
	// Stream sends what encode writes, and calls release as soon as that is done, however slow the reader is.
	Stream(encode func(io.Writer), release func())
}

// plainFront serves where there is none.
type plainFront struct{ w io.Writer }

func (plainFront) Client() string { return "" }
func (plainFront) Show(string)    {}

func (p plainFront) Stream(encode func(io.Writer), release func()) {
	encode(p.w)
	release()
}

// NewHandler returns the handler of GET and POST /query. No statement changes any data.
func NewHandler(store Store) http.Handler { return handler{store} }

type handler struct{ store Store }

// session runs the statements of one request, all at one snapshot and one value of now().
type session struct {
	store    reader
	client   string
	database string
	policy   string
	now      time.Time
	cells    int           // in its tables
	picks    int           // of its samples
	tags     int           // of their groups
	listed   int           // rows of SHOW statements
	work     time.Duration // of its formulas and stages
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 4*maxQueryBytes) // room for URL escapes
	query, unit, err := parseRequest(r)
	if err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	front, ok := w.(Front)
	if !ok {
		front = plainFront{w}
	}
	front.Show(password.ReplaceAllString(r.FormValue("q"), "$1"))
	s := &session{store: reader{store: h.store}, client: front.Client(), database: r.FormValue("db"), policy: r.FormValue("rp"), now: time.Now()}
	defer s.store.giveBack()

	var results []result
	for _, statement := range query.Statements {
		tables, err := s.run(r.Context(), statement)
		if cluster.Is(err, cluster.Unavailable) || cluster.Is(err, cluster.Overloaded) {
			w.Header().Set("Retry-After", "1")
			writeError(w, http.StatusServiceUnavailable, describe(cluster.AsError(err)))
			return
		}
		if err == nil {
			err = s.spendListed(tables)
		}
		if err != nil && r.FormValue("chunked") == "true" { // some readers of chunks skip errors, and would report no rows
			writeError(w, http.StatusBadRequest, err.Error())
			return
		}
		if err != nil {
			tables = nil
		}
		results = append(results, result{tables: tables, err: err})
	}
	w.Header().Set("Content-Type", "application/json")
	front.Stream(func(out io.Writer) { writeResults(out, results, unit) }, func() {
		results = nil
		s.store.giveBack()
	})
}

// epochUnits maps the epoch parameter to the unit of times in the answer. Zero means RFC 3339.
var epochUnits = map[string]time.Duration{
	"": 0, "rfc3339": 0, "n": time.Nanosecond, "ns": time.Nanosecond,
	"u": time.Microsecond, "µ": time.Microsecond, "us": time.Microsecond,
	"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour,
}

func parseRequest(r *http.Request) (*ql.Query, time.Duration, error) {
	if err := r.ParseForm(); err != nil {
		return nil, 0, fmt.Errorf("read the request: %w", err)
	}
	text := r.FormValue("q")
	if len(text) > maxQueryBytes {
		return nil, 0, fmt.Errorf("the query is %d bytes long, and the limit is %d", len(text), maxQueryBytes)
	}
	unit, ok := epochUnits[r.FormValue("epoch")]
	if !ok {
		return nil, 0, fmt.Errorf("epoch %q is not one of ns, u, ms, s, m and h", r.FormValue("epoch"))
	}
	var values map[string]any
	if params := r.FormValue("params"); params != "" {
		decoder := json.NewDecoder(strings.NewReader(params))
		decoder.UseNumber()
		if err := decoder.Decode(&values); err != nil {
			return nil, 0, fmt.Errorf("params is not a JSON object: %w", err)
		}
	}
	if err := price(text, values); err != nil {
		return nil, 0, err
	}
	parser := ql.NewParser(strings.NewReader(text))
	parser.SetParams(values)
	query, err := parser.ParseQuery()
	switch {
	case err != nil:
		return nil, 0, fmt.Errorf("error parsing query: %w", err)
	case len(query.Statements) == 0:
		return nil, 0, fmt.Errorf("missing required parameter %q", "q")
	case len(query.Statements) > maxStatements:
		return nil, 0, fmt.Errorf("the query has %d statements, and the limit is %d", len(query.Statements), maxStatements)
	}
	return query, unit, nil
}

func (s *session) run(ctx context.Context, statement ql.Statement) ([]table, error) {
	switch st := statement.(type) {
	case *ql.SelectStatement:
		return s.selectPoints(ctx, st)
	case *ql.ShowDatabasesStatement:
		return s.showDatabases(ctx)
	case *ql.ShowRetentionPoliciesStatement:
		return s.showRetentionPolicies(ctx, st)
	case *ql.ShowMeasurementsStatement:
		return s.showMeasurements(ctx, st)
	case *ql.ShowFieldKeysStatement:
		return s.showFieldKeys(ctx, st)
	case *ql.ShowTagKeysStatement:
		return s.showTagKeys(ctx, st)
	case *ql.ShowTagValuesStatement:
		return s.showTagValues(ctx, st)
	case *ql.ShowSeriesStatement:
		return s.showSeries(ctx, st)
	case *ql.CreateDatabaseStatement:
		if st.RetentionPolicyCreate {
			return nil, refuse("CREATE DATABASE ... WITH is not supported: retention is set with `shardline admin`")
		}
		return nil, nil // a database is a label, and exists once a point has it
	}
	return nil, refuse("this statement is not supported; Shardline answers SELECT, CREATE DATABASE and " +
		"SHOW DATABASES, RETENTION POLICIES, MEASUREMENTS, FIELD KEYS, TAG KEYS, TAG VALUES and SERIES")
}

func refuse(format string, args ...any) error {
	return cluster.Errorf(cluster.BadRequest, format, args...)
}

// describe puts the unreachable ranges into the message, since InfluxDB's clients show nothing else.
func describe(e *cluster.Error) string {
	const shown = 5
	text := string(e.Code) + ": " + e.Message
	for _, gap := range e.Unreachable[:min(len(e.Unreachable), shown)] {
		text += fmt.Sprintf("; %s from %s to %s", gap.Series,
			time.Unix(0, gap.Start).UTC().Format(time.RFC3339), time.Unix(0, gap.End).UTC().Format(time.RFC3339))
	}
	if len(e.Unreachable) > shown {
		text += fmt.Sprintf("; and %d more ranges", len(e.Unreachable)-shown)
	}
	return text
}
