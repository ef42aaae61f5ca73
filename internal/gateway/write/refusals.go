package write

import "time"

// A hasty sender comes back as soon as it is refused, and after an outage there is one for each write that is owed. Their
// tries would leave no time to store anything. All that slows them is a late answer.
const (
	// Refusals are prompt while their work is at most promptRefusals times what is stored, or than a light load.
	promptRefusals = 3
	// longestRefusal is the age at which a post gets its answer however many there are.
	longestRefusal = lateVerdict
)

// refusals paces the answers of the posts that have failed.
type refusals struct {
	paidAt time.Duration // when the work of those so far has had its time
}

// answerAt returns when one more may be answered. It needs l.mu.
func (l *Line) answerAt(work int64, arrived, now time.Duration) time.Duration {
	perSecond := lightLoad * l.lanes[0].opening * int64(time.Second) / int64(timeout)
	var stored int64
	for i := range l.lanes {
		stored += max(l.lanes[i].present.within(time.Second, now), l.lanes[i].stored.within(time.Second, now))
	}
	r, cost := &l.refusals, time.Duration(work*int64(time.Second)/(promptRefusals*max(perSecond, stored)))
	r.paidAt = min(max(r.paidAt, now-standTime)+cost, now+longestRefusal) // a burst is answered at once
	return min(r.paidAt, arrived+longestRefusal)
}

// RefusalWait returns how long a write that Check has refused should wait for its answer.
func (l *Line) RefusalWait(from *Sender, points int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Now()
	return max(CloseGrace, l.answerAt(int64(points)+postPoints, from.Arrived, now)-now)
}
