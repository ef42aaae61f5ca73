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
mutant flood-waits-long gateway/write/lane.go 'flooded && waited' 'false && flooded && waited' ./internal/gateway/write -run WhenTheRateFalls
mutant burst-is-flood gateway/write/lane.go 'l.offered.within(time.Second, now) > l.present.within(time.Second, now)' 'true' ./internal/gateway/write -run OverTheBound
mutant no-modest-address gateway/write/lane.go 'l.holdsFloodOf(len(l.names))' 'false' ./internal/gateway/write -run AnotherAddressPasses
mutant first-flood-is-light gateway/write/lane.go 'most*float64(late)/float64(timeout)' 'most' ./internal/gateway/write -run NoLightLoad
mutant flood-spans-rows gateway/write/travel.go 'p.Points >= amplePoints ||' '' ./internal/gateway/write -run NotJoinedInASlow
mutant convoy-impatient gateway/write/trip.go 'min(rt.Now()-left, slow)' 'min(rt.Now()-left, 0)' ./internal/sim/overload -run ShareOneCut
mutant all-of-flood gateway/write/lane.go ' && l.isOfFlood(p, now)' '' ./internal/gateway/write -run FloodsOwnPosts
mutant queue-owes-nothing admission/limiter/debt.go 'max(c.debt, waiting)' 'c.debt' ./internal/admission -run ThoughItsDebt
mutant never-swamped gateway/write/lane.go 'return l.isFlooded(now) &&' 'return false &&' ./internal/gateway/write -run KeepsLittle
# A flood whose cost is its messages.
mutant flood-old-growth admission/limiter/limit.go 'c.grewAt > p.req.Began-p.req.Cost.Transit' 'c.grewAt > longAgo' ./internal/admission -run GrewLongAgo
mutant flood-timeouts-repay admission/limiter/permit.go 'p.running() && !p.expired(now)' 'p.running()' ./internal/admission -run TimeOutRepay
mutant starved-starts admission/limiter/queue.go 'case p.isFutile(now):' 'case false:' ./internal/admission -run StarvedGateway
mutant starved-is-outage admission/limiter/outage.go 'if l.starved() > 0 || l.stalls' 'if l.stalls' ./internal/admission -run StarvedGateway
mutant starved-unnoticed net/liveness/ping.go 't.pingSelf(t.rt.Now())' '' ./internal/sim/overload -run NothingIsAnsweredStaysRefusedWhatever
mutant starved-stays-starved net/liveness/table.go '2*t.ownDelay(t.rt.Now())' '0' ./internal/sim/overload -run ComeFreeAfterAFlood
mutant start-is-debt gateway/admit.go 'gw.cfg.Starting != nil &&' 'false &&' ./internal/sim/overload -run ARestartOfAllNodes
