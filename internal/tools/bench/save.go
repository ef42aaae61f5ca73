package bench

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"
	"time"
)

// request is a dashboard or a write that fell in a phase.
type request struct {
	attempt
	phase, class string
}

func (l *eventLog) requests(phases []phase, classes []Class) (all []request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	add := func(a attempt, class string) {
		if i := phaseOf(phases, a); i >= 0 {
			all = append(all, request{a, phases[i].name, class})
		}
	}
	for _, o := range l.dashboards {
		class := classes[o.class].String()
		if o.refresh {
			class = "refresh " + class
		}
		add(o.attempt, class)
	}
	for _, w := range l.writes {
		add(w.attempt, "writes")
	}
	return all
}

// WriteJSON writes the report as JSON.
func (r *Report) WriteJSON(out io.Writer) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteRequests writes a CSV row for each request that the report counts.
func (r *Report) WriteRequests(out io.Writer) error {
	rows := [][]string{{"window", "class", "due", "wait_ms", "error"}}
	for _, q := range r.requests {
		var failure string
		if q.err != nil {
			failure = q.err.Error()
		}
		wait := strconv.FormatFloat(q.wait().Seconds()*1000, 'f', 3, 64)
		rows = append(rows, []string{q.phase, q.class, q.due.UTC().Format(time.RFC3339Nano), wait, failure})
	}
	return csv.NewWriter(out).WriteAll(rows)
}
