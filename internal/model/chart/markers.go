package chart

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// NamesMarkers reports whether a scope asks for stale markers themselves.
func (s *Scope) NamesMarkers() bool {
	return s.Kinds == series.OnlyStale || slices.ContainsFunc(s.Exact, func(one series.Series) bool { return series.IsStale(one.Name) })
}
