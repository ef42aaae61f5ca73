package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
)

// A group's first outage is the time before it watched, which after a restore or a promotion is all since the rule was applied.
// The cluster of the backup did watch then, so there a silence counts as far as that has stored an episode.

// unwatchedSilences returns those of a result that only the group's first outage keeps from being episodes.
func (e *evaluator) unwatchedSilences(res *result) (all []rule.Span) {
	if !e.Alert.IsSilence() || len(e.outages) == 0 {
		return nil
	}
	for _, s := range res.episodes {
		if !e.isEpisode(s) && e.lasts(s, e.outages[1:]) {
			all = append(all, s)
		}
	}
	return all
}

// withStoredSilences returns a result's points, with those of its unwatchedSilences that meet an episode among some old ones.
// Before those the series has one that may be nil.
func (e *evaluator) withStoredSilences(res *result, old []chart.Point, before *chart.Point) []chart.Point {
	var backed []rule.Span
	for _, s := range e.unwatchedSilences(res) {
		last := before
		if earlier := pointsIn(old, rule.Span{From: math.MinInt64, To: s.To}); len(earlier) > 0 {
			last = &earlier[len(earlier)-1]
		}
		if last != nil && (last.V == 1 || last.T > s.From) {
			backed = append(backed, s)
		}
	}
	if len(backed) == 0 {
		return res.points
	}
	points := slices.Concat(res.points, e.boundsOf(backed, res.source.Span))
	slices.SortFunc(points, func(a, b chart.Point) int { return cmp.Compare(a.T, b.T) })
	return slices.CompactFunc(points, func(a, b chart.Point) bool { return a.T == b.T })
}
