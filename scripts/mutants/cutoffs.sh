# shellcheck shell=bash
# A cut-off never goes back by itself, and no sender drops a point that only a cut-off refuses.
mutant cutoff-closed model/retention/cutoffs.go 'closed > r.OpenFrom()' 'false' ./internal/storage/home -run ClocksStepBack
mutant cutoff-own storage/state/retention.go 'case open < r.keepFrom' 'case func() bool { open = from; return open < r.keepFrom }()' ./internal/storage/home -run ClocksStepBack
mutant cutoff-new-series storage/state/retention.go 'r.keepFrom = s.rules.openFrom(r.rule)' 'r.keepFrom = s.rules.keepFrom(r.rule)' ./internal/storage/home -run ClocksStepBack
mutant cutoff-retry storage/home/clocks.go 'len(refused) == 0' 'true' ./internal/storage/home -run AfterAFastClock
mutant cutoff-bundle storage/home/bundle.go '&& !d.replica.mayBeKept(d.Part, result.Receipt.TooOld)' '' ./internal/storage/home -run AfterAFastClock
mutant cutoff-reset model/retention/cutoffs.go 'logged[0].Resets != resets' 'false' ./internal/storage/home -run AfterAFastClock
mutant cutoff-reset-counts model/retention/narrowing.go 'n.Before = nil' '' ./internal/storage/home -run AResetCounts
mutant reset-clock storage/home/clocks.go 'if now.latest < unsetClock {' 'if false {' ./internal/storage/home -run NanosecondBefore
mutant new-rule-clock storage/home/clocks.go 'min(reached, now.latest))' 'now.earliest)' ./internal/sim/promises -run OpensNoExpiredTime
mutant count-cutoff storage/home/expire.go 'math.MinInt64+1) - 1, err' 'math.MinInt64+1), err' ./internal/storage/home -run NanosecondBefore
