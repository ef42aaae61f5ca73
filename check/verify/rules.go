package verify

import "github.com/shardline/shardline/check/history"

// checkRules collects the load's verdict on what rules have stored.
func checkRules(r *Report, ops []*history.Op) {
	for _, op := range ops {
		if op.Kind == history.RuledChange && !failed(op) {
			r.Checked[op.Method]++
		}
		if op.Kind != history.RuledRead {
			continue
		}
		for what, n := range op.Compared {
			r.Checked[what] += n
		}
		if op.Disagrees != "" {
			r.fail(Results, "at %s: %s", clock(op.Call), op.Disagrees)
		}
	}
}
