// Package server is a node's process: its sockets, its HTTP routes, and how it comes back from a failed disk.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/membership"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/socket"
	"github.com/shardline/shardline/internal/net/transport"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/node/machine"
	"github.com/shardline/shardline/internal/replication/control"
)

type server struct {
	cfg         Config
	shares      tuning.Shares
	self        cluster.Node // without its ID
	braked      func() time.Duration
	transport   *transport.Transport
	member      *membership.Process
	credentials *credentials
	provider    *accounts.Provider
	trail       *accounts.Trail
	web         *http.Server
	farewell    farewell
	listener    net.Listener // of web
	firstOpen   sync.Once
	line        *write.Line
	node        atomic.Pointer[node.Node] // nil while none runs
	handler     atomic.Pointer[http.Handler]
	api         atomic.Pointer[api.Handler] // within handler
	starting    context.Context             // ends with endHold, or after startHold
	started     context.CancelFunc
	fits        chan struct{} // closed once the node has started within its memory
}

// Run serves until ctx ends, or until the node is removed or replaced, deadlocks or cannot be opened.
func Run(ctx context.Context, cfg Config) error {
	self, err := cfg.complete()
	if err != nil {
		return err
	}
	shares, braked := machine.LimitMemory(machine.Limits{Memory: cfg.Memory, WithCache: cfg.withCache, Cache: cfg.Cache})
	buffers.Limit(int(shares.Buffers))
	if err := durable.MkdirAll(vfs.Default, cfg.Dir); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(cfg.Dir, machine.LockFile))
	if err != nil {
		return fmt.Errorf("lock %s, which another node may be using: %w", cfg.Dir, err)
	}
	defer lock.Close()

	s := &server{cfg: cfg, shares: shares, braked: braked, self: self}
	machine.UseCores(ctx, cfg.Cores, func() bool { n := s.node.Load(); return n != nil && n.Control.IsSpared() })
	s.line = write.NewLine(sched.Real, cfg.Cores, memory.Share{Most: shares.Writes / 2, Spare: shares.Spare}, cfg.Log)
	s.provider, s.trail = accounts.NewProvider(sched.Real, cfg.Provider), accounts.NewTrail(sched.Real)
	s.fits = make(chan struct{})
	s.starting, s.started = context.WithTimeout(ctx, startHold)
	defer s.started()
	s.transport, err = transport.Listen(cfg.Listen, cfg.Secret, cfg.Log)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer s.transport.Close()
	s.credentials, err = loadCredentials(&cfg, s.transport)
	if err != nil {
		return err
	}
	s.member, err = membership.Start(membership.Config{
		Runtime: sched.Real, Lobby: s.transport, FS: vfs.Default, Log: cfg.Log, Dir: cfg.Dir, LogDir: node.LogDir, SliceDir: node.SliceDir,
		Self: self, Name: cfg.Name, Seeds: cfg.Seeds, Waiting: s.refuse,
	})
	if err != nil {
		return err
	}
	defer s.member.Close()
	s.refuse(s.member.Starting())
	s.web, err = s.serveHTTP()
	if err != nil {
		return err
	}
	cfg.Log.Info("started", "name", self.Name, "http", cfg.HTTP, "listen", cfg.Listen, "version", cfg.Version)

	// The node outlives ctx, to finish the requests in progress.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go s.credentials.follow(running)
	defer context.AfterFunc(ctx, func() { s.stopGently(running); stop() })()
	err = s.supervise(running, func() error { return s.keepRunning(running) })
	if running.Err() != nil {
		cfg.Log.Info("stopped", "cause", context.Cause(ctx))
		return nil
	}
	s.shutDown()
	return err
}

func (s *server) serveHTTP() (*http.Server, error) {
	web := &http.Server{
		Handler:           s,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(s.cfg.Log.Handler(), slog.LevelWarn),
	}
	limits := clientLimits(s.cfg.Memory, socket.Descriptors())
	limits.Unserved = func(from net.Addr, posts int) { s.api.Load().Unserved(from, posts) }
	limits.Tick = s.line.Tick
	if limits.Express, limits.Cores = s.express, s.cfg.Cores; s.cfg.CertFile != "" {
		limits.TLS = &tls.Config{GetCertificate: s.credentials.present, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}
	}
	l, err := net.Listen("tcp", s.cfg.HTTP)
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	s.listener = socket.Limit(web, l, limits)
	go func() { _ = web.Serve(s.listener) }() // ends with shutDown
	return web, nil
}

func (s *server) shutDown() {
	within := func(limit time.Duration, step func(context.Context)) {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		step(ctx)
	}
	within(drainLimit, func(ctx context.Context) {
		if !socket.Drain(ctx, s.listener) {
			s.cfg.Log.Warn("closed the port while connections still waited, so writes whose senders had left may be lost uncounted")
		}
	})
	within(node.StopGrace, func(ctx context.Context) {
		if s.web.Shutdown(ctx) != nil {
			_ = s.web.Close()
		}
	})
	within(node.StopGrace, s.line.Close) // it gets its last writes only now
}

// follow keeps out the releases that the cluster has left behind. Once the node is removed, it turns new
// clients away while the node can still finish the requests that it has.
func (s *server) follow(ctx context.Context, n *node.Node, id cluster.NodeID) {
	for ctx.Err() == nil {
		t, changed := n.Control.Watch()
		s.transport.Require(t.InUse())
		if t.Node(id).State == cluster.Removed {
			s.shutDown()
			return
		}
		_ = sched.Real.Wait(ctx, changed, sched.Forever)
	}
}

// keepRunning opens the node again whenever its disk has failed and works once more.
func (s *server) keepRunning(ctx context.Context) error {
	for hasRun := false; ; {
		err := s.member.Run(ctx, func(place membership.Place) (membership.Node, error) {
			n, err := s.open(place)
			hasRun = hasRun || err == nil
			return n, err
		})
		diskFull := durable.NoSpace(err)
		final := errors.Is(err, node.ErrRemoved) || errors.Is(err, membership.ErrReplaced) || errors.Is(err, node.ErrWrongRelease)
		if ctx.Err() != nil || final || !hasRun && !diskFull {
			return err
		}
		if diskFull {
			s.dropBallast()
		}
		s.cfg.Log.Error("the node is down until its disk works", "error", err)
		s.refuse(fmt.Sprintf("this node's disk failed: %v", err))
		for works := false; !works; works = s.diskWorks() {
			if err := sched.Sleep(ctx, sched.Real, time.Second); err != nil {
				return err
			}
		}
	}
}

// diskWorks asks for some space, so that a nearly full disk does not stop the node again at once.
func (s *server) diskWorks() bool {
	if usage, err := vfs.Default.GetDiskUsage(s.cfg.Dir); err != nil || usage.AvailBytes < ballastBytes/2 {
		return false
	}
	path := filepath.Join(s.cfg.Dir, "probe")
	return errors.Join(durable.WriteFile(vfs.Default, path, make([]byte, 64<<10)), os.Remove(path)) == nil
}

// endHold lets requests through to a node that will stay open. One on an old disk of a lone node closes again, and would fail those that it has.
func (s *server) endHold(ctx context.Context, n *node.Node) {
	for s.starting.Err() == nil && n.Host.MayBeOutgrown() {
		if sched.Sleep(ctx, sched.Real, 5*time.Millisecond) != nil {
			return
		}
	}
	s.started()
}

func (s *server) open(place membership.Place) (membership.Node, error) {
	s.transport.Require(place.Topology.InUse())
	if err := place.Topology.CheckRolls(); err != nil {
		s.cfg.Log.Warn("this node waits for the others to be upgraded", "cause", err)
	}
	network := s.transport.Open(place.Topology.ClusterID, place.ID, place.Address, place.Roster)
	metrics := s.newMetrics()
	n, err := node.Open(node.Config{
		Bug: func(err error, stack []byte) {
			s.cfg.Log.Error("a task has panicked", "error", err, "stack", string(stack))
		},
		Runtime: sched.Real, Net: network, FS: vfs.Default, Dir: s.cfg.Dir, Log: s.cfg.Log, Metrics: impatient{metrics},
		Topology: place.Topology, Create: place.Create, Self: s.self, Cores: s.cfg.Cores, DeadAfter: s.cfg.DeadAfter,
		Memory: s.shares, DiskReserve: s.cfg.DiskReserve, Uptime: machine.Uptime, OffloadCache: s.cfg.OffloadCache, Getenv: os.Getenv,
		SilentSeeds: place.SilentSeeds, Site: place.Site, Seeds: s.cfg.Seeds,
	})
	if err != nil {
		network.Close()
		return membership.Node{}, err
	}
	cutFile := filepath.Join(s.cfg.Dir, control.CutFile)
	s.firstOpen.Do(func() { n.Control.RecallCut(vfs.Default, cutFile) })
	return membership.Node{Control: n.Control, Host: n.Host, Run: func(ctx context.Context) error {
		defer network.Close()
		s.node.Store(n)
		defer s.node.Store(nil)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s.serve(ctx, n, metrics)
		go s.endHold(ctx, n)
		s.cfg.Log.Info("opened", "cluster", fmt.Sprintf("%x", place.Topology.ClusterID), "id", place.ID)
		var noting sync.WaitGroup
		defer func() { cancel(); noting.Wait() }() // before the directory is unlocked
		noting.Go(func() { n.Control.NoteCuts(ctx, vfs.Default, cutFile) })
		go s.keepBallast(ctx, n)
		go s.follow(ctx, n, place.ID)
		return n.Run(ctx)
	}}, nil
}
