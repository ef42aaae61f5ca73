# shellcheck shell=bash
# What the door takes for a queue.
mutant trickle-after-pile admission/limiter/trickle.go 'c.piledAt = now' '_ = now' ./internal/gateway/write -run PileOfLate
mutant pile-of-few admission/limiter/trickle.go '2*c.work > tuning.Trickle' 'true' ./internal/gateway/write -run PileOfLate
mutant sync-by-large-writes replication/consensus/syncs.go 'max(shown, min(s.last, fixed))' 'max(0*shown, min(s.last, fixed))' ./internal/replication/consensus -run SmallerWrites
mutant sync-of-saturated-disk replication/consensus/syncs.go 'took, 2*fixed)' 'took)' ./internal/replication/consensus -run SmallerWrites
