package bench

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// Kinds of writes in a Tally, beside those of Traffic.
const (
	HeldPosts = "held posts" // went to a paused node, or waited on their device behind one that did
	Replays   = "replays"    // of an outage
)

// Tally is what a generator saw of a Script. Unlike percentiles, the figures of several generators add up.
type Tally struct {
	// Seconds has the requests that were due in each second. Their kinds are the classes of dashboards, the kinds of
	// writes.
	Seconds []map[string]*Histogram
	// Refusals counts the 5xx answers up to the start of each period, and up to the end.
	Refusals []int64
	Checks   Checks

	mu    sync.Mutex
	start time.Time
}

// Histogram describes some requests.
type Histogram struct {
	Millis     map[int]int // how many waited so long, rounded up to two digits
	LastDone   time.Time
	Points     int64  `json:",omitempty"`
	Failed     int    `json:",omitempty"`
	FirstError string `json:",omitempty"`
}

func (t *Tally) addWrite(traffic Traffic, w written) {
	kind := string(traffic)
	if w.held {
		kind = HeldPosts
	}
	t.add(kind, w.attempt, w.points-w.replays)
}

func (t *Tally) add(kind string, a attempt, points int) {
	second := max(0, int(a.due.Sub(t.start)/time.Second))
	millis, unit := int(a.wait().Milliseconds())+1, 1
	for millis > 100*unit {
		unit *= 10
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.Seconds) <= second {
		t.Seconds = append(t.Seconds, map[string]*Histogram{})
	}
	h := t.Seconds[second][kind]
	if h == nil {
		h = &Histogram{Millis: map[int]int{}}
		t.Seconds[second][kind] = h
	}
	h.Millis[(millis+unit-1)/unit*unit]++
	h.ended(a.done)
	if a.err == nil {
		h.Points += int64(points)
	} else if h.Failed++; h.Failed == 1 {
		h.FirstError = a.err.Error()
	}
}

// Add counts other requests too.
func (h *Histogram) Add(o *Histogram) {
	if h.Millis == nil {
		h.Millis = map[int]int{}
	}
	for millis, n := range o.Millis {
		h.Millis[millis] += n
	}
	h.ended(o.LastDone)
	h.Points, h.Failed, h.FirstError = h.Points+o.Points, h.Failed+o.Failed, cmp.Or(h.FirstError, o.FirstError)
}

func (h *Histogram) ended(at time.Time) {
	if at.After(h.LastDone) {
		h.LastDone = at
	}
}

// Count returns the number of requests.
func (h *Histogram) Count() (count int) {
	for _, n := range h.Millis {
		count += n
	}
	return count
}

// Percentile returns a wait in milliseconds, or 0 if there was no request.
func (h *Histogram) Percentile(percent int) int {
	left := (h.Count()*percent + 99) / 100
	for _, millis := range slices.Sorted(maps.Keys(h.Millis)) {
		if left -= h.Millis[millis]; left <= 0 {
			return millis
		}
	}
	return 0
}
