package limiter

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// State is a Limiter's figures.
type State struct {
	Limit, InFlight time.Duration // of the class that has most work in flight
	Bytes           int64
	Waiting         int
	Overloaded      bool // some class is
	Idle            bool // no request holds or waits for anything
}

// State returns the figures of this moment.
func (l *Limiter) State() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := State{Limit: l.classes[0].limit, Bytes: l.bytes}
	for i := range l.classes {
		c := &l.classes[i]
		if c.work > s.InFlight {
			s.Limit, s.InFlight = c.limit, c.work
		}
		s.Waiting, s.Overloaded = s.Waiting+c.waiters, s.Overloaded || c.overloaded(l.rt.Now())
	}
	s.Idle = len(l.flows)+len(l.addresses)+len(l.holders)+len(l.heldAt)+l.stalls+l.running == 0 && s.InFlight == 0 && s.Bytes == 0
	return s
}

// Register publishes the State, with a label that says what the Limiter admits.
func (l *Limiter) Register(reg prometheus.Registerer, requests string) {
	gauge := func(name, help string, value func(State) float64) {
		opts := prometheus.GaugeOpts{Name: "shardline_admission_" + name, Help: help, ConstLabels: prometheus.Labels{"requests": requests}}
		promauto.With(reg).NewGaugeFunc(opts, func() float64 { return value(l.State()) })
	}
	gauge("waiting", "Requests that wait for their turn at this gateway.", func(s State) float64 { return float64(s.Waiting) })
	gauge("in_flight_seconds", "The estimated work of the running requests of the busiest class.", func(s State) float64 { return s.InFlight.Seconds() })
	gauge("limit_seconds", "The work that this class may have in flight.", func(s State) float64 { return s.Limit.Seconds() })
}
