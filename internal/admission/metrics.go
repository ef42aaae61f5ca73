package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// State is a Limiter's figures.
type State struct {
	Limit, InFlight Cost
	Waiting         int
	Idle            bool // no request holds or waits for anything
}

// State returns the figures of this moment.
func (l *Limiter) State() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	var all work
	for i := range l.classes {
		all.add(l.classes[i].work, 1)
	}
	return State{
		Limit:    Cost{Cores: l.limits[cores].size, Disk: l.limits[disk].size, Bytes: l.memory.capacity(l.bytes.held)},
		InFlight: Cost{Cores: all[cores], Disk: all[disk], Bytes: l.bytes.held},
		Waiting:  l.waiters, Idle: len(l.flows)+len(l.clients)+l.stalls == 0 && all == work{} && l.bytes == holding{},
	}
}

// Register publishes the State, with a label that says what the Limiter admits.
func (l *Limiter) Register(reg prometheus.Registerer, requests string) {
	gauge := func(name, help, resource string, value func(State) float64) {
		labels := prometheus.Labels{"requests": requests}
		if resource != "" {
			labels["resource"] = resource
		}
		promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{Name: "shardline_admission_" + name, Help: help, ConstLabels: labels},
			func() float64 { return value(l.State()) })
	}
	const limit, inFlight = "The work that one client's requests of one size may have in flight.", "The estimated work of the running requests."
	gauge("waiting", "Requests that wait for their turn at this gateway.", "", func(s State) float64 { return float64(s.Waiting) })
	gauge("limit_seconds", limit, "cores", func(s State) float64 { return s.Limit.Cores.Seconds() })
	gauge("limit_seconds", limit, "disk", func(s State) float64 { return s.Limit.Disk.Seconds() })
	gauge("in_flight_seconds", inFlight, "cores", func(s State) float64 { return s.InFlight.Cores.Seconds() })
	gauge("in_flight_seconds", inFlight, "disk", func(s State) float64 { return s.InFlight.Disk.Seconds() })
}
