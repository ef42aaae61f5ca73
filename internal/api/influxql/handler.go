// Package influxql serves /query: the part of InfluxQL that Grafana, Telegraf and the influx shell need.
// It translates statements for package plan. Whatever it does not implement exactly, it refuses.
package influxql

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"sync"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/plan"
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
	// Prepare is a plan.Prepare.
	Prepare(ctx context.Context, bytes int64, step func()) (release func(), err error)
	// Stream sends what encode writes, and calls release as soon as that is done, however slow the reader is.
	Stream(encode func(io.Writer), release func())
}

// plainFront serves where there is none.
type plainFront struct{ w io.Writer }

func (plainFront) Client() string { return "" }
func (plainFront) Show(string)    {}

func (plainFront) Prepare(_ context.Context, _ int64, step func()) (func(), error) {
	step()
	return func() {}, nil
}

func (p plainFront) Stream(encode func(io.Writer), release func()) {
	encode(p.w)
	release()
}

// NewHandler returns the handler of GET and POST /query. No statement changes any data.
func NewHandler(store plan.Store) http.Handler { return handler{store} }

type handler struct{ store plan.Store }

// session translates the statements of one request.
type session struct {
	*plan.Session
	front      Front
	database   string
	policy     string
	listed     int                 // rows of SHOW statements
	textFields map[string][]string // of the statement at hand: the measurements in which a name of WHERE is one
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 4*maxQueryBytes) // room for URL escapes
	front, ok := w.(Front)
	if !ok {
		front = plainFront{w}
	}
	req, err := readRequest(r)
	if err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	var query *ql.Query
	release, busy := front.Prepare(r.Context(), req.bytes, func() { query, err = req.parse() })
	if busy != nil {
		writeRetry(w, cluster.AsError(busy))
		return
	}
	release = sync.OnceFunc(release)
	defer release()
	if err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	front.Show(password.ReplaceAllString(r.FormValue("q"), "$1"))
	s := &session{Session: plan.NewSession(h.store, front.Client(), front.Prepare, time.Now()), front: front, database: r.FormValue("db"), policy: r.FormValue("rp")}
	defer s.Release()

	var results []result
	asCSV := wantsCSV(r)
	for _, statement := range query.Statements {
		tables, err := s.run(r.Context(), statement)
		if s.Unreached() != nil {
			continue
		}
		if cluster.Is(err, cluster.Overloaded) {
			writeRetry(w, cluster.AsError(err))
			return
		}
		if err == nil {
			err = s.spendListed(tables)
		}
		if err != nil && (asCSV || r.FormValue("chunked") == "true") { // CSV has no place for it, and some readers of chunks would skip it
			writeError(w, http.StatusBadRequest, err.Error())
			return
		}
		if err != nil {
			tables = nil
		}
		results = append(results, result{tables: tables, err: err})
	}
	if s.Unreached() != nil {
		writeRetry(w, s.Unreached())
		return
	}
	release()
	format, write := "application/json", writeResults
	if asCSV {
		format, write = csvType, writeCSV
	} else if wantsMsgpack(r) {
		format, write = msgpackType, writeMsgpack
	}
	w.Header().Set("Content-Type", format)
	w.Header().Add("Vary", "Accept")
	front.Stream(func(out io.Writer) { write(out, results, req.unit) }, func() {
		results = nil
		s.Release()
	})
}

func (s *session) run(ctx context.Context, statement ql.Statement) ([]plan.Table, error) {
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
