package verify

import "github.com/shardline/shardline/check/history"

// checkAccess collects the load's verdicts on named tokens.
func checkAccess(r *Report, ops []*history.Op) {
	for _, op := range ops {
		if op.Kind != history.Access || failed(op) {
			continue
		}
		r.Checked[op.Method]++
		if op.Disagrees != "" {
			r.fail(Scope, "%s: %s", describe(op), op.Disagrees)
		}
	}
}
