// Package api is the HTTP face of a node. It parses requests, bounds what they may hold, and encodes answers.
package api

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/batch"
	"github.com/shardline/shardline/internal/chart"
	"github.com/shardline/shardline/internal/series"
)

// Querier reads points. *query.Engine is one.
type Querier interface {
	Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error)
	Series(ctx context.Context, scope *chart.Scope, limit int) (string, []series.Series, error)
	Export(ctx context.Context, scope *chart.Scope, begin func(snapshot string) error,
		emit func(s series.Series, t []int64, v []float64) error) error
}

// Writer stores points. *home.Service is one.
type Writer interface {
	Write(ctx context.Context, parts []batch.Part) ([]batch.Outcome, error)
	Seal(ctx context.Context) error
}

// Backend is the node behind the API.
type Backend struct {
	Querier Querier
	Writer  Writer
	// Groups returns the number of home groups, or zero while the node does not know its cluster.
	// Until then neither Querier nor Writer is called.
	Groups func() int
	// Health and Ready return nil, or the reason for a 503.
	Health, Ready func(ctx context.Context) error
}

// Tokens are the secrets that clients present. With none set, every request is allowed.
type Tokens struct {
	Read  string // queries and /metrics
	Write string // all that, and writes
	Admin string // all that, and /api/v1/admin/; if empty, Write serves
}

// Config is what the API runs on. Only Backend is required.
type Config struct {
	Backend
	Tokens Tokens
	// MemoryBytes is what the write requests in progress may hold together. The default is 512 MiB.
	MemoryBytes int64
	// SlowQuery is the wait above which a query is logged. The default is one second.
	SlowQuery time.Duration
	Version   string
	Log       *slog.Logger
	// Metrics gains the API's own metrics, and is served at /metrics.
	Metrics *prometheus.Registry

	// These are given the whole path, after the token is checked.
	Admin    http.Handler // /api/v1/admin/, except seal
	InfluxQL http.Handler // /query; a read token is enough
	Page     http.Handler // every other GET outside /api/; needs no token
}

// New returns the handler of all HTTP requests. It sets deadlines on bodies and answers itself, so the
// http.Server needs only ReadHeaderTimeout and IdleTimeout, and must have no ReadTimeout or WriteTimeout.
func New(cfg Config) http.Handler { panic("todo") }
