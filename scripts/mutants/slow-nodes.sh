# shellcheck shell=bash
# Nodes that are slow or busy, and floods whose cost is not known yet.
mutant speed-unmeasured query/worker/turn.go 't.cores.Timed(lasted, stolen)' '' ./internal/gateway -run LeaveANodeThatHasHalf
mutant warm-for-good net/scatter/choose.go 't.Remote || t.Copies {' 'true {' ./internal/net/scatter -run WillFinishFirst
mutant one-pace net/scatter/pace.go '2*p.median(work).of(work)' '200*time.Millisecond' ./internal/gateway -run StarvedNodeIsRepeated
mutant busy-hedges net/scatter/chase.go 'lag + 4*d.Peers.Backlog()' 'lag' ./internal/gateway -run HedgesAddLittle
mutant guess-stands admission/limiter/limiter.go 'l.reprice(p, now)' '' ./internal/gateway -run AFloodOfLongCharts
mutant share-of-each-class admission/gate/gate.go 'contested && g.hasHalf(f)' 'contested && false' ./internal/admission -run LeavesHalfOfAJammed
