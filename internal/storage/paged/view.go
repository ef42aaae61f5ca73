package paged

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// View is a slice.Source. What it returns is valid until the next call of any view of its session.
type View struct {
	session   *Session
	file      *File
	last      int     // the session's slot that it last used
	pending   []*read // that it has queued
	postponed []span  // see reservation
	missed    []span  // the latest reads that were waited for
}

// Peek implements slice.Source.
func (v *View) Peek(from int) []byte {
	if slot := &v.session.slots[v.last%pinnedExtents]; slot.has(v.file, from) {
		return slot.data[from-slot.from:]
	}
	b, _ := v.find(from)
	return b
}

// find is Peek, and also returns the read that is bringing the byte, if any.
func (v *View) find(from int) ([]byte, *read) {
	s := v.session
	for k := range s.slots {
		if slot := &s.slots[k]; slot.has(v.file, from) {
			v.last = k
			return slot.data[from-slot.from:], nil
		}
	}
	if from >= v.file.size {
		return nil, nil
	}
	e, loading := v.file.pin(from)
	if e == nil {
		return nil, loading
	}
	v.file.pager.cache.stays.touch(e, s.early)
	v.last = s.keep(slot{v.file, e.from, e.data[:min(len(e.data), v.file.size-e.from)], e})
	return s.slots[v.last].data[from-e.from:], nil
}

// Ahead implements slice.Source.
func (v *View) Ahead(from, to int, kind slice.Kind) {
	if slot := &v.session.slots[v.last%pinnedExtents]; slot.has(v.file, from) && slot.has(v.file, to-1) {
		return
	}
	pages := v.file.spanOf(from, to)
	if kind == slice.Stray {
		if v.missing(pages).len() <= 0 || v.borrow(from, to) {
			return
		}
		kind = slice.Points
	}
	if !v.postpones(pages) {
		v.start(pages, kind)
	}
}

// borrow copies some bytes from the page cache for this session alone, and reports whether they were there. Keeping them
// would grow the cache, and the first touch of that memory costs as much as dozens of such copies.
func (v *View) borrow(from, to int) (ok bool) {
	f := v.file
	if to > f.size || to-from > longestRead {
		return false
	}
	return f.atOnce(span{from, to}, func(file vfs.File) bool {
		data := buffers.Get(to - from + vector.Overread)[:to-from]
		if readIfCached(file, [][]byte{data}, from) < len(data) {
			buffers.Put(data)
			return false
		}
		v.last = v.session.keep(slot{file: f, from: from, data: data})
		return true
	})
}

// Lasts implements slice.Source. What comes from a store stays on the disk.
func (v *View) Lasts() bool {
	s, p := v.session, v.file.pager
	if v.file.remote != nil || !p.lasts() {
		return v.file.remote != nil
	}
	if s.early == 0 {
		s.early = p.cache.stays.sessions.Add(1)
	}
	return true
}

// Price implements slice.Source.
func (v *View) Price() int { return v.file.price() }

// Read implements slice.Source. Where misses follow each other closely, each reads twice as much as the last.
func (v *View) Read(from, to, limit int, kind slice.Kind) ([]byte, error) {
	b := v.Peek(from)
	if len(b) >= to-from {
		return b, nil
	}
	if from < 0 || to > v.file.size {
		return nil, v.file.unreadable(from, errPastTheEnd)
	}
	to = min(to, from+inFlight) // far more could push out its own beginning
	if gap := v.missing(v.file.spanOf(from, to)); gap.len() > 0 {
		window, ok := v.reach(gap)
		if !ok {
			window = v.widen(gap, v.file.spanOf(from, max(to, limit)).to)
		}
		v.start(window, kind)
	}
	if b = v.Peek(from); len(b) > 0 {
		return b, nil
	}
	if v.putsOff(from) {
		return nil, ErrPutOff
	}
	return v.park(from, kind)
}

// putsOff reports whether the step that lacks a byte is to be tried again.
func (v *View) putsOff(from int) bool {
	task := v.session.batcher
	if task == nil || v.session.putOff() || !task.Young(v.Price()) {
		return v.session.putOff()
	}
	_, r := v.find(from)
	if own := v.own(r, from); own >= 0 {
		r = v.pending[own]
	}
	return r != nil && task.Batch().offer(r)
}

// own returns the place among the pending reads of the one that is bringing a byte or, if that is nil, of one that will. It may be -1.
func (v *View) own(r *read, from int) int {
	return slices.IndexFunc(v.pending, func(p *read) bool { return p == r || r == nil && p.has(from) })
}

// park is apart from Read because its results go to the heap.
func (v *View) park(from int, kind slice.Kind) (b []byte, err error) {
	v.session.unpin()
	v.session.orders().flush()
	// The bytes are pinned before the task waits for a core, in which time they could be evicted.
	err = v.session.own.task.Park(func() (err error) {
		b, err = v.await(from, kind)
		return err
	})
	return b, err
}

func (v *View) await(from int, kind slice.Kind) ([]byte, error) {
	for {
		b, r := v.find(from)
		if len(b) > 0 {
			return b, nil
		}
		own := v.own(r, from)
		switch {
		case own >= 0:
			r = v.pending[own]
			v.pending = slices.Delete(v.pending, own, own+1)
		case r == nil: // it has come and gone, or another task's read has failed
			v.start(v.file.spanOf(from, from+1), kind)
			continue
		}
		if r.hold() {
			defer r.letGo()
		}
		if err := v.session.orders().wait(r.trip); err != nil {
			return nil, err
		}
		if own >= 0 && r.err != nil {
			return nil, r.err
		}
	}
}

// missing returns the pages from the first that is neither in memory nor on its way to the last.
func (v *View) missing(s span) span {
	v.pending = slices.DeleteFunc(v.pending, (*read).ended)
	for {
		before := s
		for _, r := range v.pending {
			if r.has(s.from) {
				s.from = min(r.to, s.to)
			} else if r.has(s.to - 1) {
				s.to = max(r.from, s.from)
			}
		}
		if s.len() > 0 {
			s = v.file.absent(s)
		}
		if s.len() <= 0 || s == before || len(v.pending) == 0 {
			return s
		}
	}
}

func (v *View) widen(s span, limit int) span {
	const streams = 4 // such as a run's table, its leaves and two levels above them
	near := v.Price() / 2
	i := slices.IndexFunc(v.missed, func(last span) bool { return last.to < s.to && s.from <= last.to+near })
	if i >= 0 {
		s.to = max(s.to, min(s.from+2*v.missed[i].len(), s.from+v.file.longest(), limit))
	}
	if i >= 0 || len(v.missed) == streams {
		v.missed = slices.Delete(v.missed, max(i, 0), max(i, 0)+1)
	}
	v.missed = append(v.missed, s)
	return s
}

// start queues reads for the pages that are missing.
func (v *View) start(s span, kind slice.Kind) {
	if v.session.putOff() {
		return
	}
	if v.file.remote != nil {
		s = v.file.spanOf(s.from&^(remoteBlock-1), (s.to+remoteBlock-1)&^(remoteBlock-1))
	}
	for s = v.missing(s); s.len() > 0; s = v.missing(s) {
		part := span{s.from, min(s.from+v.file.longest(), s.to)}
		if part.len() > longestRead && !v.file.far(part) {
			part.to = part.from + longestRead
		}
		if !v.file.loadAtOnce(part, kind) {
			if r := v.session.queue(v.file, part, kind); !slices.Contains(v.pending, r) {
				v.pending = append(v.pending, r)
			}
		}
		s.from = part.to
	}
}
