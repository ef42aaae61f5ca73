package gateway

import (
	"github.com/shardline/shardline/internal/model/series"
)

// members returns how many series each group has: those that the request would bring if it merged none.
func (s *scanFold) members() map[series.Series]int64 {
	counts, groupOf := map[series.Series]int64{}, s.plan.Grouper()
	for i := range s.lines {
		if s.gave[i] {
			counts[s.names[i]]++
		}
	}
	for _, named := range s.namedInVain() {
		counts[groupOf(named)]++
	}
	return counts
}

// namedInVain returns the series that the request names, and that have given nothing.
func (s *scanFold) namedInVain() (all []series.Series) {
	came := map[series.Series]bool{}
	for i, l := range s.lines {
		came[l.Series] = s.gave[i]
	}
	for _, named := range s.q.scope.Exact {
		if !came[named] && !came[named.Text()] {
			all, came[named] = append(all, named), true
		}
	}
	return all
}
