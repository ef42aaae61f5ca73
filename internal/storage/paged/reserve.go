package paged

import (
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
)

// Steps that wait for the disk side by side may ask ahead for more than the cache holds. Each would push out what the
// others have yet to use, and all would read it again, a little at a time. So what a Batch reads from the disk stays
// pinned until its steps have ended, in up to half of the cache. Once half of that is taken, long stretches are
// postponed: they are read a window at a time, as the steps reach them.

// reservation is the reads that a Batch keeps pinned.
type reservation []reserved

type reserved struct {
	*read
	bytes int
}

// add pins a read that has just been given so many bytes, if there is room.
func (v *reservation) add(r *read, bytes int) {
	p := r.file.pager
	if r.file.remote != nil || p.reserved.Load()+int64(bytes) > p.cache.limit.Load()/2 || !r.hold() {
		return
	}
	p.reserved.Add(int64(bytes))
	*v = append(*v, reserved{r, bytes})
}

// release lets go of the reads that are done with.
func (v *reservation) release(done func(*read) bool) {
	*v = slices.DeleteFunc(*v, func(r reserved) bool {
		if !done(r.read) {
			return false
		}
		r.file.pager.reserved.Add(-int64(r.bytes))
		if r.kind == slice.Points && r.len() > leastCost && r.ended() {
			for _, e := range r.pieces {
				e.used.Store(false) // the use that it was read for tells nothing of the next
			}
		}
		r.letGo()
		return true
	})
}

func (v *reservation) releaseAll() { v.release(func(*read) bool { return true }) }

// window returns how much of a postponed stretch is read at once.
func (p *Pager) window() int {
	return int(min(max(p.cache.limit.Load()/32, 4*leastCost), longestRead)) &^ (pageBytes - 1)
}

// postpones reports whether some pages that are asked for ahead are to be read only as they are reached.
func (v *View) postpones(pages span) bool {
	p := v.file.pager
	if v.session.batcher == nil || v.file.remote != nil || pages.len() <= 4*leastCost ||
		p.reserved.Load()+int64(pages.len()) <= p.cache.limit.Load()/4 {
		return false
	}
	if !slices.Contains(v.postponed, pages) {
		v.postponed = append(v.postponed, pages)
	}
	return true
}

// reach returns the window that begins with some missing pages, if they are in a postponed stretch.
func (v *View) reach(gap span) (_ span, ok bool) {
	i := slices.IndexFunc(v.postponed, func(s span) bool { return s.has(gap.from) })
	if i < 0 {
		return gap, false
	}
	stretch, window := v.postponed[i], v.file.pager.window()
	v.session.batcher.Batch().reservation.release(func(r *read) bool { return r.file == v.file && stretch.has(r.from) && r.to <= gap.from })
	if stretch.to-gap.from > window+window/4 || stretch.to-gap.from > longestRead {
		stretch.to = gap.from + window
	}
	return span{gap.from, max(gap.to, stretch.to)}, true
}
