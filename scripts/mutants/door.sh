# shellcheck shell=bash
# What the door takes for a queue.
mutant sync-by-large-writes replication/consensus/syncs.go 'max(shown, min(s.last, fixed))' 'max(0*shown, min(s.last, fixed))' ./internal/replication/consensus -run SmallerWrites
mutant sync-of-saturated-disk replication/consensus/syncs.go 'took, 2*fixed)' 'took)' ./internal/replication/consensus -run SmallerWrites
