package gateway

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/model/cluster"
)

type metrics struct {
	waits                    *prometheus.HistogramVec
	failures, hedges         *prometheus.CounterVec
	requests, replans, moved prometheus.Counter

	fromLevels, fromBoth, fromSlices, drawn prometheus.Counter
}

func newMetrics(reg prometheus.Registerer, gw *Gateway) *metrics {
	with := promauto.With(reg)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "shardline_query_" + name + "_total", Help: help}
	}
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardline_query_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("reserved_bytes", "Memory that queries have reserved at this gateway.", func() int64 { return gw.limiter.State().Bytes + gw.farLimiter.State().Bytes })
	gauge("nodes_down", "Nodes that this node avoids because they do not answer.", func() int64 { return int64(gw.peers.CountDown()) })
	gw.limiter.Register(reg, "queries")
	gw.farLimiter.Register(reg, "offloaded")
	gauge("copy_bytes", "Memory that holds this gateway's copies of popular runs.", func() int64 { return gw.cfg.Caches.Runs.Size() + gw.cfg.Caches.Heads.Size() })
	with.NewCounterFunc(counter("copied_bytes", "Bytes of popular runs that this gateway has fetched."), func() float64 { return float64(gw.cfg.Caches.Runs.Fetched()) })
	m := &metrics{
		waits: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "shardline_query_seconds", Help: "Time from a query's arrival until its answer was ready, by class.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10},
		}, []string{"class"}),
		failures: with.NewCounterVec(counter("failures", "Queries that were refused, failed or were abandoned, by code."), []string{"code"}),
		hedges:   with.NewCounterVec(counter("hedges", "Requests whose work was sent to other copies, by cause."), []string{"cause"}),
		requests: with.NewCounter(counter("node_requests", "Requests to nodes, for the queries that were answered.")),
		replans:  with.NewCounter(counter("replans", "Times that the queries that were answered had to plan again, as after a seal or a move.")),
		moved:    with.NewCounter(counter("moved_bytes", "Bytes moved between nodes, for the queries that were answered.")),
	}
	sources := with.NewCounterVec(counter("series", "Series of grid charts and of aggregates, by what answered for their sealed history."), []string{"source"})
	m.fromLevels, m.fromBoth, m.fromSlices = sources.WithLabelValues("levels"), sources.WithLabelValues("both"), sources.WithLabelValues("slices")
	m.drawn = with.NewCounter(counter("series_drawn", "Series of grid charts that a home replica drew in the first round."))
	for _, code := range []cluster.Code{cluster.OverBudget, cluster.Overloaded, cluster.Unavailable} {
		m.failures.WithLabelValues(string(code))
	}
	for _, cause := range []string{"late", "stuck", "silent", "failed"} {
		m.hedges.WithLabelValues(cause)
	}
	return m
}

func (m *metrics) answered(q *query) {
	m.waits.WithLabelValues(string(q.class)).Observe((q.gw.rt.Now() - q.began).Seconds())
	m.requests.Add(float64(q.nodes.Calls))
	m.replans.Add(float64(q.restarts))
	m.moved.Add(float64(q.traffic.total()))
}

// failed counts a failure, and returns it as a *cluster.Error. ctx is the client's.
func (m *metrics) failed(ctx context.Context, err error) error {
	e := cluster.AsError(err)
	code := string(e.Code)
	if ctx.Err() != nil {
		code = "abandoned"
	}
	m.failures.WithLabelValues(code).Inc()
	return e
}
