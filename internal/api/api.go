// Package api is the HTTP face of a node. It parses requests, bounds what they may hold, and encodes answers.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/api/activity"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Querier reads points. *gateway.Gateway is one.
type Querier interface {
	Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error)
	Aggregate(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error)
	States(ctx context.Context, req *chart.StatesRequest) (*chart.States, error)
	Fold(ctx context.Context, req *fold.Request) (*fold.Answer, error)
	List(ctx context.Context, scope *chart.Scope, limit int) (*chart.Listing, error)
	Renew(ctx context.Context, scope *chart.Scope) error
	Export(ctx context.Context, scope *chart.Scope, begin func(snapshot string) error,
		emit func(s series.Series, t []int64, v []float64) error) error
}

// Backend is the node behind the API.
type Backend struct {
	Querier Querier
	Writer  write.Cluster
	// Fields returns stored holds and units.
	Fields func(ctx context.Context, scope *chart.Scope) (*chart.Fields, error)
	// Seal returns once every point acknowledged before the call is in slice files.
	Seal func(ctx context.Context) error
	// Leaderless, if set, returns an error that names a group which has no leader, or nil.
	Leaderless func(ctx context.Context) error
	// Delete deletes or counts points. It calls progress, if that is not nil.
	Delete func(ctx context.Context, d *chart.Deletion, progress func(chart.Deleted)) (chart.Deleted, error)
	// Replace, if set, replaces or counts points. It holds about so many bytes of them at a time.
	Replace func(ctx context.Context, r *chart.Replacement, stepBytes int64) (chart.Replaced, error)
	Batons  Batons // may be nil
	// Groups returns the number of home groups, or zero while the node does not know its cluster.
	// Until then no query or write is sent.
	Groups func() int
	// Homes, if set, says where writes go. Otherwise they go by the hash of their devices.
	Homes func() cluster.Homes
	// LacksMarkers, if set, reports that the cluster is known to have a version without stale markers. They are then skipped.
	LacksMarkers func() bool
	// CatchUp, which must be set with that, returns once the node knows the version that the cluster had at the call.
	CatchUp func(context.Context) error
	// SnapshotsNameScopes, if set, reports that the cluster is known to refuse a member's snapshot once their scope has changed.
	SnapshotsNameScopes func() bool
	// ListsFields is as in write.Way.
	ListsFields func() bool
	// Health and Ready return nil, or the reason for a 503.
	Health, Ready func(ctx context.Context) error
	// Silent, if set, names the nodes that this one cannot reach.
	Silent func() []string
}

// Config is what the API runs on. Only Backend is required.
type Config struct {
	Backend
	// Guard decides who may make a request. The default has no tokens.
	Guard *Guard
	// Provider, Boards and Trail may each be nil.
	Provider *accounts.Provider
	Boards   *accounts.Boards
	Trail    *accounts.Trail
	// Rules is nil while the node does not run.
	Rules Rules
	// Gateways is nil while the node has no cluster.
	Gateways Gateways
	// MemoryBytes is what the write requests in progress may hold together. The default is 512 MiB.
	MemoryBytes int64
	// Line is where writes wait for Writer. The default is for two cores, and holds half of MemoryBytes.
	Line *write.Line
	// Spare lowers that while the heap is short: see memory.Share.
	Spare tuning.Spare
	// Runtime is the clock on which requests wait for memory. The default is sched.Real.
	Runtime sched.Runtime
	// Turns, if set, shares the cores between parsing large writes and the node's other work.
	Turns *gate.Cores
	// SlowQuery is the wait above which a request is logged. The default is one second.
	SlowQuery time.Duration
	// RefusalsEvery is the time that one line of the log sums refusals for. The default is ten seconds.
	RefusalsEvery time.Duration
	// Activity is told of every request that needs a token.
	Activity *activity.Tracker
	// Strings is what becomes of string fields in a write that does not say: "skip", "refuse", or by default "store".
	Strings string
	// SpoolDir takes the answers of slow readers, in files that have no name. The default is os.TempDir.
	SpoolDir string
	// SpoolSpace, if set, returns how many more bytes that disk can take before anything else must wait for space.
	SpoolSpace func() int64
	Version    string
	Log        *slog.Logger
	// Metrics gains the API's own metrics, and is served at /metrics.
	Metrics *prometheus.Registry

	// These are given the whole path, after the token is checked.
	Admin    http.Handler // /api/v1/admin/, except seal, delete and replace
	InfluxQL http.Handler // /query; a read token is enough
	Page     http.Handler // every other GET outside /api/; needs no token
}

// New returns the handler of all HTTP requests. It sets deadlines on bodies and answers itself, so the
// http.Server needs only ReadHeaderTimeout and IdleTimeout, and must have no ReadTimeout or WriteTimeout.
func New(cfg Config) Handler { return Handler{newServer(cfg)} }

// Route is a path, a method that it takes, and the scope that it needs: no, read, write or admin.
type Route struct{ Path, Method, Needs string }

// Routes lists all that New serves.
func Routes() []Route { return newServer(Config{}).routes }

func newServer(cfg Config) *server {
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, 512<<20)
	cfg.Runtime = cmp.Or(cfg.Runtime, sched.Real)
	cfg.SlowQuery = cmp.Or(cfg.SlowQuery, time.Second)
	cfg.Version = cmp.Or(cfg.Version, "dev")
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.Metrics = cmp.Or(cfg.Metrics, prometheus.NewRegistry())
	cfg.Guard = cmp.Or(cfg.Guard, NewGuard(Tokens{}, nil))
	cfg.Activity = cmp.Or(cfg.Activity, activity.NewTracker(cfg.Runtime))
	if cfg.LacksMarkers == nil {
		cfg.LacksMarkers = func() bool { return false }
	}
	if cfg.Line == nil {
		cfg.Line = write.NewLine(cfg.Runtime, 2, memory.Share{Most: cfg.MemoryBytes / 2, Spare: cfg.Spare}, cfg.Log)
	}
	s := &server{Config: cfg, mux: http.NewServeMux(), refusals: refusalLog{log: cfg.Log, period: cmp.Or(cfg.RefusalsEvery, 10*time.Second)}}
	s.intake = newIntake(&s.Config)
	s.metrics = newMetrics(s)
	s.Line.Use(write.Way{
		Cluster: cfg.Writer, Homes: s.knownHomes, LacksMarkers: cfg.LacksMarkers, ListsFields: cfg.ListsFields,
		Turns: cfg.Turns, Count: s.count, Contain: s.contain,
	})

	s.route("/health", "GET", probe, byStep, s.status(cfg.Health, "pass"))
	s.route("/ready", "GET", probe, byStep, s.status(cfg.Ready, "ready"))
	s.route("/ping", "GET", probe, byStep, s.ping)
	s.route("/metrics", "GET", reader, byStep, aboutAll(s.mount(promhttp.HandlerFor(cfg.Metrics, promhttp.HandlerOpts{}))))

	for _, path := range linePaths {
		s.route(path, "POST", writer, byStep, forInflux(s.writing(s.writeLines)))
	}
	s.route("/api/v1/write", "POST", writer, byStep, s.writing(s.writeRemote))
	s.route("/api/v1/bulk", "POST", writer, byStep, s.writing(s.writeBulk))

	s.route("/api/v1/chart", "POST", reader, byStep, s.chart)
	s.route("/api/v1/aggregate", "POST", reader, byStep, s.aggregate)
	s.route("/api/v1/states", "POST", reader, byStep, s.states)
	s.route("/api/v1/export", "POST", reader, byStep, s.export)
	s.route("/api/v1/table/{name}", "", reader, byStep, s.table)
	s.route("/api/v1/series", "GET", reader, byStep, s.listSeries)
	s.route("/api/v1/labels", "GET", reader, byStep, s.listLabels)
	s.route("/api/v1/labels/{name}/values", "GET", reader, byStep, s.listValues)
	s.route("/api/v1/values", "GET", reader, byStep, s.listValues)
	s.route("/api/v1/devices", "GET", reader, byStep, s.listDevices)
	s.route("/api/v1/schema", "GET", reader, byStep, s.listSchema)
	s.route("/api/v1/fields", "GET", reader, byStep, s.listFields)
	s.route("/api/v1/gateways", "GET", reader, brief, s.inJSON(s.listGateways))
	s.route("/query", "", reader, byStep, s.joined(s.mount(cfg.InfluxQL)))

	s.route("/api/v1/sign-in", "", anyone, brief, s.inJSON(s.signIn))
	s.route("/api/v1/boards", "GET", reader, brief, s.inJSON(s.listBoards))
	s.route("/api/v1/boards/{id}", "", reader, brief, s.inJSON(s.board))
	s.route("/api/v1/alerts", "GET", reader, byStep, s.withRules(s.listAlerts))
	s.route("/api/v1/rules", "", reader, byStep, s.withRules(s.rules))
	s.route("/api/v1/rules/{name}", "DELETE", reader, brief, s.withRules(s.deleteRule))

	s.route("/api/v1/admin/seal", "POST", admin, byStep, s.joined(s.seal))
	s.route("/api/v1/admin/delete", "POST", admin, byStep, s.joined(s.delete))
	s.route("/api/v1/admin/replace", "POST", admin, byStep, s.joined(s.replace))
	s.route("/api/v1/admin/baton", "POST", admin, byStep, s.joined(s.baton))
	s.route("/api/v1/admin/move-spared", "POST", admin, byStep, s.joined(s.moveSpared))
	s.route("/api/v1/admin/", "", admin, byStep, s.mount(cfg.Admin))
	s.route("/api/", "", anyone, byStep, s.mount(nil))
	s.route("/", "GET", anyone, byStep, s.mount(cfg.Page))
	return s
}

type server struct {
	Config

	mux      *http.ServeMux
	routes   []Route
	intake   *limiter.Limiter
	bodies   sync.Map // the *body of each open input
	metrics  *metrics
	exports  exports
	refusals refusalLog

	charts, compressing atomic.Int64 // in progress

	streams                streams
	spoolDisk, spoolMemory allowance
	slowWriteWarnings      atomic.Int64 // when the next may be logged
	spoolWarnings          atomic.Int64 // when the next may be logged
}

// handler answers a request, or returns the error to answer with.
type handler func(w *response, r *http.Request) error

// route serves a path to those who have the role, and gives each request its meter. An empty method is any.
func (s *server) route(path, method string, needs role, within time.Duration, serve handler) {
	s.routes = append(s.routes, Route{path, cmp.Or(method, "GET"), needs.String()})
	observe := s.metrics.forRoute(path)
	if serve = s.metered(needs, within, strictly(needs, serve)); needs == reader {
		serve = s.reading(serve)
	}
	s.mux.HandleFunc(path, func(out http.ResponseWriter, r *http.Request) {
		w := newResponse(out, r)
		w.visit = visit{route: path, client: clientOf(r), began: time.Now()}
		defer func() {
			took := time.Since(w.began)
			observe(w.status, took)
			s.account(w, needs, took)
		}()
		if needsLength(r) {
			s.measure(w)
			defer w.held.close()
		}
		if needs == reader || needs == probe {
			s.tellOfGateways(w)
		}
		asked := s.Runtime.Now()
		caller, err := s.Guard.admit(r, needs)
		held := s.Runtime.Now() - asked
		if needs == writer && !isAwaited(r) { // its sender may have left, which shows only after the body
			if w.unchecked = s.Guard.postpone(r, w.began, err); w.unchecked != nil {
				caller, err = uncheckedCaller, nil
			}
		}
		if needs == reader && err != nil && asFailure(err).status == http.StatusServiceUnavailable {
			err = withUnreachable(err, s.scopeAsked(w, r))
		}
		if err == nil {
			r = r.WithContext(access.With(admission.WithHeld(r.Context(), held), caller)) // queries and writes take their scopes from there
			w.request, w.caller, w.client = r, caller, clientOf(r)
		}
		if err == nil && method != "" && r.Method != method && (method != "GET" || r.Method != "HEAD") {
			w.Header().Set("Allow", method)
			err = failf(http.StatusMethodNotAllowed, "%.100s takes %s", r.URL.Path, method)
		}
		if err == nil {
			err = checkLength(w, r)
		}
		if err == nil {
			err = serve(w, r)
		}
		if w.held.holding() {
			err = w.held.end(err)
		}
		if err != nil {
			w.fail(s.withSilentNodes(err))
		}
	})
}

// aboutAll keeps a route that tells of all series from those who may read only some.
func aboutAll(serve handler) handler {
	return func(w *response, r *http.Request) error {
		if w.caller.Readable != nil {
			return failf(http.StatusForbidden, "%.100s tells of all series, so it needs a token that may read them all", r.URL.Path)
		}
		return serve(w, r)
	}
}

// withSilentNodes adds the likely cause to an error that lists unreachable data.
func (s *server) withSilentNodes(err error) error {
	f := *asFailure(err)
	if len(f.Unreachable) > 0 && s.Silent != nil {
		f.SilentNodes = s.Silent()
	}
	return &f
}

var errNotJoined = write.ErrNotJoined

// querier returns the Querier, once the node knows its cluster. Until then all of a scope is unreachable.
func (s *server) querier(scope *chart.Scope) (Querier, error) {
	if s.Groups() == 0 {
		return nil, withUnreachable(errNotJoined, scope)
	}
	return s.Querier, nil
}

// joined holds back requests until the node knows its cluster.
func (s *server) joined(serve handler) handler {
	return func(w *response, r *http.Request) error {
		if s.Groups() == 0 {
			return errNotJoined
		}
		return serve(w, r)
	}
}

func (s *server) mount(h http.Handler) handler {
	return func(w *response, r *http.Request) error {
		if h == nil {
			return failf(http.StatusNotFound, "there is nothing at %.100s", r.URL.Path)
		}
		h.ServeHTTP(mounted{w, s}, r)
		return nil
	}
}

// status answers in the form that Influx's clients expect of a health check.
func (s *server) status(check func(context.Context) error, word string) handler {
	return func(w *response, r *http.Request) error {
		if err := check(r.Context()); err != nil {
			return cluster.Errorf(cluster.Unavailable, "%v", err)
		}
		w.json(http.StatusOK, map[string]string{"name": "shardline", "status": word, "version": s.Version})
		return nil
	}
}

// ping answers as InfluxDB 1 does, whose clients may ask for a 200 in place of the 204.
func (s *server) ping(w *response, r *http.Request) error {
	w.Header().Set("X-Influxdb-Build", "Shardline")
	w.Header().Set("X-Influxdb-Version", s.Version)
	if verbose := r.URL.Query().Get("verbose"); verbose != "" && verbose != "0" && verbose != "false" {
		w.json(http.StatusOK, map[string]string{"version": s.Version})
	} else {
		w.WriteHeader(http.StatusNoContent)
	}
	return nil
}
