// Package rules runs alerts and stores statistics. docs/internals/rules.md explains it.
//
// Definitions lie in the registry (file.go, apply.go, catalog.go). The leader of each home group evaluates them on that group's
// devices (group.go), in rounds (round.go, alerts.go, statistics.go) that ask ordinary queries, and stores what differs (record.go).
package rules

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/gateway"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// Config is what a Service runs on.
type Config struct {
	Runtime sched.Runtime
	Log     *slog.Logger
	Metrics prometheus.Registerer
	Cores   int
	// Bug, if set, hears of a panic in a round, which then only fails.
	Bug func(err error, stack []byte)

	Control *control.Client
	Leaders *leaders.Client
	Home    *home.Service
	Query   *gateway.Gateway
	Writer  *write.Client
	Replace func(ctx context.Context, r *chart.Replacement, stepBytes int64) (chart.Replaced, error)
	// Post sends JSON to an Alertmanager. The default does so by HTTP.
	Post   func(ctx context.Context, url string, body []byte) error
	Logins string // see LoginsVariable
}

// Service is a node's part in rules.
type Service struct {
	Config
	catalog atomic.Pointer[catalog] // the latest that was read, or nil
	readAt  atomic.Int64            // the Runtime.Now at which that was last up to date
	wake    sched.Signal
	// unstored is the latest survey of what chains of rules wait for, or nil.
	unstored atomic.Pointer[unstoredSurvey]
	// A step of a round takes a turn. So rules leave the cores to others, and history holds up no live work.
	alerting, storing, recalling sched.Semaphore

	mu     locks.Mutex[Service]
	groups map[cluster.GroupID]*group // that this node leads
}

// New returns a Service that answers other nodes.
func New(cfg Config) *Service {
	if cfg.Post == nil {
		cfg.Post = postByHTTP
	}
	turns := max(1, cfg.Cores/4)
	s := &Service{
		Config: cfg, wake: sched.NewSignal(), groups: map[cluster.GroupID]*group{},
		alerting: sched.NewSemaphore(2 * turns), storing: sched.NewSemaphore(2 * turns), recalling: sched.NewSemaphore(turns),
	}
	progressMethod.Handle(cfg.Control.Router().Network(), s.serveProgress)
	handOverMethod.Handle(cfg.Control.Router().Network(), s.serveHandOver)
	unstoredMethod.Handle(cfg.Control.Router().Network(), s.serveUnstored)
	watchMethod.Handle(cfg.Control.Router().Network(), s.serveWatch)
	cfg.Metrics.MustRegister(collector{s})
	return s
}

// Run evaluates rules in the groups that this node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if s.Control.Topology().HasRules {
			brief, cancel := s.Runtime.WithTimeout(ctx, callLimit)
			_, _ = s.readCatalog(brief) // the groups go on with the rules that they know
			cancel()
			s.startGroups(ctx)
		}
		_ = s.Runtime.Wait(ctx, s.wake, sched.Beat(s.Runtime, time.Second))
	}
}

func (s *Service) startGroups(ctx context.Context) {
	for _, w := range s.Home.Watchers() {
		term, err := w.Term()
		if err != nil || s.group(w.Group) != nil || s.catalog.Load() == nil {
			continue
		}
		g := newGroup(s, w, term)
		s.mu.Lock()
		s.groups[w.Group] = g
		s.mu.Unlock()
		s.Runtime.Go(func() {
			g.run(ctx)
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.groups, w.Group)
		})
	}
}

func (s *Service) group(id cluster.GroupID) *group {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groups[id]
}

// watcher returns a group's local replica, if that leads or any will do.
func (s *Service) watcher(id cluster.GroupID, anyReplica bool) (home.Watcher, error) {
	for _, w := range s.Home.Watchers() {
		if w.Group == id && anyReplica {
			return w, nil
		} else if w.Group == id {
			_, err := w.Term()
			return w, err
		}
	}
	return home.Watcher{}, cluster.NotLeading(id, 0)
}

// Watch has a group log the rules as they are now, and their waits. It is home.Config.WatchRules.
func (s *Service) Watch(ctx context.Context, w home.Watcher) error {
	c, err := s.readCatalog(ctx)
	if err != nil {
		return err
	}
	if changed, err := s.noteStopped(ctx, w, c); err != nil {
		return err
	} else if changed {
		if c, err = s.readCatalog(ctx); err != nil {
			return err
		}
	}
	if err := s.logWatches(ctx, w, c); err != nil {
		return err
	}
	return s.logWaits(ctx, w, c)
}

// logWatches brings a group's watches in line with a catalog. A deleted rule keeps its own until its alerts have closed.
func (s *Service) logWatches(ctx context.Context, w home.Watcher, c *catalog) error {
	entry, logged, same := &state.Watch{Version: c.version, Claims: c.outputs}, w.State.Watches(), true
	for _, p := range c.programs {
		at := slices.IndexFunc(logged, func(sum state.WatchSummary) bool { return sum.Spec.Name == p.Name })
		if s.isIdle() || p.Lapsed || p.Deleted && (at < 0 || logged[at].Open+logged[at].Ended == 0) {
			continue
		}
		entry.Specs, same = append(entry.Specs, p.spec), same && at >= 0 && logged[at].Spec.ID == p.spec.ID
	}
	if same && len(entry.Specs) == len(logged) && w.State.HasClaims(entry.Claims) {
		return nil
	}
	if err := w.KeepLosses(ctx); err != nil {
		return err
	}
	return w.Commit(ctx, entry)
}

// isIdle reports whether the cluster's points are another's, or not all there yet.
func (s *Service) isIdle() bool {
	t := s.Control.Topology()
	return t.Standby != nil || t.Restore.Unfinished
}
