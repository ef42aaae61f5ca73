# shellcheck shell=bash
# What a gateway makes of its plans and their bills.
mutant plans-dropped gateway/resolve.go '!slices.ContainsFunc(groups, (*groupPlan).dropped)' 'true' ./internal/gateway -run PlanWasDropped
mutant advice-travel gateway/advice.go 'series*each+travelling' 'series*each+0*travelling' ./internal/gateway -run FitsAfterLateRows
mutant advice-rows gateway/advice.go 'q.mostTravelBytes(3, b.Bytes)' 'int64(0)' ./internal/gateway -run FitsAnAggregate
mutant advice-grid gateway/advice.go 'q.spec.Step == 0' 'true' ./internal/gateway -run FitsOnTheGrid
