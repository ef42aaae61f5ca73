package bench

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/client"
)

// attempt is one request. Its wait counts from when it was due, so a stalled generator hides nothing.
type attempt struct {
	due, done time.Time
	err       error
}

func (a attempt) wait() time.Duration { return a.done.Sub(a.due) }

type opened struct {
	attempt
	class, series  int
	burst, refresh bool
	cost           Cost
}

type written struct {
	attempt
	points, replays int
	held            bool // by a node that a script had paused
}

// Cost is what a dashboard took by the cluster's own account, summed over its panels.
type Cost struct {
	RawPoints  float64 `json:"raw_points"`
	Nodes      float64 `json:"nodes"`
	Requests   float64 `json:"requests"`
	Hedges     float64 `json:"hedges"`
	MovedBytes float64 `json:"moved_bytes"`
	BodyBytes  float64 `json:"body_bytes"`
	// Of a refresh: the size of its request, and how many series came as differences.
	RequestBytes float64 `json:"request_bytes,omitempty"`
	Patched      float64 `json:"patched,omitempty"`
}

func (c *Cost) add(o client.Cost) {
	c.addScaled(Cost{
		float64(o.RawPoints), float64(o.Nodes), float64(o.Requests), float64(o.Hedges), float64(o.MovedBytes), float64(o.BodyBytes),
		float64(o.RequestBytes), float64(o.Patched),
	}, 1)
}

func (c *Cost) addScaled(o Cost, by float64) {
	c.RawPoints += o.RawPoints * by
	c.Nodes += o.Nodes * by
	c.Requests += o.Requests * by
	c.Hedges += o.Hedges * by
	c.MovedBytes += o.MovedBytes * by
	c.BodyBytes += o.BodyBytes * by
	c.RequestBytes += o.RequestBytes * by
	c.Patched += o.Patched * by
}

// eventLog holds every request of a run.
type eventLog struct {
	mu         sync.Mutex
	dashboards []opened
	writes     []written
}

func (l *eventLog) addDashboard(o opened) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dashboards = append(l.dashboards, o)
}

func (l *eventLog) addWrite(w written) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writes = append(l.writes, w)
}

// phase is a stretch of a run that is reported by itself.
type phase struct {
	name       string
	fault      bool
	start, end time.Time
	usage      Usage
	bulkPoints int64
	reads      DiskReads // by all nodes, in cold dashboards
}

// phaseOf returns the phase that a request belongs to, or -1. That is the first fault that it
// overlaps, and else the phase in which it was due.
func phaseOf(phases []phase, a attempt) int {
	if i := slices.IndexFunc(phases, func(w phase) bool {
		return w.fault && a.due.Before(w.end) && !a.done.Before(w.start)
	}); i >= 0 {
		return i
	}
	return slices.IndexFunc(phases, func(w phase) bool { return !a.due.Before(w.start) && a.due.Before(w.end) })
}
