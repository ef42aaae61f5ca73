package plan

import (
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
