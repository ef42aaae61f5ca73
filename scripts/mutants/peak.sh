# shellcheck shell=bash
# Short charts in a burst, and the first wave of a flood.
mutant equal-turns admission/gate/gate.go 'cmp.Compare(g.rank(a.class()), g.rank(b.class()))' 'cmp.Compare(g.shareOf(a).held, g.shareOf(b).held)' ./internal/gateway -run ShortChartsPass
mutant small-starves-large admission/gate/usage.go 'return g.usage.shares[c] + ' 'return ' ./internal/admission -run NoSizeStarves
mutant blind-opening admission/limiter/limit.go 'firstWave = few + 1' 'firstWave = 1000' ./internal/sim/overload -run LittleOfAFlood
mutant stuck-cut-is-overload gateway/cutreads.go 'c.open.Load() > 0 &&' 'c.open.Load() < 0 &&' ./internal/gateway -run BehindAFailOver
mutant unpaced-refusals admission/limiter/pacing.go 'mostHushed = 1024' 'mostHushed = 0' ./internal/admission -run AskAgainAtOnce
mutant tick-goes-first admission/gate/usage.go 'writeSize = 3' 'writeSize = 0' ./internal/admission -run PassesATick
mutant held-up gateway/admit.go 'if q.gw.cutReads.end() {' 'if q.gw.cutReads.end() && false {' ./internal/gateway -run AFailOver
