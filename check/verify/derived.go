package verify

import "github.com/shardline/shardline/check/history"

// checkDerived collects the verdicts on formulas, held values and bins. The load has judged each by raw points that the other rules check.
func checkDerived(r *Report, ops []*history.Op) {
	for _, op := range ops {
		if op.Kind != history.Derived || op.Status != 200 {
			continue
		}
		r.Checked[op.Method+" compared"]++
		if op.Disagrees != "" {
			r.fail(Inexact, "%s: %s", describe(op), op.Disagrees)
		}
	}
}
