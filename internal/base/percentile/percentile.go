// Package percentile is the one definition of p99, for the benchmark and the history check.
package percentile

import "time"

// Of returns the least of the sorted waits that more than so many percent of them do not exceed, or else the longest.
// So the p99 of a hundred waits is the longest. With no waits it is zero.
func Of(sorted []time.Duration, percent int) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[min(len(sorted)*percent/100, len(sorted)-1)]
}
