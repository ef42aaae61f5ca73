package slice

import "slices"

// Wanted is a series, and the span of time that is needed of it.
type Wanted struct {
	ID          uint32
	First, Last int64
}

// ReadShortRuns reads those of some series' runs that cost no more whole than two reads do, and waits for them. A part
// of a run takes at least two, one after the other, and whole neighbours share theirs. The IDs should ascend.
func (f *File) ReadShortRuns(wanted []Wanted) error {
	var spans, clocks [][2]int
	for _, w := range wanted {
		r, err := f.Run(w.ID)
		if err != nil {
			return err
		}
		from, to := r.from, r.table+(r.units()+1)*offsetSize
		if r.HasTier() {
			from = r.tier.gaps
		}
		for _, s := range r.Sieves() {
			from = min(from, s.from)
		}
		if to-from+r.clock.size() > 2*f.Price() || w.First > r.last || r.first > w.Last {
			continue
		}
		spans = append(spans, [2]int{from, to})
		if r.SharesClock() {
			clocks = append(clocks, [2]int{r.clock.from, r.clock.to})
		}
	}
	spans = append(spans, slices.Compact(clocks)...)
	for _, s := range spans {
		f.ahead(s[0], s[1], Points)
	}
	for _, s := range spans {
		if err := f.each(s[0], s[1], 0, Points, func([]byte) {}); err != nil {
			return err
		}
	}
	return nil
}
