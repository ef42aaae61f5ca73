package chart

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// MostUnchecked is how many ranges are listed one by one, before the scope stands for them all.
const MostUnchecked = 2000

// Unchecked returns the ranges that a failed query of the scope had yet to read, less those that its error calls
// unreachable. Only a read shows damage, so any of them may be lost too.
func (s *Scope) Unchecked(e *cluster.Error) []cluster.Gap {
	unread := e.Unchecked
	if unread == nil || len(unread) > MostUnchecked {
		unread = s.Whole()
	}
	lost := map[string][]cluster.Gap{}
	for _, gap := range JoinGaps(e.Unreachable) {
		lost[gap.Series] = append(lost[gap.Series], gap)
	}
	var left []cluster.Gap
	for _, gap := range JoinGaps(unread) {
		for _, hole := range lost[gap.Series] {
			if end := min(hole.Start, gap.End); gap.Start < end {
				left = append(left, cluster.Gap{Series: gap.Series, Start: gap.Start, End: end})
			}
			gap.Start = max(gap.Start, hole.End)
		}
		if gap.Start < gap.End {
			left = append(left, gap)
		}
	}
	return left
}

// JoinGaps returns the ranges in order, with those of a series that touch made one.
func JoinGaps(gaps []cluster.Gap) (joined []cluster.Gap) {
	for _, gap := range slices.SortedFunc(slices.Values(gaps), func(a, b cluster.Gap) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Start, b.Start))
	}) {
		if n := len(joined) - 1; n >= 0 && joined[n].Series == gap.Series && gap.Start <= joined[n].End {
			joined[n].End = max(joined[n].End, gap.End)
		} else {
			joined = append(joined, gap)
		}
	}
	return joined
}
