# shellcheck shell=bash
# Rules follow changed points, hold expiry back, and count no outage as a silence.

rules=(./internal/sim/promises -run '^TestRulesMissNoWindowOrEpisodeUnderFaults$')

mutant rules-mark-write storage/state/write.go 's.markWrite(w.By)' '_ = w.By' "${rules[@]}"
mutant rules-mark-bulk storage/state/bulk.go 's.markFiles(b.Files, b.By)' '_ = b.By' "${rules[@]}"
mutant rules-mark-delete storage/state/delete.go 's.markErasure(r, e.First, e.Last)' '_ = r' "${rules[@]}"
mutant rules-held-value rules/alerts.go 'if !held.Empty() {' 'if false {' "${rules[@]}"
mutant rules-hand-over storage/state/watch_regroup.go 's.give(w, d)' '_ = d' "${rules[@]}"
mutant rules-screen rules/screen.go 'if changed || from < d.carriedTo ||' 'if changed ||' ./internal/sim/promises -run TestALatePointOfARareInputOpensAnAlert
mutant rules-hold-expiry storage/state/watch_marks.go 'cutoff = start' '_ = start' ./internal/sim/promises -run TestPointsOutlastTheirRetention
mutant rules-before-expiry storage/home/expire.go 'if topology.HasRules &&' 'if false &&' ./internal/sim/promises -run TestStatisticsAreStoredBeforeExpiry
mutant rules-final storage/state/watch_marks.go 'spared.Has {' 'spared.Has && false {' ./internal/sim/promises -run TestStatisticsAreStoredBeforeExpiry
mutant rules-outage rules/condition.go 'length -= both.Length()' '_ = both' ./internal/sim/promises -run TestAnOutageClosesNoAlert
