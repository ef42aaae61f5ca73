package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// A device lives while it has a point that has not expired. A stale marker is none. An entry can tell as a rule that one is
// dead. Where a shelved slice or a run with holes leaves doubt, it takes the leader's word. It also waits for that if only the leader can tell
// which points the device has lost.

// dropOrphans takes the spared values from the dead devices, but for those that hold for ever.
func (s *State) dropOrphans(e *Retain, freed *freeing) {
	if s.following() { // its backups say what it spares
		return
	}
	dead, named := map[*device]bool{}, map[*device]bool{}
	unchecked := func(f *file) bool { return f.Added > e.Checked }
	for _, key := range e.Dead {
		if d := s.index.devices[key]; d != nil && !s.regroupedSince(e.Checked) {
			dead[d], named[d] = !s.mayLive(d, unchecked), true
		}
	}
	var (
		last  *device
		lives bool
	)
	for r := range s.eachSeries {
		if r.device != last {
			last, lives = r.device, !named[r.device] && s.mayLive(r.device, everyFile)
		}
		if lives || !dead[r.device] && !r.leaving() || !s.maySpare(r) {
			continue
		}
		if _, known := dead[r.device]; !known {
			isUnknown := func(r *record) bool { return s.keepsLosses() && !s.knowsExpired(r) }
			dead[r.device] = !s.mayLive(r.device, everyFile) && !slices.ContainsFunc(r.device.series, isUnknown)
		}
		if _, lasts := slices.BinarySearch(e.Forever, series.Field(r.name)); dead[r.device] && !lasts && s.recordValue(r) {
			s.noteUntold(r)
			s.recordUnread(r, s.diedBefore(r, e.Checked, named[r.device]))
			freed.add(r, s.purgeFrom(r), r.keepFrom)
			s.setSparing(r, nil, max(r.keepFrom, s.sparings.now(r.id).PurgeFrom))
		}
	}
}

// diedBefore returns a time that all points of a dead device are before, but for stale markers. If the leader has named the device, it had none left at an index.
func (s *State) diedBefore(r *record, checked uint64, named bool) int64 {
	if !named || !s.readable(checked, checked+1) || s.mayHaveGained(Replaced{r.series(), math.MinInt64, math.MaxInt64}, checked) {
		return r.keepFrom
	}
	return min(r.keepFrom, s.cutoffsAt(checked).of(r))
}

// mayLive reports whether the heads or some slices may have a point of a device, or it is a copy whose points may be on their way.
func (s *State) mayLive(d *device, among func(*file) bool) bool {
	if s.isArriving(d.key) {
		return true
	}
	return slices.ContainsFunc(d.series, func(r *record) bool {
		return !series.IsStale(r.name) && (r.mayShow(among) || s.mayShowShelved(r, among))
	})
}

func (r *record) surelyLives() bool {
	return !series.IsStale(r.name) && (r.head.HasFrom(r.keepFrom) || r.hasRun(r.keepFrom, math.MaxInt64, func(run run) bool {
		return run.file.live() && r.showsAnEnd(run, math.MaxUint64, nil)
	}))
}

// Doubtful returns the series of each device that spares values, unless it surely lives. One that is surely dead comes too,
// as a slice may be shelved before the next Retain. It leaves out those that can have lost no point since an index: a point that
// expires as its series' last gets a Spare, unless it is still in the head.
func (s *State) Doubtful(since uint64) (devices [][]series.Series, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	changed := func(r *record) bool {
		return s.sparings.now(r.id).Index > since || s.keepsLosses() && !s.knowsExpired(r) || since < s.Floor && s.LastErasure > since ||
			slices.ContainsFunc(r.tombstones, func(t Tombstone) bool { return t.Index > since }) || s.awaitsValue(r)
	}
	rd := s.newReading(s.Applied, new(Selection))
	for _, r := range s.index.series {
		if !rd.pause() {
			return nil, rd.err
		}
		all := r.device.series
		if len(all) == 0 || r != all[0] || slices.ContainsFunc(all, (*record).surelyLives) {
			continue
		}
		if (since == 0 || slices.ContainsFunc(all, changed)) && slices.ContainsFunc(all, s.maySpare) {
			var names []series.Series
			for _, one := range all {
				if !series.IsStale(one.name) {
					names = append(names, one.series())
				}
			}
			devices = append(devices, names)
		}
	}
	return devices, nil
}
