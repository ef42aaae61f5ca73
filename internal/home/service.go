// Package home is the authority on a set of devices: their series, their unsealed points and the list
// of their slice files.
package home

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/batch"
	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/consensus"
	"github.com/shardline/shardline/internal/control"
	"github.com/shardline/shardline/internal/holder"
	"github.com/shardline/shardline/internal/route"
	"github.com/shardline/shardline/internal/rpc"
	"github.com/shardline/shardline/internal/sched"
	"github.com/shardline/shardline/internal/series"
)

// Config is what a Service runs on.
type Config struct {
	Runtime   sched.Runtime
	Net       rpc.Network
	Host      *consensus.Host
	Control   *control.Client
	Router    *route.Router
	Store     *holder.Store
	Log       *slog.Logger
	Metrics   prometheus.Registerer
	HeadBytes int64 // the memory for unsealed points, over all of this node's replicas
}

// Service is a node's replicas of home groups, and its way to write to any group.
type Service struct{}

// New returns a Service that answers other nodes.
func New(cfg Config) *Service { panic("todo") }

// Run seals, compacts, expires and repairs until ctx ends. The node must know its topology.
func (s *Service) Run(ctx context.Context) { panic("todo") }

// AddReplica returns the empty state of a new local replica, to be started on the consensus.Host.
func (s *Service) AddReplica(group cluster.GroupID) consensus.StateMachine { panic("todo") }

// RemoveReplica forgets a local replica.
func (s *Service) RemoveReplica(group cluster.GroupID) { panic("todo") }

// Restored reports whether this node has fetched every file that it should have held when it started.
func (s *Service) Restored() bool { panic("todo") }

// Write stores the parts and returns their outcomes once a cut covers them. After an error any part
// may have been stored. Large parts go straight into slice files.
func (s *Service) Write(ctx context.Context, parts []batch.Part) ([]batch.Outcome, error) {
	panic("todo")
}

// Seal returns once every point acknowledged before the call is in slice files.
func (s *Service) Seal(ctx context.Context) error { panic("todo") }

// Hold keeps a cut readable for another chart.SnapshotLife.
func (s *Service) Hold(ctx context.Context, cut cluster.Cut) error { panic("todo") }

// Summary is the size and health of one group.
type Summary struct {
	Series, HeadPoints, SealedPoints int64
	Files, FileBytes                 int64
	MisplacedFiles                   int64   // not yet on the nodes where they belong
	ShortFiles                       int64   // with too few copies on active nodes
	BytesByNode                      []int64 // indexed by NodeID
}

// Summary describes a group, as its leader sees it. Any node may ask.
func (s *Service) Summary(ctx context.Context, group cluster.GroupID) (*Summary, error) {
	panic("todo")
}

// Selection picks series of one group, and a span of time.
type Selection struct {
	Selectors   []series.Selector // bring the series that may have points in the span
	Exact       []series.Series   // those that exist come as if a selector matched them
	IDs         []uint32          // series that an earlier Read returned
	First, Last int64             // inclusive
	MaxSeries   int               // more matches fail with cluster.OverBudget; zero is no limit
	NamesOnly   bool              // leave Runs, T and V empty
	Layout      uint64            // from an earlier Read of this index, on any replica, to get the same Runs, T and V
}

// Run is a series' points in one file.
type Run struct {
	File        *cluster.FileRef // shared: do not change it
	First, Last int64            // the times of its first and last point, which may lie outside the span
	Count       int64
}

// View is one series at one log index.
//
// Its points are those of Runs and of T and V that lie in [First, Selection.Last]. They share no time, but may
// interleave. Every Read of an index gives the same points, but a seal moves them from T to Runs
// unless Selection.Layout is set.
type View struct {
	ID     uint32
	Series series.Series
	First  int64 // Selection.First, or later if retention has cut the series
	Runs   []Run // sorted by First
	T      []int64
	V      []float64
}

// Reading is the result of a Read.
type Reading struct {
	Views  []View // sorted by ID
	Layout uint64 // says how the points were divided between Runs and T
}

// Read returns series as of a committed index, from this node's replica, once it has applied that index.
// It fails with cluster.SnapshotExpired if the group has forgotten the index.
func (s *Service) Read(ctx context.Context, group cluster.GroupID, index uint64, sel *Selection) (*Reading, error) {
	panic("todo")
}
