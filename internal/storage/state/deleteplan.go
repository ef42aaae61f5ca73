package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// Devices returns, in order, the devices from a key on that may have points of the target, or have lost some that no delete has named.
func (s *State) Devices(target *Target, from series.Device, pause Pause) ([]series.Device, error) {
	s.mu.RLock()
	rd := s.newReading(s.Applied, &Selection{Selectors: target.Selectors, Exact: target.Exact, First: target.First, Last: target.Last, Pause: pause})
	rd.sel.Spared = true
	rd.choosingLost = true
	rd.sel.Generation = AnyGeneration // devices count where they were, until their round is settled
	records, err := rd.choose()
	s.mu.RUnlock() // a record's name never changes
	if err != nil {
		return nil, err
	}
	var devices []series.Device
	for _, r := range records {
		if err := pause.call(); err != nil {
			return nil, err
		}
		if n := len(devices); r.device.key >= from && (n == 0 || devices[n-1] != r.device.key) && target.allows(r.series()) {
			devices = append(devices, r.device.key)
		}
	}
	slices.Sort(devices)
	return slices.Compact(devices), nil
}

// PlanDelete takes devices from the start of a list until it has looked at about maxSeries. It returns the entry
// for them, with the views of its series. The caller must fill in the entry's ID, Digest, Began, Keep, From and Sealed.
//
// Selectors run outside the lock. A series that a device gains meanwhile is newer than Newest, and so makes the entry stale.
func (s *State) PlanDelete(target *Target, devices []series.Device, maxSeries int, pause Pause) (*Delete, []View, error) {
	s.mu.RLock()
	unborn, restores := s.index.nextID, s.restores
	s.mu.RUnlock()
	entry, picker := &Delete{First: target.First, Last: target.Last}, newPicker(target, pause)
	var records []*record
	for seen := 0; len(devices) > 0 && len(records) < maxSeries && seen < 16*maxSeries; devices = devices[1:] {
		entry.Next = devices[0] + "\x00"
		for _, r := range s.seriesOf(devices[0]) {
			seen, entry.Newest = seen+1, max(entry.Newest, min(r.id, unborn-1))
			if picked, err := picker.picks(r.series()); err != nil {
				return nil, nil, err
			} else if picked {
				records = append(records, r)
			}
		}
	}
	entry.Done = len(devices) == 0

	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.restores != restores {
		return nil, nil, errReplaced(s.group)
	}
	sel := &Selection{First: target.First, Last: target.Last, Pause: pause}
	before := s.newReading(s.Applied, sel)
	if !before.recall(slices.SortedFunc(slices.Values(records), compareRecords), (*file).live) {
		return nil, nil, before.err
	}
	rd := s.newReading(s.Applied, sel) // entries may have come during a fetch, and no point must be left to unseal
	entry.Checked, rd.recalled = s.Applied, before.recalled
	for _, r := range records {
		entry.Series = append(entry.Series, r.id)
	}
	return entry, rd.views(nil, records), nil
}

// seriesOf returns a list that may be read without the lock.
func (s *State) seriesOf(key series.Device) []*record {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if d := s.index.devices[key]; d != nil {
		return d.series
	}
	return nil
}

// picker tells the series of a target, with a pause before each selector.
type picker struct {
	target *Target
	exact  map[series.Series]bool
	pause  Pause
}

func newPicker(target *Target, pause Pause) picker {
	exact := make(map[series.Series]bool, len(target.Exact))
	for _, name := range target.Exact {
		exact[name] = true
	}
	return picker{target, exact, pause}
}

func (p picker) picks(name series.Series) (bool, error) {
	named := p.exact[name] || p.exact[name.Numbers()] // a field stands for its text too
	for i := 0; i < len(p.target.Selectors) && !named; i++ {
		if err := p.pause.call(); err != nil {
			return false, err
		}
		named = p.target.Selectors[i].Matches(name)
	}
	return named && p.target.allows(name), nil
}
