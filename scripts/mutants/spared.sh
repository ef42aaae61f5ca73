# shellcheck shell=bash
# A value outlasts its point's expiry, and is no point.
spared=(./internal/sim/promises -run 'ChangesNoHeldValue/plain')
mutant spared-at-all storage/home/expire.go 'entry.Spares, entry.Forever = true,' 'entry.Spares, entry.Forever = false,' "${spared[@]}"
mutant spared-no-point sampling/derive/spared.go 'found && !s.hasPointAt(t)' 'found && false' "${spared[@]}"
mutant spared-purge storage/state/merge.go 's.purgeFrom(r), places[:0]' 'r.keepFrom, places[:0]' ./internal/sim/promises -run 'AMovingCutOff|ChangesNoHeldValue/plain'
mutant spared-quarter storage/home/spare.go '>= uint64(run.Last-run.First)/4' '>= math.MaxUint64' ./internal/storage/home -run ForEachQuarter
mutant spared-reopen storage/home/expire.go 'len(reopened) > 0 &&' 'len(reopened) < 0 &&' ./internal/sim/promises -run RelaxedRuleSpares
mutant spared-delete storage/state/deleteplan.go 'rd.sel.Spared = true' '' ./internal/storage/state -run OnlyLostPointsInItsRange
mutant spared-snapshot storage/state/spared.go 'one.Index <= index' 'true' "${spared[@]}"
mutant spared-forever storage/state/spared_orphans.go 'dead[r.device] && !lasts' 'dead[r.device] && (lasts || !lasts)' ./internal/sim/promises -run ChangesNoHeldValue
mutant spared-doubt storage/home/expire.go 'entry.Dead, entry.Checked = dead.keys,' 'entry.Dead, entry.Checked = nil,' ./internal/sim/promises -run ShelvedBesideOthers
mutant spared-marker storage/state/spared_orphans.go '!series.IsStale(r.name) && (r.mayShow' '(r.mayShow' ./internal/sim/promises -run BesideMarkers
mutant spared-upgrade storage/state/spared.go 's.mayStoreExpired(r, math.MinInt64)' 'false' ./internal/sim/promises -run AnUpgradeSpares
mutant spared-transfer storage/home/transfer_copy.go 'Values: p.page.Spared' 'Values: nil' ./internal/sim/promises -run 'ChangesNoHeldValue/transfers'
mutant spared-refused storage/state/write.go 'w.Carries && len(sv.receipt.TooOld) > 0' 'false' ./internal/sim/promises -run ATakerSpares
mutant spared-restore backup/step.go 'len(p.spared) > 0' 'false' ./internal/sim/promises -run ARestoreBringsSpared
mutant spared-standby backup/spared.go 'Mirror: true' 'Mirror: false' ./internal/sim/promises -run AStandbyHoldsTheValues
mutant spared-standby-due backup/spared.go 'err != nil || clock == 0' 'true' ./internal/sim/promises -run AStandbySparesWhatFellDue
mutant spared-rename-due storage/leaders/rename.go 'Mirror: true, Clock: pick.Clock' 'Mirror: true' ./internal/sim/promises -run ARenameLeavesNoDue
mutant spared-look-up api/lookup.go 'params.Get("held")' 'params.Get("kept")' ./internal/e2e -run LookUpsForHeldValues
mutant spared-at-its-time query/scan/source.go 'origins[input].sameTime {' 'origins[input].sameTime && false {' ./internal/e2e -run SparedValuePassesNoCondition
