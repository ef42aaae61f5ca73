package write

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A hasty sender comes back as soon as it is refused, and after an outage there is one for each write that is owed. Their
// tries would leave no time to store anything. All that slows them is a late answer.
const (
	// Refusals are prompt unless they have been too many ever since an outage, but for lulls of up to stormLull.
	stormLull = 5 * time.Second
	// They are too many if their work is over promptRefusals times what is stored, and over that of a light load.
	promptRefusals = 3
	// longestRefusal is the age at which a post gets its answer however many there are.
	longestRefusal = lateVerdict
)

// refusals paces the answers of the posts that have failed.
type refusals struct {
	paidAt    time.Duration // when the work of those so far has had its time
	stormTill time.Duration
}

// answerAt returns when one more may be answered. It needs l.mu.
func (l *Line) answerAt(work int64, err error, arrived, now time.Duration) time.Duration {
	perSecond := lightLoad * l.lanes[0].opening * int64(time.Second) / int64(timeout)
	stored, outage := int64(0), true
	for i := range l.lanes {
		stored += max(l.lanes[i].present.within(time.Second, now), l.lanes[i].stored.within(time.Second, now))
		outage = outage && l.lanes[i].storesNothing(now)
	}
	r, cost := &l.refusals, time.Duration(work*int64(time.Second)/(promptRefusals*max(perSecond, stored)))
	if outage || cluster.Is(err, cluster.Unavailable) || r.paidAt > now {
		r.stormTill = now + stormLull
	} else if now >= r.stormTill {
		return now
	}
	r.paidAt = min(max(r.paidAt, now-standTime)+cost, now+longestRefusal) // a burst is answered at once
	return min(r.paidAt, arrived+longestRefusal)
}

// RefusalWait returns how long a write that Check has refused should wait for its answer.
func (l *Line) RefusalWait(from *Sender, points int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Now()
	return max(CloseGrace, l.answerAt(int64(points)+postPoints, ErrOverloaded, from.Arrived, now)-now)
}
