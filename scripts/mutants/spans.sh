# shellcheck shell=bash
mutant span-holders replication/placement/pivots.go 'return cluster.SpanStep' 'return 1' ./internal/sim/promises -run WindowsMoveToTheirSpans
mutant span-joins-move storage/home/jobholders.go 'r.state.HoldersOf(span)' 'nil' ./internal/sim/promises -run SealedWhileItsWindowMoves
mutant span-whole-series storage/upkeep/span_rule.go 's.keepSpread(job, within, present); ' '' ./internal/storage/upkeep -run SeriesReachTheSpans
mutant span-strays storage/upkeep/span_rule.go 'p.stray = true' '_ = p' ./internal/storage/upkeep -run SealedApartJoin
mutant span-clip storage/holder/merge.go 'max(first, m.Clip.First), m.Clip.Last' 'first, m.Clip.Last' ./internal/sim/promises -run ADenseLoadLeaves
mutant span-late-points storage/state/spans.go 'span := sf.among(series, window)' 'span := cluster.OneWindow(window)' ./internal/sim/promises -run LatePointsAreSealedAmong
mutant span-retention storage/upkeep/span_rule.go ' || r.outlasts(span, r.keepNanos(series))' '' ./internal/sim/promises -run AShorterRetentionFreesPart
mutant span-before-offload storage/upkeep/spans.go 'if w == nil || !w.holdsBackWindows() ||' 'if true ||' ./internal/sim/promises -run ASpanIsOffloadedOnly
mutant span-rests storage/upkeep/spans.go 'if w.holdsBackWindows() { // else' 'if true { // else' ./internal/storage/home -run LeaveSpaceForLiveWrites
mutant span-shelved storage/state/shelved.go 'rest = nil' 'return' ./internal/storage/state
mutant span-small-disk storage/repair/balance.go 'rooms[t.Nodes[i].ID] = reply.Bytes' '_ = i' ./internal/sim/promises -run OldSpansLeaveASmallDisk
mutant span-overdue storage/upkeep/window.go 'w.overdue = leaves &&' 'w.overdue = false &&' ./internal/sim/promises -run SteadyLateWritesAreOffloaded
mutant manifest-hedge storage/holder/download.go 'patience = hedgeAfter' '_ = hedgeAfter' ./internal/sim/promises -run ASealCostsTheGridNoRound
mutant span-never-spread storage/upkeep/span_rule.go 'if len(job.lengths) == 0 {
		for series' 'if false {
		for series' ./internal/storage/upkeep -run NoNodeKeepsAWholeSeries
mutant span-frees-nothing storage/upkeep/span_rule.go 'job.frees || s.expires(series, p.first)' 'false' ./internal/storage/home -run AShorterRetentionFreesAFullDisk
mutant span-waits-for-space storage/upkeep/spans.go 'w.starved = !s.hasSpace(w.id); w.starved' 'false' ./internal/storage/home -run AShorterRetentionFreesAFullDisk
mutant span-first-job storage/upkeep/span_rule.go '(job.frees || job.urgent && s.hasSpace(span))' 'true' ./internal/storage/upkeep -run FullDisksGetEveryCut
mutant purge-after-failed-merge storage/upkeep/scheduler.go 'if s.lanes[0].mergeFailed {' 'if false {' ./internal/storage/home -run AShorterRetentionFreesAFullDisk
