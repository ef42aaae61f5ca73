package server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/proto"
)

// collectLimit is how long a scrape waits for one metric.
const collectLimit = 2 * time.Second

// impatient is a Registerer whose scrapes leave out a metric that blocks. A stuck node needs the others most.
type impatient struct{ prometheus.Registerer }

func (r impatient) Register(c prometheus.Collector) error {
	return r.Registerer.Register(&boundedCollector{Collector: c})
}

func (r impatient) MustRegister(all ...prometheus.Collector) {
	for _, c := range all {
		r.Registerer.MustRegister(&boundedCollector{Collector: c})
	}
}

type boundedCollector struct {
	prometheus.Collector
	overdue atomic.Int32 // collections that were given up and still run; no more pile up behind them
}

func (c *boundedCollector) Collect(out chan<- prometheus.Metric) {
	if c.overdue.Load() > 0 {
		return
	}
	lazy, metrics := make(chan prometheus.Metric), make(chan prometheus.Metric)
	go func() {
		defer close(lazy)
		c.Collector.Collect(lazy)
	}()
	go func() {
		defer close(metrics)
		for m := range lazy {
			read := &readMetric{Metric: m}
			read.err = m.Write(&read.value)
			metrics <- read
		}
	}()
	for limit := time.After(collectLimit); ; {
		select {
		case m, more := <-metrics:
			if !more {
				return
			}
			out <- m
		case <-limit:
			c.overdue.Add(1)
			go func() {
				defer c.overdue.Add(-1)
				for range metrics {
					continue
				}
			}()
			return
		}
	}
}

// readMetric has its value already. A gauge's function runs only in Write.
type readMetric struct {
	prometheus.Metric
	value dto.Metric
	err   error
}

func (m *readMetric) Write(out *dto.Metric) error {
	proto.Merge(out, &m.value)
	return m.err
}
