package verify

import "github.com/shardline/shardline/check/history"

// checkLong collects the verdicts on the long device. Its answers are too large to record, so the load has judged them.
func checkLong(r *Report, ops []*history.Op) {
	for _, op := range ops {
		if !op.Kind.Long() {
			continue
		}
		if op.Disagrees != "" {
			r.fail(Long, "%s, %s: %s", describe(op), op.Method, op.Disagrees)
		}
		if op.Status == 200 || op.Acknowledged() {
			r.Checked["long series: "+op.Method]++
			r.Checked["long series: patched lines"] += op.Patched
		}
	}
}
