package rule

import (
	"math"
	"slices"
)

// mostFeeders bounds a tree of them, which has a rule once for each way in which it feeds another.
const mostFeeders = 64

// Earliest returns the least From of some feeders, and of theirs.
func Earliest(feeders []Wait) int64 {
	from := int64(math.MaxInt64)
	for _, w := range feeders {
		from = min(from, w.From, Earliest(w.Feeders))
	}
	return from
}

// JoinFeeders returns a new tree that waits for all that two others do.
func JoinFeeders(some, others []Wait) (all []Wait) {
	for _, w := range slices.Concat(some, others) {
		at := slices.IndexFunc(all, func(own Wait) bool { return own.Name == w.Name })
		if at < 0 {
			at, all = len(all), append(all, Wait{Name: w.Name, From: w.From})
		}
		all[at].From, all[at].Feeders = min(all[at].From, w.From), JoinFeeders(all[at].Feeders, w.Feeders)
	}
	return all
}

// Feeder returns the wait for a rule that has its own feeders. If those are too many, all that it writes waits for them.
func Feeder(name string, from, every int64, feeders []Wait) Wait {
	if countFeeders(feeders) <= mostFeeders {
		return Wait{Name: name, From: from, Feeders: feeders}
	}
	return Wait{Name: name, From: min(from, Shift(Earliest(feeders), -every))}
}

func countFeeders(all []Wait) (n int) {
	for _, w := range all {
		n += 1 + countFeeders(w.Feeders)
	}
	return n
}
