package reference

import (
	"maps"
	"math"
	"slices"
)

// Text is a series of strings, by their times. It knows nothing of codes.
type Text map[int64]string

// Write stores the points whose times are free, in order, and counts the others.
func (x Text) Write(t []int64, all []string) (replays, conflicts int) {
	for i, s := range all {
		switch stored, taken := x[t[i]]; {
		case !taken:
			x[t[i]] = s
		case stored == s:
			replays++
		default:
			conflicts++
		}
	}
	return replays, conflicts
}

// Within returns the points in [start, end), in time order.
func (x Text) Within(start, end int64) (t []int64, all []string) {
	for _, at := range slices.Sorted(maps.Keys(x)) {
		if start <= at && at < end {
			t, all = append(t, at), append(all, x[at])
		}
	}
	return t, all
}

// States returns where each span of one string begins in [start, end), if values hold without limit.
func (x Text) States(start, end int64) (from []int64, states []string) {
	t, all := x.Within(math.MinInt64, end)
	for i, s := range all {
		if i+1 < len(t) && t[i+1] <= start || len(states) > 0 && states[len(states)-1] == s {
			continue
		}
		from, states = append(from, max(t[i], start)), append(states, s)
	}
	return from, states
}
