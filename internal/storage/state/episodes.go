package state

import (
	"strings"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// EpisodeBytes estimates what the episodes with some names take of PromisedBytes. The series of a device share its cost.
func (s *State) EpisodeBytes(names []string) (total int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, name := range names {
		for _, r := range s.index.byName[name].series {
			if d := r.device; series.Value(d.key, series.MeasurementLabel) == rule.EpisodeMeasurement {
				labels := strings.Count(d.key, "\xff") / 2
				total += seriesBytes + runReserve + (deviceCost(len(d.key), 0)+int64(labels*postingBytes))/int64(max(1, len(d.series)))
			}
		}
	}
	return total
}
