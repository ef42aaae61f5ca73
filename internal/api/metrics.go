package api

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/gateway/write"
)

type metrics struct {
	routes                              sync.Map // the result of forRoute for each
	requests                            *prometheus.CounterVec
	requestWait, chartWait              *prometheus.HistogramVec
	written, replayed, refused, skipped prometheus.Counter
}

var waitBuckets = []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 30}

func newMetrics(s *server) *metrics {
	// These fail only if the node has registered them already.
	_ = s.Metrics.Register(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	_ = s.Metrics.Register(collectors.NewGoCollector())

	with := promauto.With(s.Metrics)
	gauge := func(name, help string, read func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("shardline_http_request_memory_bytes", "Memory held by request bodies in progress.", func() int64 { return s.intake.State().Bytes })
	gauge("shardline_http_spooled_bytes", "Answers on disk, waiting for slow readers.", s.spoolDisk.held)
	gauge("shardline_http_exports", "Exports in progress.", s.exports.count)
	gauge("shardline_writes_waiting", "Writes that wait in line for the cluster.", func() int64 { return int64(s.Line.Stats().Waiting) })
	gauge("shardline_outbox_bytes", "Writes that wait to be stored for senders that have left.", func() int64 { return s.Line.Stats().KeptBytes })
	for outcome, read := range map[string]func(write.Stats) int64{
		"stored":  func(o write.Stats) int64 { return o.Stored },
		"deleted": func(o write.Stats) int64 { return o.Deleted },
		"dropped": func(o write.Stats) int64 { return o.Dropped },
	} {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name: "shardline_outbox_writes_total", Help: "Writes that failed after their senders had left, by what became of them.",
			ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 { return float64(read(s.Line.Stats())) })
	}
	points := with.NewCounterVec(prometheus.CounterOpts{
		Name: "shardline_http_points_total", Help: "Points sent to this node, by what became of them.",
	}, []string{"outcome"})
	return &metrics{
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "shardline_http_requests_total", Help: "HTTP requests, by route and status.",
		}, []string{"route", "status"}),
		requestWait: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "shardline_http_request_seconds", Help: "Time from a request's headers to its last byte.", Buckets: waitBuckets,
		}, []string{"route"}),
		chartWait: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "shardline_http_chart_seconds", Help: "Time to compute a chart, by the length of its range.", Buckets: waitBuckets,
		}, []string{"range", "outcome"}),
		written:  points.WithLabelValues("stored"),
		replayed: points.WithLabelValues("replayed"),
		refused:  points.WithLabelValues("refused"),
		skipped:  points.WithLabelValues("skipped"),
	}
}

func (m *metrics) forRoute(route string) func(status int, took time.Duration) {
	stored := sync.OnceValue(func() prometheus.Counter { return m.requests.WithLabelValues(route, "204") })
	wait := sync.OnceValue(func() prometheus.Observer { return m.requestWait.WithLabelValues(route) })
	observe, _ := m.routes.LoadOrStore(route, func(status int, took time.Duration) {
		if wait().Observe(took.Seconds()); status == http.StatusNoContent {
			stored().Inc()
		} else {
			m.requests.WithLabelValues(route, strconv.Itoa(status)).Inc()
		}
	})
	return observe.(func(int, time.Duration))
}

// rangeClass names the nearest usual length of a range.
func rangeClass(start, end int64) string {
	switch hours := (uint64(end) - uint64(start)) / uint64(time.Hour); {
	case hours < 5:
		return "hour"
	case hours < 3*24:
		return "day"
	case hours < 15*24:
		return "week"
	case hours < 50*24:
		return "month"
	default:
		return "longer"
	}
}
