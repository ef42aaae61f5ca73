# shellcheck shell=bash
# What a prune must spare, and answers that must not look whole.
mutant answer-measured api/api.go 'if needsLength(r) {' 'if false {' ./internal/api -run 'HTTP10StatesItsLength|HeldAnswer'
mutant unchecked gateway/unreachable.go 'q.noteUnchecked(p)' '' ./internal/sim/promises -run WhatNothingHasRead
mutant recall-among-repairs storage/holder/restore.go 's.recalling, space.Backfill' 's.repairing, space.Backfill' ./internal/sim/promises -run WaitsForAStoreHoldsUpNoRepair
