# shellcheck shell=bash
# What keeps the tables of SQL whole, and at one snapshot.
mutant shape-sure storage/state/shapes.go '!s.elsewhere(r.device) && s.surelyHasPoints(r)' 'true' ./internal/storage/state -run OneSeriesOfEachShape
mutant shape-new storage/state/shapes.go 'known.upTo != x.nextID &&' 'known.upTo == 0 &&' ./internal/storage/state -run OneSeriesOfEachShape
mutant sql-snapshot sql/source/snapshot.go 'Snapshot: s.token, ' '' ./internal/e2e -run SQLScansJoinFields
mutant sql-paused sql/source/scan.go 'e.Pause()' '_ = e' ./internal/e2e -run IdleCursorKeepsNoExport
mutant sql-any-zone sql/pushdown/rounded.go 'r.before + 2*microsPerDay' 'r.before' ./internal/e2e -run FilterOnAReportsDays
mutant sql-cut-line sql/pushdown/aggregate.go 'whole = nil' 'whole = window' ./internal/e2e -run FilterOnAReportsDays
mutant pager-within ../client/pager.go 'withMatchers(p.whole.Within, matchers)' 'withMatchers("", matchers)' ./internal/e2e -run PagesKeepWithin
mutant sql-grown sql/tree/expr.go 'const MaxGrownSize = 200' 'const MaxGrownSize = 1 << 30' ./internal/e2e -run PlanGrowsOnly
mutant sql-ranking sql/pushdown/ranked.go 'tree.PartBytes + v.Bytes()' 'tree.PartBytes' ./internal/e2e -run RankingCounts
mutant sql-reserve sql/exec/budget.go 'limit -= limit / 16' 'limit -= 0' ./internal/sql/pgwire -run LeavesTheLastOfTheMemory
mutant sql-cursor-reserve sql/exec/budget.go ' || b.forCursor.Load()' '' ./internal/sql/pgwire -run LeaveRoomForOthers
mutant page-undivided ../client/pager.go 'unbounded.whole.PageBytes = 0' '' ./internal/e2e -run SmallPagesChange
