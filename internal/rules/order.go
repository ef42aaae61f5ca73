package rules

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

const near = uint64(time.Minute) // spans that differ by less cost about the same

// order says which marks a round takes first, as it may have time for only a few. Those are the shortest, so that a replay holds
// up no small change. In every other round they are those that have waited longest, so that small changes hold up nothing for good.
type order struct {
	round uint64
	since map[markStart]uint64 // the round from which each has waited
}

// markStart names a mark from round to round, as its later times are done first.
type markStart struct {
	device series.Device
	from   int64
}

// sort begins a round.
func (o *order) sort(queue []rule.Mark) {
	o.round++
	since := make(map[markStart]uint64, len(queue))
	for _, m := range queue {
		start := markStart{m.Device, m.Span.From}
		since[start] = cmp.Or(o.since[start], o.round)
	}
	o.since = since
	slices.SortStableFunc(queue, func(a, b rule.Mark) int {
		byWait := 0
		if o.round%2 == 0 {
			byWait = cmp.Compare(since[markStart{a.Device, a.Span.From}], since[markStart{b.Device, b.Span.From}])
		}
		return cmp.Or(byWait, cmp.Compare(bits.Len64(a.Span.Length()/near), bits.Len64(b.Span.Length()/near)), cmp.Compare(b.Span.From, a.Span.From))
	})
}

// served has the marks of a batch wait anew, if they do not get done.
func (o *order) served(batch []job) {
	for _, j := range batch {
		delete(o.since, markStart{j.device, j.From})
	}
}
