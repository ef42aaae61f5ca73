package gateway

import (
	"github.com/shardline/shardline/internal/model/series"
)

// members returns how many series each group has: those that the request would bring if it merged none.
func (s *scanFold) members() map[series.Series]int64 {
	counts, came := map[series.Series]int64{}, map[series.Series]bool{}
	for i, l := range s.lines {
		if s.gave[i] {
			counts[s.names[i]]++
			came[l.Series] = true
		}
	}
	groupOf := s.plan.Grouper()
	for _, named := range s.q.scope.Exact {
		if !came[named] && !came[named.Text()] {
			counts[groupOf(named)]++
			came[named] = true
		}
	}
	return counts
}
