package bench

import (
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/percentile"
)

// Report is the outcome of a run.
type Report struct {
	Fleet   string  `json:"fleet"`
	Series  int     `json:"series"`
	Nodes   int     `json:"nodes"`
	Windows []Phase `json:"windows"`
	Checks  Checks  `json:"checks"`
	// HighestRate is the last step's rate at which no dashboard failed and every class had a p99 under a second.
	HighestRate float64 `json:"highest_rate,omitempty"`

	requests []request
}

// Phase is the figures of one stretch of a run. Flags and reports call it a window.
type Phase struct {
	Name    string    `json:"name"`
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`
	Usage   Usage     `json:"usage"`

	Dashboards Views   `json:"dashboards"`
	Classes    []Views `json:"classes,omitempty"`
	Burst      Views   `json:"burst,omitzero"` // these are in their classes too
	// CPUPerDashboard is the CPU-seconds of all nodes, live writes and refreshes included, for each answered dashboard.
	CPUPerDashboard float64 `json:"cpu_s_per_dashboard,omitempty"`
	// ReadBytesPerDashboard is what all nodes read from disk for each cold dashboard.
	ReadBytesPerDashboard float64 `json:"read_bytes_per_dashboard,omitempty"`
	// ReadsPerDashboard is the requests that their disk served meanwhile, for any process.
	ReadsPerDashboard float64 `json:"reads_per_dashboard,omitempty"`

	// Refreshes are those of the live boards, and are not among the dashboards.
	Refreshes      Views   `json:"refreshes,omitzero"`
	RefreshClasses []Views `json:"refresh_classes,omitempty"`
	CPUPerRefresh  float64 `json:"cpu_s_per_refresh,omitempty"` // if there were no dashboards

	Writes       Waits   `json:"writes"`
	Points       int64   `json:"points_written"`
	Replays      int64   `json:"replays"`
	PointsPerCPU float64 `json:"points_per_cpu_s,omitempty"` // if there were no dashboards
}

// Waits describes some requests. The percentiles include those that failed.
type Waits struct {
	Count      int     `json:"count"`
	Errors     int     `json:"errors"`
	FirstError string  `json:"first_error,omitempty"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	Max        float64 `json:"max_ms"`
	// Refused is the errors that said "overloaded". The two percentiles are of those alone, and of the answers alone.
	Refused     int     `json:"refused,omitempty"`
	RefusedP99  float64 `json:"refused_p99_ms,omitempty"`
	AnsweredP99 float64 `json:"answered_p99_ms"`
}

// Views describes some dashboards.
type Views struct {
	Name string `json:"name"`
	Waits
	MeanSeries float64 `json:"mean_series"`
	MeanCost   Cost    `json:"mean_cost"`
}

func summarizeWaits(attempts []attempt) Waits {
	w := Waits{Count: len(attempts)}
	if len(attempts) == 0 {
		return w
	}
	var waits, refused, answered []time.Duration
	for _, a := range attempts {
		waits = append(waits, a.wait())
		if errors.Is(a.err, client.Overloaded) {
			refused = append(refused, a.wait())
		}
		if a.err == nil {
			answered = append(answered, a.wait())
		} else {
			w.Errors++
			if w.Errors == 1 {
				w.FirstError = a.err.Error()
			}
		}
	}
	millis := func(of []time.Duration, percent int) float64 {
		slices.Sort(of)
		return percentile.Of(of, percent).Seconds() * 1000
	}
	w.P50, w.P99, w.Max = millis(waits, 50), millis(waits, 99), millis(waits, 100)
	w.Refused, w.RefusedP99, w.AnsweredP99 = len(refused), millis(refused, 99), millis(answered, 99)
	return w
}

func summarizeViews(name string, all []opened, keep func(opened) bool) Views {
	kept := slices.DeleteFunc(slices.Clone(all), func(o opened) bool { return !keep(o) })
	var attempts []attempt
	for _, o := range kept {
		attempts = append(attempts, o.attempt)
	}
	v := Views{Name: name, Waits: summarizeWaits(attempts)}
	for _, o := range kept {
		v.MeanSeries += float64(o.series) / float64(v.Count)
		if o.err == nil {
			v.MeanCost.addScaled(o.cost, 1/float64(v.Count-v.Errors))
		}
	}
	return v
}

func summarizeClasses(views []opened, classes []Class) (all Views, each []Views) {
	for k, class := range classes {
		if v := summarizeViews(class.String(), views, func(o opened) bool { return o.class == k }); v.Count > 0 {
			each = append(each, v)
		}
	}
	return summarizeViews("all", views, func(opened) bool { return true }), each
}

// summarize returns the figures of phases[i].
func (l *eventLog) summarize(phases []phase, i int, classes []Class) Phase {
	l.mu.Lock()
	defer l.mu.Unlock()
	in := phases[i]
	w := Phase{Name: in.name, Start: in.start, Seconds: in.end.Sub(in.start).Seconds(), Usage: in.usage, Points: in.bulkPoints}

	var views, refreshes []opened
	for _, o := range l.dashboards {
		switch {
		case phaseOf(phases, o.attempt) != i:
		case o.refresh:
			refreshes = append(refreshes, o)
		default:
			views = append(views, o)
		}
	}
	w.Dashboards, w.Classes = summarizeClasses(views, classes)
	if len(refreshes) > 0 {
		w.Refreshes, w.RefreshClasses = summarizeClasses(refreshes, classes)
	}
	if v := summarizeViews("burst", views, func(o opened) bool { return o.burst }); v.Count > 0 {
		w.Burst = v
	}
	if answered := float64(w.Dashboards.Count - w.Dashboards.Errors); answered > 0 {
		w.CPUPerDashboard, w.ReadBytesPerDashboard = w.Usage.CPUSeconds/answered, float64(in.reads.Bytes)/answered
		w.ReadsPerDashboard = float64(in.reads.Requests) / answered
	}

	var writes []attempt
	for _, write := range l.writes {
		if phaseOf(phases, write.attempt) != i {
			continue
		}
		writes = append(writes, write.attempt)
		if write.err == nil {
			w.Points, w.Replays = w.Points+int64(write.points), w.Replays+int64(write.replays)
		}
	}
	w.Writes = summarizeWaits(writes)
	if len(views) == 0 && len(refreshes) > 0 {
		w.CPUPerRefresh = w.Usage.CPUSeconds / float64(len(refreshes))
	} else if len(views) == 0 && w.Usage.CPUSeconds > 0 {
		w.PointsPerCPU = float64(w.Points) / w.Usage.CPUSeconds
	}
	return w
}
