package home

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// recentDeleteBytes bounds a replica's recentDeletes.
const recentDeleteBytes = 128 << 10

// recentDeletes are what a replica has begun to delete as leader, and when by its own Runtime.
type recentDeletes struct {
	mu     locks.Mutex[recentDeletes]
	list   []recentDelete // oldest first
	bytes  int
	forgot time.Duration // the time of the last that has left the list, if any has

	// Other leaders may have logged the bars up to an index, before this one took its term.
	term, inherited uint64
	inheritedAt     time.Duration
}

type recentDelete struct {
	req   *leaders.DeleteRequest // its patterns may be far larger when they are compiled
	spans []state.Replaced       // if it is a replacement, which erases only these of what req names
	at    time.Duration
}

func (d recentDelete) touches(part []byte) bool {
	target, err := d.req.Target()
	if named := err != nil || target.Touches(part); !named || d.spans == nil {
		return named
	}
	return slices.ContainsFunc(d.spans, func(span state.Replaced) bool {
		return (&state.Target{Exact: []series.Series{span.Series}, First: span.First, Last: span.Last}).Touches(part)
	})
}

// lead takes the counters of a replica that leads in their term. It must come before the other methods.
func (d *recentDeletes) lead(stats state.Counters, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if stats.Term > d.term {
		d.term, d.inherited, d.inheritedAt = stats.Term, stats.LastBar, now
	}
}

// add must come before the delete's bar is logged.
func (d *recentDeletes) add(one recentDelete) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.list = append(d.list, one)
	d.bytes += one.req.Msgsize()
	for d.bytes > recentDeleteBytes {
		d.bytes, d.forgot = d.bytes-d.list[0].req.Msgsize(), max(d.forgot, d.list[0].at)
		d.list = slices.Delete(d.list, 0, 1)
	}
}

// mayErase reports whether a delete that began after a part had arrived may name one of its points. The bars before
// the index awaited do not count.
func (d *recentDeletes) mayErase(part []byte, arrived time.Duration, awaited uint64, logged *state.State) bool {
	d.mu.Lock()
	forgotten := d.forgot != 0 && arrived <= d.forgot
	inherited, inheritedAt, list := d.inherited, d.inheritedAt, slices.Clone(d.list)
	d.mu.Unlock()
	if forgotten {
		return true
	}
	if arrived <= inheritedAt { // the log tells what earlier leaders deleted, but not when
		stated, known := logged.StatedDeletes(awaited, inherited)
		if !known {
			return true
		}
		for _, data := range stated {
			req := new(leaders.DeleteRequest)
			if _, err := req.UnmarshalMsg(data); err != nil {
				return true
			}
			list = append(list, recentDelete{req, nil, inheritedAt})
		}
	}
	return slices.ContainsFunc(list, func(one recentDelete) bool { return one.at >= arrived && one.touches(part) })
}
