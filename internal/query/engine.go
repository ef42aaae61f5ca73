// Package query answers chart requests: it plans at the gateway, and does each step where the points lie.
package query

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/chart"
	"github.com/shardline/shardline/internal/control"
	"github.com/shardline/shardline/internal/holder"
	"github.com/shardline/shardline/internal/home"
	"github.com/shardline/shardline/internal/rpc"
	"github.com/shardline/shardline/internal/sched"
	"github.com/shardline/shardline/internal/series"
)

// Config is what an Engine runs on.
type Config struct {
	Runtime     sched.Runtime
	Net         rpc.Network
	Control     *control.Client
	Home        *home.Service
	Store       *holder.Store
	Log         *slog.Logger
	Metrics     prometheus.Registerer
	MemoryBytes int64 // what all queries together may hold on this node
	Cores       int
}

// Engine is a node's gateway and its worker for other gateways. Its errors are *cluster.Error.
type Engine struct{}

// New returns an Engine that answers other nodes.
func New(cfg Config) *Engine { panic("todo") }

// Chart returns the whole answer or an error.
func (e *Engine) Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error) {
	panic("todo")
}

// Series returns the snapshot's token, and the first limit series of the scope in series.Compare order.
func (e *Engine) Series(ctx context.Context, scope *chart.Scope, limit int) (string, []series.Series, error) {
	panic("todo")
}

// Export calls begin with the snapshot's token, and then emit with all raw points of the scope, in pieces,
// series by series and in time order. It keeps its snapshot alive; scope.Timeout limits each step.
func (e *Engine) Export(ctx context.Context, scope *chart.Scope, begin func(snapshot string) error,
	emit func(s series.Series, t []int64, v []float64) error,
) error {
	panic("todo")
}
