package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// A request decides how long its selectors take, and applying the log needs the lock. So a read lets go of the lock
// after a fixed number of series, and runs no pattern under it.

// seriesPerPause keeps a scan from holding up entries for more than about a millisecond.
const seriesPerPause = 1024

// pause lets waiting entries in now and then, and reports whether the read can go on. They change nothing that
// is visible at its index, unless they make that unreadable.
func (rd *reading) pause() bool {
	rd.tried++
	return rd.tried%seriesPerPause != 0 || rd.unlocked(func() error { return nil })
}

// unlocked is a pause, during which it calls f.
func (rd *reading) unlocked(f func() error) bool {
	s, restores := rd.s, rd.s.restores
	err := func() error {
		s.mu.RUnlock()
		defer s.mu.RLock()
		if err := rd.sel.Pause.call(); err != nil {
			return err
		}
		return f()
	}()
	rd.cutoffs = s.cutoffsAt(rd.index)
	switch {
	case err != nil:
		rd.err = err
	case s.restores != restores:
		rd.err = errReplaced(s.group)
	case !s.readable(rd.index, rd.index+1):
		rd.err = cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")
	}
	return rd.err == nil
}

func errReplaced(group cluster.GroupID) error {
	return cluster.Errorf(cluster.Unavailable, "this replica of group %d was replaced during the read", group)
}

// choice collects the series of a read.
type choice struct {
	*reading
	records   []*record
	doubtful  map[*record]struct{}      // it takes manifests to tell whether these have points in the span
	undecided map[series.Series]*record // text that is wanted only if these numbers have no point
	distinct  int                       // how many there were when repeats were last removed
}

// choose returns the selected series, sorted by ID.
func (rd *reading) choose() ([]*record, error) {
	if err := rd.checkGeneration(); err != nil {
		return nil, err
	}
	if rd.sel.Spared { // which brings the series whose points in the span have all expired
		rd.choosingSpared = true
		defer func() { rd.choosingSpared, rd.sure = false, nil }()
	}
	x, c := &rd.s.index, choice{reading: rd}
	if !rd.sel.OnePerShape || !c.addByShape() {
		for _, family := range selector.Families(rd.sel.Selectors) {
			if c.addMatches(family); rd.err != nil {
				break
			}
		}
	}
	if rd.err != nil {
		return nil, rd.err
	}
	for _, name := range rd.sel.Exact {
		if !c.addExact(name) {
			return nil, rd.err
		}
	}
	for _, id := range rd.sel.IDs {
		r := x.byID(id)
		if r == nil {
			return nil, cluster.Errorf(cluster.Unavailable, "this replica of group %d has no series %d", rd.s.group, id)
		}
		c.records = append(c.records, r)
	}
	if !c.decideKinds() || !c.settle() || !c.removeRepeats() {
		return nil, rd.err
	}
	return c.records, nil
}

func (c *choice) addMatches(family selector.Family) {
	if c.sel.Trial != nil {
		c.try(family, c.sel.Trial)
		return
	}
	if family.Rests == nil {
		c.s.index.match(family.Lists, c.pause, c.add)
		return
	}
	var candidates []*record
	sieve := newFamilySieve(family.Rests, c.sel.Pause)
	sift := func() bool {
		matches := candidates
		candidates = candidates[:0]
		return c.unlocked(func() (err error) {
			matches, err = sieve.keep(matches)
			return err
		}) && !slices.ContainsFunc(matches, func(r *record) bool { return !c.add(r) })
	}
	c.s.index.match(family.Lists, c.pause, func(r *record) bool {
		candidates = append(candidates, r)
		return len(candidates) < seriesPerPause || sift()
	})
	if c.err == nil && len(candidates) > 0 {
		sift()
	}
}

// addAnyKind reports whether the read can go on. Selectors may overlap, so repeats never get to be most of a long list.
func (c *choice) addAnyKind(r *record) bool {
	if c.elsewhere(r.device) {
		return true
	}
	if unsealing := c.s.ShelvedSeal > c.index; !c.hasLogged(r) && (unsealing || !c.mayHavePoints(r)) {
		if unsealing || r.device.shelved.meets(c.first(r), c.sel.Last) {
			if c.doubtful == nil {
				c.doubtful = map[*record]struct{}{}
			}
			c.doubtful[r] = struct{}{}
		}
		return true
	}
	if len(c.records) == cap(c.records) {
		c.records = slices.Grow(c.records, len(c.records)) // append would copy a long list five times over
	}
	c.records = append(c.records, r)
	if c.sel.MaxSeries > 0 {
		return len(c.records) <= 2*c.sel.MaxSeries || c.removeRepeats()
	}
	return len(c.sel.Selectors) <= 1 || len(c.records) <= 2*max(c.distinct, seriesPerPause) || c.removeRepeats()
}

// removeRepeats reports whether the read can go on.
func (c *choice) removeRepeats() bool {
	sort := func() error {
		slices.SortFunc(c.records, compareRecords) // an ID never changes
		c.records = slices.Compact(c.records)
		return nil
	}
	if len(c.records) <= seriesPerPause {
		_ = sort()
	} else if !c.unlocked(sort) {
		return false
	}
	if c.distinct = len(c.records); c.sel.MaxSeries > 0 && c.distinct > c.sel.MaxSeries {
		c.err = cluster.Errorf(cluster.OverBudget, "more than %d series match", c.sel.MaxSeries)
	}
	return c.err == nil
}
