package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// SparingKin returns all the series, but for stale markers, of those of some series' devices that may spare a value. They ascend by ID.
func (s *State) SparingKin(ids []uint32) (kin []Numbered) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var records []*record
	seen := map[*device]bool{}
	for _, id := range ids {
		if r := s.index.byID(id); r != nil && !seen[r.device] {
			if seen[r.device] = true; slices.ContainsFunc(r.device.series, s.maySpare) {
				records = append(records, r.device.series...)
			}
		}
	}
	slices.SortFunc(records, compareRecords)
	for _, r := range records {
		if !series.IsStale(r.name) {
			kin = append(kin, Numbered{ID: r.id, Series: r.series()})
		}
	}
	return kin
}
