package verify

import (
	"slices"
	"time"

	"github.com/shardline/shardline/check/history"
)

func failed(op *history.Op) bool { return op.Status == 0 || op.Status >= 500 }

// checkErrors requires that every answer is one that the API allows for a well-formed request.
func checkErrors(r *Report, ops []*history.Op) {
	for _, op := range ops {
		r.Checked["requests"]++
		if failed(op) {
			r.Checked["requests that failed"]++
		}
		if op.Kind == history.Seal && op.Status == 204 {
			r.Checked["seals"]++
		}
		if op.Kind == history.InfluxQL && op.Status == 200 {
			r.Checked["reads in InfluxQL"]++
		}
		if op.Method == string(history.Remote) && op.Acknowledged() {
			r.Checked["remote writes"]++
		}
		allowed := op.Status == 0 || op.Status == 200 || op.Acknowledged() ||
			op.Status == 400 && op.Code == "bad_request" && op.Kind == history.BadDelete ||
			op.Status == 401 && op.Method == history.Revoked ||
			op.Status == 409 && op.Code == "conflict" && op.Edit != nil && op.Edit.Replace != nil && op.Edit.Replace.Seen != nil ||
			op.Status == 410 && op.Code == "snapshot_expired" && op.At != "" ||
			op.Status == 503 && (op.Code == "unavailable" || op.Code == "overloaded")
		if !allowed || op.Malformed != "" {
			r.fail(Form, "%s: %d %s %s %s", describe(op), op.Status, op.Code, op.Error, op.Malformed)
		}
	}
}

// checkService requires that a request fails only if its own node, or two others, were faulty meanwhile.
// Even then a chart must say what it could not reach, and not blame the load.
func checkService(r *Report, ops []*history.Op, faults []*history.Fault) {
	for _, f := range faults {
		r.Windows = append(r.Windows, Window{Fault: f})
	}
	for _, op := range ops {
		during := func(f *history.Fault) bool { return op.Return >= f.From && op.Call <= f.To }
		own := slices.ContainsFunc(faults, func(f *history.Fault) bool { return during(f) && slices.Contains(f.Nodes, op.Node) })
		excused, flooded := own, false
		for i, f := range faults {
			if !during(f) {
				continue
			}
			excused, flooded = excused || len(f.Nodes) > 1 || mayRefuse(f, op), flooded || f.Overload != nil
			if !own && op.Call >= f.From && op.Return <= f.To+int64(time.Second) {
				r.Windows[i].count(op)
			}
		}
		if failed(op) && !excused {
			r.fail(Service, "%s: %d %s %s", describe(op), op.Status, op.Code, op.Error)
			r.Failed = append(r.Failed, op)
		} else if op.Kind == history.Chart && op.Code == "overloaded" && !flooded {
			r.fail(Unreachable, "%s takes a fault for an overload: %s", describe(op), op.Error)
		}
	}
}

func (w *Window) count(op *history.Op) {
	w.Requests++
	switch took := time.Duration(op.Return - op.Call); {
	case failed(op):
		w.Failed++
	case op.Kind == history.Chart:
		w.SlowestRead = max(w.SlowestRead, took)
	case op.Kind == history.Write:
		w.SlowestWrite = max(w.SlowestWrite, took)
	}
}

// checkUnreachable requires that a read that fails names what it missed. Whatever it left out of the list
// must be readable, so a probe of that must succeed as long as the fault stays as it was.
func checkUnreachable(r *Report, ops []*history.Op, faults []*history.Fault) {
	byID := map[int]*history.Op{}
	for _, op := range ops {
		byID[op.ID] = op
		if op.Code == "unavailable" && (op.Kind == history.Chart || op.Kind == history.Export || op.Kind == history.Aggregate) {
			r.Checked["lists of unreachable ranges"]++
			if !listsWhatItNeeds(op) {
				r.fail(Unreachable, "%s, %+v, lists %+v", describe(op), op.Question, op.Unreachable)
			}
		}
		first := byID[op.Probes]
		if first == nil || !slices.ContainsFunc(faults, func(f *history.Fault) bool {
			return f.SteadyFrom <= first.Call && op.Return <= f.SteadyTo
		}) {
			continue
		}
		r.Checked["probes of ranges not listed as unreachable"]++
		if op.Code == "unavailable" {
			r.fail(Unreachable, "%s lists %+v, but %s also misses %+v", describe(first), first.Unreachable, describe(op), op.Unreachable)
		}
	}
}

// listsWhatItNeeds reports whether an error lists some ranges, all of series that it was asked for. Each lies in the
// request's range or, if that asked for neighbours, wholly on one side of it.
func listsWhatItNeeds(op *history.Op) bool {
	return len(op.Unreachable) > 0 && !slices.ContainsFunc(op.Unreachable, func(u history.Range) bool {
		inside, beside := u.Start >= op.Start && u.End <= op.End, u.End <= op.Start || u.Start >= op.End
		return u.Start >= u.End || !inside && (!op.Neighbours || !beside) || u.S >= 0 && !op.Asks(u.S)
	})
}
