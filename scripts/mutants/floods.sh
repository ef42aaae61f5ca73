# shellcheck shell=bash
# Floods of writes, and the backlog of a pause.
mutant no-pilot gateway/write/pilot.go 'parts < manyParts ||' 'true ||' ./internal/sim/overload -run FirstWave
mutant nobody-slight gateway/write/pilot.go 'return clients > 0 &&' 'return false &&' ./internal/gateway/write -run IsSlight
mutant outage-lets-flood-in gateway/write/lane.go ' && l.stuckWork < int64(usualPace*float64(l.proved))' '' ./internal/gateway/write -run MakesWayOnly
mutant backlog-refused gateway/write/lane.go ' + min(l.backlog, l.owed)' '' ./internal/sim/overload -run APausePutBehind
mutant backlog-starves gateway/write/lane.go 'max(usual, behind)' 'max(usual, 0*behind)' ./internal/sim/overload -run OthersKeepBusy
mutant usual-rate-fades gateway/write/lane.go 'max(usual, behind)' 'max(0*usual, behind)' ./internal/sim/overload -run TheirRate
mutant long-step-hangs net/scatter/chase.go ' && r.waitsForCores()' ' && false' ./internal/gateway -run SlowPatternsIsNoOutage
mutant line-slow-rate gateway/write/lane.go 'l.quickest > time.Second {' 'false {' ./internal/gateway/write -run NoRateToRefuseBy
# A flood whose cost is its messages.
mutant flood-old-growth admission/limiter/limit.go 'c.grewAt > p.req.Began-p.req.Cost.Transit' 'c.grewAt > longAgo' ./internal/admission -run GrewLongAgo
mutant flood-timeouts-repay admission/limiter/permit.go 'p.running() && !p.expired(now)' 'p.running()' ./internal/sim/overload -run NothingIsAnswered
