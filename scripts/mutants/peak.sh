# shellcheck shell=bash
# Short charts in a burst, and the first wave of a flood.
mutant equal-turns admission/gate/gate.go 'g.deadline(f, now) < g.deadline(next, now)' 'g.shareOf(f).held < g.shareOf(next).held' ./internal/gateway -run ShortChartsPass
mutant small-starves-large admission/gate/usage.go 'return g.usage.shares[c] + ' 'return ' ./internal/admission -run NoSizeStarves
mutant tick-goes-first admission/gate/usage.go 'writeHandicap = 12' 'writeHandicap = 0' ./internal/admission -run PassesATick
mutant transit-weighs-nothing admission/class.go 'max(c.Work(), c.Transit)' 'c.Work()' ./internal/sim/overload -run LittleOfAFlood
mutant hung-keep-places admission/limiter/outage.go 'l.Patience == nil ||' 'true ||' ./internal/gateway -run BehindAFailOver
mutant pause-is-debt admission/limiter/outage.go 'l.Outage == nil ||' 'true ||' ./internal/sim/overload -run ChartsThatPiledUp
mutant light-load-held-back admission/limiter/queue.go 'p.isUsual(now)' 'false' ./internal/admission -run OthersQueues
mutant outage-blames-load gateway/round.go ' && !q.permit.Hindered()' '' ./internal/gateway -run OutageLeftNoTime
mutant unpinned-copies query/cache/runs.go ' || run.pins > 0' '' ./internal/gateway -run CopiesOutlast
mutant few-long-are-a-flood admission/limiter/capacity.go 'fewAmong = 3' 'fewAmong = 3000' ./internal/admission -run FewLong
mutant hanging-ends-overload admission/limiter/limiter.go '!p.class().overloaded(now) && ' '' ./internal/admission -run WhoseQueriesHang
mutant repaid-at-another-price admission/limiter/permit.go 'pay(p.unit()' 'pay(p.req.Cost.Work()' ./internal/admission -run NewKinds
mutant age-counts-nothing admission/gate/usage.go 'max(f.born(), now-wholeUse/2)' 'now' ./internal/admission -run AnOldLongChart
mutant age-counts-for-ever admission/gate/usage.go 'max(f.born(), now-wholeUse/2)' 'f.born()' ./internal/admission -run NoOldFlood
mutant undecided-waits-for-pulses replication/control/majority.go 'host.WaitDecided(' 'host.WaitApplied(' ./internal/sim/overload -run EntryUndecided
mutant submit-may-wait storage/paged/async_linux.go 'readFlags: unix.RWF_NOWAIT, ' '' ./internal/storage/paged -run HoldsNoThread
mutant few-are-a-flood admission/limiter/debt.go 'p.ahead(now) > bearable' 'true' ./internal/admission -run NothingIsRefused
mutant crowd-is-spared admission/limiter/debt.go 'crowd = 64' 'crowd = 64000' ./internal/gateway -run FloodFromDisk
mutant haste-marks-overload admission/limiter/debt.go ' && p.req.Timeout < 2*c.refused' '' ./internal/admission -run ImpatientClient
mutant leaver-marks-overload admission/limiter/limiter.go ' || !p.expired(now)' '' ./internal/admission -run ImpatientClient
mutant long-queries-take-turns admission/gate/gate.go 'f.isLong() && !jammed' 'jammed && false' ./internal/admission -run LongQueriesEnd
mutant never-jammed admission/gate/gate.go 'f.isLong() && !jammed' 'f.isLong() && (jammed || true)' ./internal/admission -run AHugeQuery
mutant no-head-start gateway/admit.go 'return tuning.HeadStart' 'return 0' ./internal/gateway -run AnotherClientsLongOnes
mutant paused-control-is-debt gateway/admit.go 'q.unlessControlIsLost(ctx, err)' 'err' ./internal/sim/overload -run ChartsThatWaitForAJustPaused
