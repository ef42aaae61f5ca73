package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// Queue returns about how long a query of some class would wait behind others of its size, in so many rounds.
// A round waits for the busiest of its nodes, so this goes by the busiest twentieth of those that have lately reported.
// One node alone never counts, as work avoids it.
//
// If the reports are old it has some nodes pinged, so a caller that waits for a shorter queue should ask again.
func (t *Table) Queue(class uint8, rounds int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, reports := t.rt.Now(), 0
	var busy []*peer
	for _, p := range t.known {
		if now-p.reported > tuning.ReportLife { // one hiccup delays all the calls of a wide query, and a survey renews only a few
			p.delay = 0
		}
		if now-p.reported < tuning.Calm {
			reports++
			if p.load.Classes>>class&1 != 0 && t.queue(p)*time.Duration(rounds) > tuning.Jam/2 {
				busy = append(busy, p)
			}
		}
	}
	slices.SortFunc(busy, func(a, b *peer) int { return cmp.Compare(t.queue(b), t.queue(a)) })
	busiest := max(2, reports/20)
	// One survey a round trip, at most: slow messages may be what fills the cores, and surveys would be half of them.
	if len(busy) > 0 && now-t.surveyed > min(max(tuning.ReportLife/2, t.transit.mean), tuning.Calm/2) {
		t.survey(busy[:min(len(busy), busiest, surveyed)], now)
	}
	if len(busy) < busiest {
		return 0
	}
	return t.queue(busy[busiest-1]) * time.Duration(rounds)
}

// Transit returns the mean time that calls now spend on their way.
func (t *Table) Transit() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.transit.mean
}

// Distance returns the part of Transit that idle machines would take too.
func (t *Table) Distance() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(0, t.transit.mean-t.delay.mean)
}

func (t *Table) queue(p *peer) time.Duration {
	return t.coreWait(p.load) + p.load.Disk + tuning.TransitWeight*p.delay
}

// surveyed is how many nodes a survey asks again, at most, and how many it draws by lot.
const surveyed = 4

// survey opens no connection.
func (t *Table) survey(again []*peer, now time.Duration) {
	t.surveyed = now
	for range surveyed {
		again = append(again, t.known[t.rt.Rand()%uint64(len(t.known))])
	}
	for _, p := range again {
		if !p.stranger(now) && now-p.reported > tuning.PingAfter {
			t.ping(p.id, p, now)
		}
	}
}
