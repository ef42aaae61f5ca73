# shellcheck shell=bash
# Lost spans have all lost points, and no older value holds in the place of one.
losing=(./internal/sim/promises -run 'OperationsKeepHeld.*Passes/plain')
mutant lost-spare storage/state/spared.go 's.setLost(r, united(s.lostNow(r), found.Lost))' '' "${losing[@]}"
mutant lost-hidden storage/state/lost_read.go 'from < cutoff && from <= last &&' 'from < cutoff && from <= last && false &&' "${losing[@]}"
mutant lost-erased storage/home/lost.go 'if r.bestow(ctx, entry) != nil {' 'if false {' "${losing[@]}"
mutant lost-replaced storage/state/replace.go 'Values: e.Spared, Lost: e.Lost' 'Values: e.Spared' "${losing[@]}"
mutant lost-transfer storage/home/transfer_copy.go ', Lost: p.page.Lost' '' ./internal/sim/promises -run 'OperationsKeepHeld.*Passes/transfers'
mutant lost-forgotten storage/state/forget.go 's.outlive(r)' 's.losses.remove(id)' ./internal/storage/state -run LostSpansOutlast
mutant lost-given-away storage/state/lost_unrecorded.go 'r.leaving() && !s.isHomeOf(r.device)' 'false' ./internal/storage/state -run GivenAwayBefore
mutant lost-stand-in storage/state/state.go 's.endOlderValues()' '' "${losing[@]}"
mutant lost-unpurge storage/state/spared_keep.go 'from < before {' 'from < before && false {' ./internal/storage/state -run ThePurgeTimeHasPassed
mutant lost-unspared storage/state/transfer_read.go 'if now.Index <= since {' 'if true {' ./internal/storage/state -run AMoveLearns
mutant lost-several storage/state/spared.go 'len(values) > 1 && s.keepsLosses()' 'false' ./internal/sim/promises -run ACutOffGoesBackAndForth
mutant lost-renaming storage/home/expire.go ' || len(topology.Renames) > 0' '' ./internal/sim/promises -run ADeadDeviceKeeps
mutant lost-ends-stored storage/state/spared_kept_time.go 's.awaitReturn(last)' '_ = last' ./internal/storage/state -run InTheKeptTimeEndAStored
mutant lost-remnant storage/home/spared.go 'last.T < remnants[i].Last &&' 'false &&' ./internal/sim/promises -run AmongLostOnesHoldsNoFurther
mutant lost-deleted storage/state/deleteplan.go 'rd.choosingLost = true' '' ./internal/storage/state -run OnlyLostPointsInItsRange
mutant lost-ends-scanned query/scan/holds.go 'len(all[input].ends) > 0' 'false' ./internal/sim/promises -run TestEachStretchOfLostPoints
mutant lost-unspared-backup storage/state/lost_unrecorded.go 'run.Unspared &&' 'false &&' ./internal/storage/state -run TheirTraceHasGone
mutant lost-unspared-restore backup/restore.go 'c.Version < cluster.Version7 &&' 'false &&' ./internal/sim/promises -run ABackupFromBeforeSparedValues
mutant lost-deleted-by-name storage/home/erase.go '|| e.done.Index != 0 {' '|| true {' ./internal/sim/promises -run ThatHasLeftTheIndex
mutant lost-unseen storage/state/spared.go 's.expiredUnseen(r, e) != nil' 'false' ./internal/storage/state -run ExpiredAfterItsRead
