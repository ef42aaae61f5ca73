# shellcheck shell=bash
# Rules follow changed points, hold expiry back, and count no outage as a silence.

rules=(./internal/sim/promises -run '^TestRulesMissNoWindowOrEpisodeUnderFaults$')

mutant rules-mark-write storage/state/write.go 's.markWrite(w.By)' '_ = w.By' ./internal/sim/promises -run TestALatePointChangesTheEpisodes
mutant rules-mark-bulk storage/state/bulk.go 's.markFiles(b.Files, b.By)' '_ = b.By' ./internal/sim/promises -run TestStatisticsFollowABulkWrite
mutant rules-mark-delete storage/state/delete.go 's.markErasure(r, e.First, e.Last)' '_ = r' ./internal/sim/promises -run TestResultsFollowADelete
mutant rules-held-value rules/alerts.go 'if !held.Empty() {' 'if false {' ./internal/sim/promises -run TestALatePointChangesTheEpisodes
mutant rules-hand-over storage/state/watch_regroup.go 's.give(w, d)' '_ = d' "${rules[@]}"
mutant rules-screen rules/screen.go 'if changed || from < d.carriedTo ||' 'if changed ||' ./internal/sim/promises -run TestALatePointOfARareInputOpensAnAlert
mutant rules-hold-expiry storage/state/watch_marks.go 'cutoff = start' '_ = start' ./internal/sim/promises -run TestPointsOutlastTheirRetention
mutant rules-before-expiry storage/home/expire.go 'if topology.HasRules &&' 'if false &&' ./internal/sim/promises -run TestStatisticsAreStoredBeforeExpiry
mutant rules-final storage/state/watch_marks.go 'spared.Has {' 'spared.Has && false {' ./internal/sim/promises -run TestStatisticsAreStoredBeforeExpiry
mutant rules-outage rules/condition.go 'length -= both.Length()' '_ = both' ./internal/sim/promises -run TestAnOutageClosesNoAlert

# What rules have yet to do, and which windows are final, outlast transfers, backups and renames.
transfer=(./internal/sim/promises -run TestATransferExpiresNoPoint)
standby=(./internal/sim/promises -run TestAStandbyExpiresNoPoint)
deleted=(./internal/sim/promises -run TestResultsFollowADelete)
final=(./internal/sim/promises -run TestAWindowStaysFinalWhen)
backed_up=(./internal/sim/promises -run TestAWindowStaysFinalInABackup)
left=(./internal/storage/state -run TestAnIndexKeepsTheWork)

mutant rules-copy-new storage/state/retention.go 's.followsGiver(r) {' 'false {' "${transfer[@]}"
mutant rules-copy-held storage/state/watch_marks.go 'if s.followsGiver(r) {' 'if false {' ./internal/storage/state -run TestACopyThatStatisticsRead
mutant rules-copy-back storage/state/transfer.go 'a.Erased = []Erasure{allTimes}' '_ = a' ./internal/storage/state -run TestACopyThatStatisticsRead
mutant rules-standby-clock backup/standby_round.go 'return g.HoldsExpiry' 'return false' "${standby[@]}"
mutant rules-standby-due model/cluster/standby.go ' && e.Clock != HeldClock' '' ./internal/sim/promises -run TestAWindowThatAStoppedRule
mutant rules-lag storage/state/watch_left.go 'from = min(from, s.watches.lags[at].From)' '_ = at' "${left[@]}"
mutant rules-erased-index storage/state/watch_left.go 'e.Until != 0 && !s.readable(0, e.Until)' 'e.Until != 0' "${left[@]}"
mutant rules-erased-begin storage/state/watch.go 'w.recheck(s.watches.erasedAt(s.Applied))' '' "${deleted[@]}"
mutant rules-trace-death storage/state/spared_orphans.go 's.leaveTrace(r)' '' "${final[@]}"
mutant rules-trace-delete storage/state/watch_marks.go ' || s.sparings.now(r.id).Value.Within(first, last)' '' "${final[@]}"
mutant rules-trace-transfer storage/home/transfer_give.go 'page.Traces = ' '_ = ' "${final[@]}"
mutant rules-trace-spent rules/statistics.go 'r.dropSpentTracesOn(ctx, batch)' 'error(nil)' "${final[@]}"
mutant rules-trace-sweep rules/group.go 'g.sweepTraces(ctx)' '' ./internal/sim/promises -run TestADeadDeviceLeavesTheIndex
mutant rules-placed storage/state/watch_regroup.go 'homes.Placed != nil {' 'false {' ./internal/sim/promises -run TestRulesFindEveryDevice
mutant rules-starved rules/order.go 'o.round%2 == 0' 'false' ./internal/rules
mutant rules-clash rules/record.go 'recordTries = 4' 'recordTries = 1' ./internal/sim/promises -run TestARuleOutlastsAClash
mutant rules-alerts-first rules/handover.go 'if g.Holding.Open &&' 'if false &&' ./internal/sim/promises -run TestAnAlertClosesOnTime
mutant rules-handed-end storage/state/watch_regroup.go 'From: g.Holding.Since' 'From: w.horizon' ./internal/sim/promises -run TestAnEpisodeThatEndsBeforeItsHandOver
