package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/base/percentile"
)

const (
	// prompt is how long another client may wait during an overload, and all but 1% of refusals may take.
	prompt = time.Second
	// queued is the same for the ordinary dashboards of a flood that are answered.
	queued = 2 * time.Second
	// leadsReturn is how long after a fault a node may still get its leads back, each with an election.
	leadsReturn = int64(90 * time.Second)
)

// Flood sums up an overload.
type Flood struct {
	*history.Fault
	Answered, Refused []time.Duration // the waits
	Failed, Left      int
	SlowestDashboard  time.Duration
}

func (f Flood) String() string {
	capacity := "-"
	if f.Overload.Capacity > 0 {
		capacity = fmt.Sprintf("%.0f/s", f.Overload.Capacity)
	}
	return fmt.Sprintf("%s\t%s\t%d\t%v\t%d\t%v\t%d\t%d\t%v\t%d\t%d MiB", f.Kind, capacity, len(f.Answered), p99(f.Answered), len(f.Refused),
		p99(f.Refused), f.Failed, f.Left, f.SlowestDashboard.Round(time.Millisecond), f.Overload.Elections, f.Overload.PeakMemory>>20)
}

func p99(waits []time.Duration) time.Duration {
	return percentile.Of(slices.Sorted(slices.Values(waits)), 99).Round(time.Millisecond)
}

// mayRefuse reports whether a request was a read in a crowd, which is as much the excess as any other.
func mayRefuse(f *history.Fault, op *history.Op) bool {
	return f.Overload != nil && f.Overload.Crowd && op.Batch == 0 && op.Code == "overloaded"
}

// checkOverloads requires that a flood harms only itself, and that what cannot be done is refused early.
func checkOverloads(r *Report, ops []*history.Op, faults []*history.Fault) {
	for _, fault := range faults {
		if fault.Overload == nil {
			continue
		}
		f := Flood{Fault: fault}
		f.checkExcess(r)
		f.checkOthers(r, ops)
		r.Floods = append(r.Floods, f)
		if o := f.Overload; o.PeakMemory > o.MemoryLimit {
			r.fail(Memory, "%s: %d MiB of %d", f.Kind, o.PeakMemory>>20, o.MemoryLimit>>20)
		}
		if f.Overload.Elections > 0 && !slices.ContainsFunc(faults, func(earlier *history.Fault) bool {
			return len(earlier.Nodes) > 0 && earlier.From < f.To && earlier.To > f.From-leadsReturn
		}) {
			r.fail(Elections, "%s: %d", f.Kind, f.Overload.Elections)
		}
	}
}

func (f *Flood) checkExcess(r *Report) {
	failures := map[string]int{}
	for _, o := range f.Overload.Flood {
		switch {
		case o.Wrong != "":
			r.fail(Form, "%s: %d %s", f.Kind, o.Status, o.Wrong)
		case o.Left:
			f.Left++
		case o.Status == 200 || o.Status == 204:
			f.Answered = append(f.Answered, o.Wait)
		case o.Code == "overloaded" || o.Code == "over_budget":
			f.Refused = append(f.Refused, o.Wait)
		default:
			f.Failed++
			failures[fmt.Sprint(o.Status, " ", o.Code)]++
		}
	}
	r.Checked["requests of floods"] += len(f.Overload.Flood)
	if f.Failed > 0 {
		r.fail(Excess, "%s: requests failed otherwise: %v", f.Kind, failures)
	}
	if wait := p99(f.Refused); wait > prompt {
		r.fail(Excess, "%s: the p99 of a refusal is %v", f.Kind, wait)
	}
	if f.Overload.Capacity == 0 {
		return
	}
	if wait := p99(f.Answered); wait > queued {
		r.fail(Excess, "%s: the p99 of an answer is %v", f.Kind, wait)
	}
	// The flood is three times the capacity.
	if 6*len(f.Answered) < len(f.Overload.Flood) {
		r.fail(Collapse, "%s: %d of %d were answered", f.Kind, len(f.Answered), len(f.Overload.Flood))
	}
}

// checkOthers holds the other client's requests to a second. In a crowd, a read may also queue or be refused.
func (f *Flood) checkOthers(r *Report, ops []*history.Op) {
	readLimit := prompt
	if f.Overload.Crowd {
		readLimit = queued
	}
	for _, o := range f.Overload.Dashboards {
		f.SlowestDashboard = max(f.SlowestDashboard, o.Wait)
		if o.Wrong != "" {
			r.fail(Form, "%s: another client's dashboard: %d %s", f.Kind, o.Status, o.Wrong)
		} else if o.Wait > readLimit || o.Status != 200 && (!f.Overload.Crowd || o.Code != "overloaded") {
			r.fail(Crowded, "%s: a dashboard got %d %s after %v", f.Kind, o.Status, o.Code, o.Wait.Round(time.Millisecond))
		}
	}
	for _, op := range ops {
		took := time.Duration(op.Return - op.Call)
		if op.Call >= f.From && op.Call <= f.To && (op.Kind == history.Chart && took > readLimit || op.Kind == history.Write && took > prompt) {
			r.fail(Crowded, "%s: %s", f.Kind, describe(op))
		}
	}
}
