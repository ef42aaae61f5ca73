package influxql

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Once a request has failed, each of its other questions may take probeTime, and all of them probesTime.
const probeTime, probesTime = 500 * time.Millisecond, 2 * time.Second

// outage gathers what a request cannot reach. The request goes on as if those ranges were empty, so that its error can name
// the ranges of all its fields and statements. Its results must then be thrown away.
type outage struct {
	err   *cluster.Error // nil while all was reached
	until time.Time
}

// absorb notes an error that means unreachable data, and returns any other.
func (o *outage) absorb(err error, scope *chart.Scope) error {
	if !cluster.Is(err, cluster.Unavailable) && (o.err == nil || !cluster.Is(err, cluster.Overloaded)) {
		return err
	}
	e := cluster.AsError(err)
	if o.err == nil {
		o.err, o.until = &cluster.Error{Code: e.Code, Message: e.Message}, time.Now().Add(probesTime)
	}
	if len(e.Unreachable) == 0 {
		o.err.Unreachable = append(o.err.Unreachable, scope.Whole()...)
	}
	o.err.Unreachable = append(o.err.Unreachable, e.Unreachable...)
	if len(e.Unreachable) > 0 {
		o.err.Unchecked = append(o.err.Unchecked, scope.Unchecked(e)...)
	}
	return nil
}

// allows shortens the timeout of a failed request's question. If no time is left, it notes all of the scope and reports false.
func (o *outage) allows(scope *chart.Scope) bool {
	if o.err == nil {
		return true
	}
	scope.Timeout = probeTime
	if time.Now().Before(o.until) {
		return true
	}
	o.err.Unreachable = append(o.err.Unreachable, scope.Whole()...)
	return false
}

// writeRetry answers 503. The first unreachable ranges go into the message too, since InfluxDB's clients show nothing else.
func writeRetry(w http.ResponseWriter, e *cluster.Error) {
	type unreachable struct {
		Series string `json:"series"`
		Start  int64  `json:"start"`
		End    int64  `json:"end"`
	}
	const shown = 5
	gaps := slices.Compact(slices.SortedFunc(slices.Values(e.Unreachable), func(a, b cluster.Gap) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
	}))
	body := struct {
		Error       string        `json:"error"`
		Unreachable []unreachable `json:"unreachable,omitempty"`
		Unchecked   []unreachable `json:"unchecked,omitempty"`
	}{Error: string(e.Code) + ": " + e.Message}
	for _, gap := range chart.JoinGaps(e.Unchecked) {
		body.Unchecked = append(body.Unchecked, unreachable(gap))
	}
	for i, gap := range gaps {
		if body.Unreachable = append(body.Unreachable, unreachable(gap)); i < shown {
			body.Error += fmt.Sprintf("; %s from %s to %s", gap.Series,
				time.Unix(0, gap.Start).UTC().Format(time.RFC3339), time.Unix(0, gap.End).UTC().Format(time.RFC3339))
		}
	}
	if len(gaps) > shown {
		body.Error += fmt.Sprintf("; and %d more ranges", len(gaps)-shown)
	}
	w.Header().Set("Retry-After", "1")
	writeJSON(w, http.StatusServiceUnavailable, body)
}
