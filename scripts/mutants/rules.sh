# shellcheck shell=bash
# Rules follow changed points, hold expiry back, and count no outage as a silence.

rules=(./internal/sim/promises -run '^TestRulesMissNoWindowOrEpisodeUnderFaults$')

mutant rules-mark-write storage/state/write.go 's.markWrite(w.By)' '_ = w.By' ./internal/sim/promises -run TestALatePointChangesTheEpisodes
mutant rules-mark-bulk storage/state/bulk.go 's.markFiles(b.Files, b.By)' '_ = b.By' ./internal/sim/promises -run TestStatisticsFollowABulkWrite
mutant rules-mark-delete storage/state/delete.go 's.markErasure(r, e.First, e.Last)' '_ = r' ./internal/sim/promises -run TestResultsFollowADelete
mutant rules-held-value rules/alerts.go 'if !held.Empty() {' 'if false {' ./internal/sim/promises -run TestALatePointChangesTheEpisodes
mutant rules-hand-over storage/state/watch_regroup.go 's.give(w, d)' '_ = d' "${rules[@]}"
mutant rules-screen rules/screen.go 'if changed || from < d.carriedTo ||' 'if changed ||' ./internal/sim/promises -run TestALatePointOfARareInputOpensAnAlert
mutant rules-hold-expiry storage/state/watch_hold.go 'start < cutoff && w.reads(r)' 'start < cutoff && false' ./internal/sim/promises -run TestPointsOutlastTheirRetention
mutant rules-before-expiry storage/home/expire.go 'if topology.HasRules &&' 'if false &&' ./internal/sim/promises -run TestStatisticsAreStoredBeforeExpiry
mutant rules-outage rules/condition.go 'length -= both.Length()' '_ = both' ./internal/sim/promises -run TestAnOutageClosesNoAlert

# What rules have yet to do, and which windows are final, outlast transfers, backups and renames.
transfer=(./internal/sim/promises -run TestATransferExpiresNoPoint)
standby=(./internal/sim/promises -run TestAStandbyExpiresNoPoint)
model=(./internal/sim/promises -run TestResultsAreFinalOrFollow)
chain=(./internal/sim/promises -run TestStatisticsWaitForTheNextRule)

mutant rules-copy-new storage/state/watch_hold.go 'return s.followsGiver(r) || ' 'return ' "${transfer[@]}"
mutant rules-copy-held storage/state/watch_hold.go 'if s.followsGiver(r) {' 'if false {' ./internal/storage/state -run TestACopyThatStatisticsRead
mutant rules-copy-back storage/state/transfer.go 'a.Erased = []Erasure{allTimes}' '_ = a' ./internal/storage/state -run TestACopyThatStatisticsRead
mutant rules-standby-clock backup/standby_round.go 'return g.HoldsExpiry' 'return false' "${standby[@]}"
mutant rules-standby-due model/cluster/standby.go ' && e.Clock != HeldClock' '' ./internal/sim/promises -run TestAWindowThatAStoppedRule
mutant rules-lag storage/state/watch_hold.go 'from = min(from, s.watches.lags[at].from)' '_ = at' ./internal/storage/state -run TestAnIndexHoldsExpiry
mutant rules-placed storage/state/watch_regroup.go 'homes.Placed != nil {' 'false {' ./internal/sim/promises -run TestRulesFindEveryDevice
mutant rules-starved rules/order.go 'o.round%2 == 0' 'false' ./internal/rules
mutant rules-clash rules/record.go 'recordTries = 4' 'recordTries = 1' ./internal/sim/promises -run TestARuleOutlastsAClash
mutant rules-alerts-first rules/handover.go 'if g.Holding.Open &&' 'if false &&' ./internal/sim/promises -run TestAnAlertClosesOnTime
mutant rules-handed-end storage/state/watch_regroup.go 'From: g.Holding.Since' 'From: w.horizon' ./internal/sim/promises -run TestAnEpisodeThatEndsBeforeItsHandOver
mutant rules-final rules/final.go 'res.final = finalTimes(' '_ = finalTimes(' "${model[@]}"
mutant rules-check-results storage/state/watch.go 's.checkResults(w, r.device, nil)' '_ = r' ./internal/sim/promises -run TestResultsFollowADelete
mutant rules-check-restored storage/state/watch.go 's.checkRestored(w)' 'clear(w.restored)' ./internal/sim/promises -run TestARestoredStatisticGoes
mutant rules-chain-hold storage/state/watch_hold.go 'cutoff = s.awaitFeeders(w, r, cutoff)' '' "${chain[@]}"
mutant rules-chain-new storage/state/watch_hold.go 'w.wait.isFed() && w.reads(r)' 'false' ./internal/sim/promises -run TestANewChainTakesHistory
mutant rules-left-out rules/leftout.go 'return r.lose(ctx, lost)' 'return nil' ./internal/sim/promises -run TestAChainThatComesAfterExpiry
mutant rules-erased storage/state/delete.go 's.noteErased(r, e.First, e.Last)' '' ./internal/sim/promises -run TestTheEndOfAChainFollowsADelete
mutant rules-erased-by-rule rules/erased.go 'return r.lose(ctx, records)' 'return r.lose(ctx, records[:0])' ./internal/sim/promises -run TestTheEndOfAChainFollowsADelete
mutant rules-erased-only rules/erased.go 'for _, record := range records {' 'for _, record := range append(records[:0], lost...) { record.Erased = record.Spans' ./internal/sim/promises -run TestTheEndOfAChainKeepsAWindow
mutant rules-erased-with-result rules/erased.go 'p != nil && p.T == probes[i].t' 'p == nil || p.T == probes[i].t' ./internal/sim/promises -run TestAChainStoresNoPartOfADeleted
mutant rules-regained rules/leftout.go 'return r.Leaders.Bestow(ctx, regained, nil)' 'return nil' ./internal/sim/promises -run TestAChainStoresNoPartOfADeleted
mutant rules-left-out-earlier rules/leftout.go 'final.To <= near.From {' 'false {' ./internal/sim/promises -run TestARuleThatJoinsAChainLater
mutant rules-erased-by-rename storage/state/watch_erased.go ' && !e.Renames' '' ./internal/e2e -run TestAChainThatIsRenamedLevelByLevel
mutant rules-leave-behind rules/rename_left.go 'ctx, entry, nil)' 'ctx, state.Bestow{}, nil)' ./internal/e2e -run TestARenameMakesAChainWhole
mutant rules-rename-ahead tools/rename/plan.go 'cmp.Compare(b.ahead, a.ahead), ' '' ./internal/e2e -run TestARenameOutOfTheRulesReach
mutant rules-recall rules/episodes.go 'open[i].From = last.T' '_ = last' ./internal/sim/promises -run TestAnEpisodeKeepsItsEnd
mutant rules-former-fields rules/final.go 'withText(r.formerFields())' 'withText(nil)' ./internal/sim/promises -run TestEpisodesStayFinalWhen
mutant rules-other-windows rules/statistics.go 'r.horizon < r.Changed' 'false' ./internal/sim/promises -run TestOtherWindowsTakeThePlace
mutant rules-version7 storage/state/watch.go '(w.spec.IsCurrent() || s.owns(r.device))' 'true' ./internal/storage/state -run TestAWatchOfVersion7
mutant rules-adopt rules/statistics.go '!r.Adopted' 'false' ./internal/sim/promises -run TestAnUpgradeKeepsTheStatistics
mutant rules-sent storage/state/write.go 's.noteSentWrite(w.By)' '' ./internal/sim/promises -run TestARuleThatBeginsAnewKeeps
mutant rules-reclaim rules/sent.go 'Reclaims: true' 'Reclaims: false' ./internal/sim/promises -run TestStatisticsThatOthersSentHoldUpNoOtherRule
mutant rules-check-sent storage/state/watch_sent.go 's.checkSent(r, spans)' '' ./internal/sim/promises -run TestASentStatisticThatEquals
mutant rules-announce rules/sent.go 'len(outputs) == 0 ||' 'true ||' ./internal/sim/promises -run TestAStatisticThatIsSentJustAfter
mutant rules-renamed storage/leaders/rename.go '!slices.Equal(sources, renamed(lineage.Sources(old.Series), selectors, renaming))' 'len(selectors) >= 0 && len(lineage.Sources(old.Series)) == 0' ./internal/e2e -run RenamedWithoutTheirPoints
mutant rules-chain-device storage/state/watch_hold.go ', w.wait.from(r.device.key))' ')' "${chain[@]}"
mutant rules-chain-further storage/state/watch_hold.go 'from = w.startOf(earlier)' '_ = earlier' ./internal/sim/promises -run TestAChainOfThreeWaits
mutant rules-restored-silence rules/silence.go 'len(backed) == 0' 'true' ./internal/sim/promises -run TestARestoredSilenceOutlasts
mutant rules-overtaken-delete storage/state/delete.go 's.recordDeleted(r, e.First, e.Last, e.Recorded)' 's.recordErased(r, e.First, e.Last, e.Recorded, -1<<63)' ./internal/storage/state -run TestADeleteThatTheCutOffOvertakes
