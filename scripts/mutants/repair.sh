# shellcheck shell=bash
mutant zone-ready-groups storage/repair/owed.go 'append(nodes, others...)' 'append(nodes, others[:0]...)' ./internal/sim/promises -run AReturningZone
mutant zone-ready-slices storage/repair/owed.go 'sortedSet(bare)' 'bare[:0]' ./internal/sim/promises -run AReturningZone
mutant zone-green-groups node/status.go '; unspread {' '; unspread && false {' ./internal/sim/promises -run AReturningZone
mutant zone-green-slices node/status.go 'sum.CrowdedFiles > 0' 'false' ./internal/sim/promises -run AReturningZone
mutant await-none replication/control/await.go 's.cfg.DeadAfter == 0' 'false' ./internal/sim/promises -run ARebootMovesNoSlice
mutant await-for-ever replication/control/await.go '.Awaited = false' '.Awaited = true' ./internal/sim/promises -run StaysAwayAreRebuilt
mutant await-last-copy replication/placement/wanted.go ' || copies < l.DurableCopies()' '' ./internal/sim/promises -run NoSliceWaitsWithOneCopy
mutant repair-unordered storage/repair/leader.go 'l.Having(ref, lacking[ref.ID])' 'l.Having(ref, nil)' ./internal/sim/promises -run FewestCopiesAreRestoredFirst
mutant repair-no-rest admission/burst/burst.go 'min(worked, longestRest)' 'min(worked, 0)' ./internal/admission/burst
mutant repair-queues admission/burst/burst.go 'g.width/2, true' 'MostStreams, true' ./internal/admission/burst
mutant status-unpinged node/silent.go 'silences != nil' 'true' ./internal/sim/promises -run StatusNamesTheDead
mutant read-awaits-paused storage/holder/fetch.go 'if g.hurried {' 'if false {' ./internal/storage/holder -run PausedHolder
mutant advice-stale net/liveness/advice.go '{ t.Silent(nodes) }' '{}' ./internal/sim/promises -run StillDown
mutant repair-one-spell storage/repair/audit.go 'firstSpell = 2 * time.Second' 'firstSpell = time.Hour' ./internal/sim/promises -run FewestCopiesAreRestoredFirst
