package gate

import (
	"time"

	"github.com/shardline/shardline/internal/admission"
)

const (
	whole = 1 << 30 // of a Gate's capacity
	// usageLife is about as long as a wide dashboard takes.
	usageLife = 500 * time.Millisecond
	// handicap is what a class counts as having used, for each doubling of its size. The largest class still gets a third
	// beside a flood of the smallest.
	handicap = whole / 25
	// writeSize puts the steps of writes among the short charts, before the long ones.
	writeSize = 3
)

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
	size := c
	if c > admission.Streams {
		size = writeSize
	}
	return g.usage.shares[c] + g.classes[c].held*(whole/g.capacity)/4 + handicap*int64(size)
}
