# shellcheck shell=bash
# Floods of writes, and the backlog of a pause.
mutant no-pilot gateway/write/pilot.go 'parts < manyParts ||' 'true ||' ./internal/sim/overload -run FirstWave
mutant nobody-slight gateway/write/pilot.go 'return clients > 0 &&' 'return false &&' ./internal/gateway/write -run IsSlight
mutant outage-lets-flood-in gateway/write/lane.go ' && l.stuckWork < int64(usualPace*float64(l.proved))' '' ./internal/gateway/write -run MakesWayOnly
mutant backlog-refused gateway/write/lane.go ' + min(l.backlog, l.owed)' '' ./internal/sim/overload -run APausePutBehind
mutant backlog-starves gateway/write/lane.go 'max(usual, behind)' 'max(usual, 0*behind)' ./internal/sim/overload -run OthersKeepBusy
mutant usual-rate-fades gateway/write/lane.go 'max(usual, behind)' 'max(0*usual, behind)' ./internal/sim/overload -run TheirRate
mutant long-step-hangs net/scatter/chase.go ' && r.waitsForCores()' ' && false' ./internal/gateway -run SlowPatternsIsNoOutage
