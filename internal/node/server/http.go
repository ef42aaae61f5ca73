package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/api/influxql"
	"github.com/shardline/shardline/internal/api/web"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/membership"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/socket"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
)

const (
	startHold      = 2 * time.Second
	adminTimeout   = 20 * time.Second
	maxAdminBytes  = 1 << 20
	profilesPrefix = "/debug/pprof/"
	adminPrefix    = "/api/v1/admin"
)

// ServeHTTP holds a request for data that comes while the process is starting, as the node is about to open.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.farewell.greet(w, r) {
		return
	}
	if s.starting.Err() == nil && r.URL.Path != "/health" && r.URL.Path != "/ready" && r.URL.Path != admin.CreatePath {
		w.Header().Set("Connection", "close") // so that a device's next one goes by express
		_ = sched.Real.Wait(r.Context(), s.starting.Done(), sched.Forever)
	}
	(*s.handler.Load()).ServeHTTP(w, r)
}

// refuse answers as a process with no node, for the given reason.
func (s *server) refuse(reason string) {
	down := absent(reason)
	mux := s.adminMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fail(w, errors.New(reason)) })
	s.install(api.Config{
		Backend: api.Backend{
			Querier: down, Writer: down, Seal: down.Seal, Delete: down.Delete, Fields: down.Fields,
			Groups: func() int { return 1 }, Health: down.check, Ready: down.check,
		},
		Metrics: s.newMetrics(), Admin: mux, InfluxQL: influxql.NewHandler(down),
	})
}

// serve answers as a node that runs until ctx ends.
func (s *server) serve(ctx context.Context, n *node.Node, metrics *prometheus.Registry) {
	mux := s.adminMux()
	s.serveAccounts(ctx, n.Leaders, n.Rules, mux)
	mux.Handle("GET "+admin.StatusPath, answer(func(ctx context.Context, _ struct{}) (*admin.Status, error) {
		status := n.Status(ctx)
		s.credentials.report(status)
		return status, nil
	}))
	mux.Handle("GET "+admin.TopPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return n.Top(ctx), nil }))
	mux.Handle("GET "+admin.WritablePath, answer(func(ctx context.Context, _ struct{}) (admin.Layout, error) { return n.Writable(ctx) }))
	mux.Handle("GET "+admin.CaughtUpPath, answer(func(ctx context.Context, none struct{}) (any, error) { return none, s.onceItFits(ctx, n.CaughtUp()) }))
	mux.Handle("GET "+admin.RetentionPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return n.Retention(ctx) }))
	mux.Handle("GET "+admin.VersionPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return n.ClusterVersion(ctx) }))
	mux.Handle("POST "+admin.VersionPath, change(s, "upgrade", n.HoldVersion))
	mux.Handle("GET "+admin.PlacementPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return n.Placement(ctx) }))
	mux.Handle("POST "+admin.PlacementPath, change(s, "placement", n.PlaceBy))
	mux.Handle("POST "+admin.RetentionPath, change(s, "retention", n.ChangeRetention))
	mux.Handle("POST "+admin.RetentionPreviewPath, answer(n.PreviewRetention))
	mux.Handle("POST "+admin.RetentionLookupPath, answer(n.LookUpRetention))
	mux.Handle("POST "+admin.FollowingPath, answer(n.LookUpFollowing))
	mux.Handle("GET "+admin.RenamesPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return n.Renames(ctx) }))
	mux.Handle("POST "+admin.RenamesPath, change(s, "rename", n.AdmitRename))
	mux.Handle("POST "+admin.FieldsPath, change(s, "fields", n.ChangeFields))
	mux.Handle("GET "+admin.DeviceLabelsPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return n.DeviceLabels(ctx) }))
	mux.Handle("POST "+admin.DeviceLabelsPath, change(s, "device-labels", n.ChangeDeviceLabels))
	mux.Handle("POST "+admin.NodePath, change(s, "node", func(ctx context.Context, c admin.NodeChange) (any, error) {
		return c, n.ChangeNode(ctx, c)
	}))
	mux.Handle("GET "+admin.OffloadPath, showOffload(n))
	mux.Handle("POST "+admin.OffloadPath, s.changeOffload(n))
	mux.Handle("GET "+admin.StandbyPath, answer(func(ctx context.Context, _ struct{}) (any, error) { return n.Standby(ctx) }))
	mux.Handle("POST "+admin.StandbyPath, s.changeStandby(n))
	mux.Handle("POST "+admin.OverridePath, change(s, "override", n.Override))
	mux.Handle("POST "+admin.BackupPath, s.serveBackups(n))
	s.install(api.Config{
		Backend: api.Backend{
			Querier: n.Query, Writer: n.Writer, Seal: n.Leaders.Seal, Delete: n.Leaders.Delete, Groups: func() int { return n.Control.Homes().Modulus() },
			Homes: n.Control.WriteHomes, Replace: n.Replace, Batons: n.Leaders, Fields: n.Query.Fields,
			SnapshotsNameScopes: func() bool {
				t := n.Control.Topology()
				return t != nil && t.Has(cluster.Version8)
			},
			LacksMarkers: func() bool {
				t := n.Control.Topology()
				return t != nil && !t.Has(cluster.Version7)
			},
			CatchUp: func(ctx context.Context) error {
				_, err := n.Control.ReadCut(ctx)
				return err
			},
			ListsFields: func() bool {
				t := n.Control.Topology()
				return t != nil && t.Has(cluster.Version7)
			},
			Leaderless: func(ctx context.Context) error {
				_, err := n.Writable(ctx)
				return err
			},
			Health: func(context.Context) error { return cmp.Or(n.AwaitsSeeds(), n.Health()) },
			Ready:  func(ctx context.Context) error { return s.onceItFits(ctx, cmp.Or(n.AwaitsSeeds(), n.Ready())) },
			Silent: func() []string { return n.Control.Router().Peers().SilentMembers(n.Control.Topology()) },
		},
		SpoolSpace: func() int64 {
			usage := n.Space.Disk().Usage()
			return usage.Spare() - usage.Reserve
		},
		Boards: accounts.NewBoards(sched.Real, n.Leaders), Rules: n.Rules, Gateways: &gateways{server: s, of: n},
		Turns: n.Turns, Activity: n.Activity, Metrics: metrics, Admin: mux, InfluxQL: influxql.NewHandler(n.Query),
	})
}

func (s *server) install(cfg api.Config) {
	cfg.Guard, cfg.MemoryBytes, cfg.SlowQuery = s.credentials.guard, s.shares.Writes, s.cfg.SlowQuery
	cfg.Spare, cfg.Strings, cfg.Line = s.shares.Spare, s.cfg.Strings, s.line
	cfg.Provider, cfg.Trail = s.provider, s.trail
	cfg.SpoolDir = s.cfg.Dir // the temporary directory may be memory
	cfg.Version, cfg.Log, cfg.Page = s.cfg.Version, s.cfg.Log, web.Handler()
	inner := api.New(cfg)
	var handler http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, profilesPrefix) { // it needs the operator's token
			r = r.Clone(r.Context())
			r.URL.Path, r.URL.RawPath = adminPrefix+r.URL.Path, ""
		}
		inner.ServeHTTP(w, r)
	})
	s.handler.Store(&handler)
	s.api.Store(&inner)
}

// adminMux has the endpoints that need no running node.
func (s *server) adminMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("POST "+admin.CreatePath, change(s, "create", func(ctx context.Context, c admin.Creation) (admin.Creation, error) {
		made, err := s.member.Create(ctx, membership.Creation(c))
		return admin.Creation(made), err
	}))
	// There is no cmdline, which could show the secret.
	mux.Handle(adminPrefix+profilesPrefix, http.StripPrefix(adminPrefix, http.HandlerFunc(pprof.Index)))
	mux.HandleFunc(adminPrefix+profilesPrefix+"profile", pprof.Profile)
	mux.HandleFunc(adminPrefix+profilesPrefix+"trace", pprof.Trace)
	return mux
}

// change is answer for a request that changes the cluster. The log and the trail get the request, which must hold no secret.
func change[In, Out any](s *server, what string, f func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		answer(func(ctx context.Context, in In) (Out, error) {
			request, _ := json.Marshal(in) // it came as JSON
			begin := sync.OnceValue(func() func(error) { return s.trail.Begin(ctx, r.RemoteAddr, what, string(request)) })
			if c, _ := any(in).(admin.NodeChange); c.Action != admin.Remove { // that is asked for until it passes, and follows a drain
				begin()
			}
			out, err := f(control.OnBehalf(ctx, func() bool { return socket.PeerHasLeft(r.Context()) }), in)
			if errors.Is(err, node.ErrNotDrained) {
				return out, err
			}
			begin()(err)
			log := s.cfg.Log.With("what", what, "who", access.NameIn(ctx), "from", r.RemoteAddr, "request", string(request))
			if err == nil {
				log.Info("administrative change", "result", fmt.Sprintf("%+v", out))
			} else {
				log.Warn("administrative change failed", "error", err)
			}
			return out, err
		})(w, r)
	}
}

var longTimeouts = map[string]time.Duration{admin.CreatePath: time.Minute, admin.RetentionPreviewPath: time.Hour, admin.StandbyPath: time.Hour}

// answer serves f with JSON in and out.
func answer[In, Out any](f func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		if r.Method == http.MethodPost {
			if err := readBody(w, r, &in); err != nil {
				fail(w, err)
				return
			}
		}
		ctx, cancel := context.WithTimeout(r.Context(), cmp.Or(longTimeouts[r.URL.Path], adminTimeout))
		defer cancel()
		out, err := f(ctx, in)
		if err != nil {
			fail(w, err)
			return
		}
		if front, ok := w.(interface{ SendJSON(answer any) }); ok { // which holds no memory for a slow reader
			front.SendJSON(out)
		} else {
			writeJSON(w, http.StatusOK, out)
		}
	}
}

// readBody reads to the body's end, so that the server then watches the connection.
func readBody(w http.ResponseWriter, r *http.Request, into any) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxAdminBytes))
	if err != nil {
		return cluster.Errorf(cluster.BadRequest, "body: %v", err)
	}
	if err := api.DecodeBody(body, into); err != nil {
		return cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	return nil
}

func fail(w http.ResponseWriter, err error) {
	status, code := http.StatusServiceUnavailable, string(cluster.AsError(err).Code)
	if cluster.Is(err, cluster.BadRequest) {
		status = http.StatusBadRequest
	} else if errors.Is(err, node.ErrNotDrained) || errors.Is(err, node.ErrRulesChanged) || errors.Is(err, membership.ErrExists) || errors.Is(err, accounts.ErrConflict) {
		status, code = http.StatusConflict, "conflict"
	} else if errors.Is(err, accounts.ErrMissing) {
		status, code = http.StatusNotFound, "not_found"
	}
	writeJSON(w, status, admin.Error{Code: code, Message: err.Error()})
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // fails if the client has left
}
