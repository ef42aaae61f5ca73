# shellcheck shell=bash
# What a gateway makes of its plans and their bills.
mutant plans-dropped gateway/resolve.go '!slices.ContainsFunc(groups, (*groupPlan).dropped)' 'true' ./internal/gateway -run PlanWasDropped
mutant advice-travel gateway/advice.go '+travelling+' '+0*travelling+' ./internal/gateway -run FitsAfterLateRows
mutant advice-rows gateway/fold_price.go 'BudgetBytes * 19 / 20' 'BudgetBytes * 24 / 20' ./internal/gateway -run FitsAnAggregate
mutant advice-grid gateway/advice.go 'q.spec.Step == 0' 'true' ./internal/gateway -run FitsOnTheGrid
mutant folds-sealed query/worker/fold_home.go 'KeepSealed: h.KeepSealed,' '' ./internal/sim/promises -run BeforeASeal
mutant folds-sealed-refused gateway/fold.go 'if f.keepSealed &&' 'if false &&' ./internal/gateway -run GetAFoldRefused
mutant folds-timed query/worker/fold.go 'call.selectors, call.Timeout,' 'call.selectors, 0,' ./internal/gateway -run AFoldsSlowPatterns
mutant folds-match-twice query/worker/fold_home.go 'h.Quote && len(h.members) > 0' 'false' ./internal/gateway -run AFoldsSlowPatterns
mutant many-selectors-timed query/worker/matching.go 'tried >= many' 'tried >= many && false' ./internal/gateway -run ManySlowSelectors
mutant export-any-queue gateway/export.go '&& x.q.nodes.LastFailure == nil' '&& false' ./internal/gateway -run OutwaitsAnyQueue
mutant export-no-reader gateway/export.go '&& x.q.nodes.LastFailure == nil' '' ./internal/gateway -run EndsIfNoReplica
mutant sealed-short-runs storage/state/keptruns.go '= 32, 64' '= 32, 512' ./internal/storage/state -run MinutesOfReadings
