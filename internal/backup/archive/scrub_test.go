package archive

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// The model remembers when each object was last read.
func TestEveryObjectFallsDueOncePerPeriodOnAnySchedule(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		first := time.Unix(1_700_000_000+random.Int64N(1e9), random.Int64N(1e9))
		longest := []time.Duration{6 * time.Hour, 48 * time.Hour, 3 * ScrubPeriod}[seed%3]
		for object := range 20 {
			key := fmt.Sprint(seed, "/", object)
			base, readAt, reads := first, first, 0
			for range 500 {
				taken := base.Add(time.Duration(random.Int64N(int64(longest))))
				if fallsDue(key, base, taken) {
					readAt = taken
					reads++
				}
				if taken.Sub(readAt) >= ScrubPeriod {
					t.Fatalf("%s was last read at %v, and is shared at %v", key, readAt, taken)
				}
				base = taken
			}
			if most := int(base.Sub(first)/ScrubPeriod) + 1; reads > most {
				t.Fatalf("%s was read %d times in %v", key, reads, base.Sub(first))
			}
		}
	}
}

func TestDailyBackupsReadEvenShares(t *testing.T) {
	const day, each = 24 * time.Hour, 1000
	days := int(ScrubPeriod / day)
	for d := range days {
		base, due := time.Unix(1_700_000_000, 0).Add(time.Duration(d)*day), 0
		for object := range days * each {
			if fallsDue(fmt.Sprint(object), base, base.Add(day)) {
				due++
			}
		}
		if due < each*8/10 || due > each*12/10 {
			t.Errorf("day %d has %d objects, want about %d", d, due, each)
		}
	}
}
