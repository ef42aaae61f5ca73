package gate

import (
	"time"

	"github.com/shardline/shardline/internal/admission"
)

const (
	whole = 1 << 30 // of a Gate's capacity
	// usageLife is about as long as a wide dashboard takes.
	usageLife = 500 * time.Millisecond
	// wholeUse is how much later a class's deadlines are if it has used all of the capacity. journal/deadlines.md has others.
	wholeUse = 4 * time.Second
)

// handicaps is the percentage that each class counts as having used anyway. It rises most where long charts begin, or those
// of a day would go last for being so many. The largest class still gets a third beside a flood of the smallest.
var handicaps = [admission.Classes]int64{
	0, 1, 3, 6, 12, 26, 32, 35, 36, 36,
	admission.Streams: 40, admission.Parses: writeHandicap, admission.Applies: writeHandicap,
}

// writeHandicap puts the steps of writes among the short charts, before the long ones.
const writeHandicap = 12

// usage is the share of a Gate's capacity that each class has lately held.
//
// Short charts are many, but use little in all. So they go before the long ones, and take every core that they can use,
// where equal turns would give them one among as many as there are classes. A class that floods has used most, and goes
// last, so no size starves another.
type usage struct {
	shares [admission.Classes]int64
	at     time.Duration
}

// account is called before what is held changes.
func (g *Gate) account(now time.Duration) {
	passed := min(now-g.usage.at, time.Minute).Microseconds()
	if passed <= 0 {
		return
	}
	g.usage.at = now
	weight, unit := whole*passed/(passed+usageLife.Microseconds()), whole/g.capacity
	for c, share := range g.usage.shares {
		g.usage.shares[c] += (g.classes[c].held*unit - share) * weight / whole
	}
}

// rank is least for the class that goes first. What it holds now counts too, so that one which comes all at once after
// a rest, as a tick of posts does, never has all of the capacity while short charts wait.
func (g *Gate) rank(c admission.Class) int64 {
	return g.usage.shares[c] + g.classes[c].held*(whole/g.capacity)/4 + handicaps[c]*whole/100
}

// deadline is when a flow's first query began, plus its class's rank in time. Without the age, the long charts of a burst
// would go last in every round. It counts only up to half of all use, so no old flood passes a class that has used little.
func (g *Gate) deadline(f *flow, now time.Duration) time.Duration {
	return max(f.born(), now-wholeUse/2) + time.Duration(g.rank(f.class())*wholeUse.Microseconds()/whole)*time.Microsecond
}
