# shellcheck shell=bash
# What a query moves between nodes.
mutant fetches-unstated net/rpc/meter.go 'ok && to != m.Self()' 'ok && false' ./internal/gateway -run OverlappingRunsThatShare
mutant whole-files query/worker/work.go 'longestCopy = 2 << 20' 'longestCopy = 0' ./internal/gateway -run TooManyLatePoints
mutant travel-refuses gateway/resolve.go 'req.Travel = 0' '_ = req' ./internal/gateway -run LargestDashboardRefused
mutant fold-whole-files query/worker/fold_runs.go 'len(ids) > 0 &&' 'false &&' ./internal/gateway -run FoldOfRunsThatShare
mutant larger-run-moves net/scatter/choose.go 'i < t.Best' 'false' ./internal/gateway -run TheSmallerMoves
mutant no-masks query/worker/turn.go 'sel.Masks = true' '' ./internal/sim/promises -run MingledPoints
mutant mask-unheeded sampling/sample/sample.go 'hole.Leaves(from + i)' 'hole.Leaves(i)' ./internal/sim/promises -run EveryKindOfQueryAtAToken
mutant overtaken-fetches gateway/overtaken.go 'if !q.repeatable || q.mustFetch() ||' 'if true ||' ./internal/gateway -run ASealOvertakes
mutant overtaken-restarts gateway/round.go 'calls.replanner, _ = e.(replanner)' '' ./internal/gateway -run OnlyTheSeriesThatItOvertakes
mutant replan-old-replicas gateway/replan.go 'sub.topo = q.gw.cfg.Control.Topology()' '' ./internal/gateway -run ReplicasThatMove
mutant joined-apart query/wire/join.go 'if !slices.Contains(like.Holders, id) {' 'if !slices.Contains(f.Holders, id) {' ./internal/gateway -run FewBucketsTakeOneRound
mutant never-joined query/wire/join.go 'len(p.Segments) <= fewSegments' 'true' ./internal/gateway -run ThirtyYears/m4
mutant hull-rival sampling/stitch/hulls.go 'k == 0 && e.kind == startRival && sure' 'false' ./internal/sampling/stitch -run Doubt
mutant hull-doubt sampling/stitch/hulls.go 'if !sure {' 'if false {' ./internal/sampling/stitch -run Doubt
mutant overtaken-unasked storage/home/read.go 'sel.Charge(unsealing.Needless)' 'nil' ./internal/storage/home -run AsksBeforeItFetches
mutant mask-of-twins storage/home/twins.go 'holes[0].Leaves(i)' 'false' ./internal/sim/promises -run EveryKindOfQueryAtAToken
mutant renumbered-stay-home query/worker/describe.go 'case view.Renumbered:' 'case false:' ./internal/sim/promises -run StateHoldsOnBeside
mutant doubtful-walk-kept sampling/stitch/anchors.go 'p.walks[:asked], true' 'p.walks, true' ./internal/sampling/stitch -run Doubt
mutant doubtful-rival-kept sampling/stitch/anchors.go '= !sure, p.doubt || !sure; larger && sure' '= false, p.doubt || !sure; larger' ./internal/sampling/stitch -run Doubt
mutant doubtful-sketch-kept sampling/stitch/sketch.go 'before, p.walks = nil, nil' 'before = nil' ./internal/sampling/stitch -run Doubt
mutant former-replicas gateway/gateway.go 'q.repeatable, q.leftAtStart = true,' 'q.leftAtStart =' ./internal/gateway -run ReplicasThatMove
mutant no-tabs gateway/round.go 'if q.repeatable {' 'if false {' ./internal/gateway -run ShareNoHolderKeepTheBudget
mutant no-wait-for-runs gateway/apart.go 'q.began+q.timeout()/2-' 'q.began-' ./internal/gateway -run ShareNoHolderKeepTheBudget
mutant no-seal-for-credit gateway/apart.go 'q.sealNow(ctx, late) &&' '' ./internal/gateway -run PullALargeFile
mutant replies-past-budget gateway/round.go 'q.repeatable && traffic.left() < 0' 'false' ./internal/gateway -run OwnMessagesKeep
mutant bulky-hedged net/scatter/chase.go 'r.s.Patience != nil' 'false' ./internal/gateway -run SlowLenders
mutant files-unpaid storage/holder/fetch.go 'rpc.Take(ctx, ref.Size)' 'rpc.Take(ctx, 0)' ./internal/storage/holder -run PaysForAFile
mutant repairs-paid storage/holder/fetch.go 'ctx = rpc.AsUpkeep(ctx)' '' ./internal/storage/holder -run PaysForAFile
mutant unsealing-unpaid storage/home/read.go 'part.Points()*unsealedPointBytes' '0' ./internal/storage/home -run AsksBeforeItFetches
mutant patterns-priced-once query/worker/matching.go 'm.hopeless(m.timeout-end)' 'm.hopeless(m.timeout)' ./internal/gateway -run NearlyFit
mutant all-earlier-strings storage/holder/text.go 'len(times) == 2 ||' 'true ||' ./internal/storage/home -run TheLastStringBefore
mutant least-past-memory admission/memory/share.go 'm.spare == tuning.NoRoom ||' '' ./internal/admission -run AFullHeapTakesNoMore
mutant index-past-memory node/server/memory.go 'indexEstimate <= heap' 'indexEstimate <= 100*heap' ./internal/e2e -run IndexCannotFit
mutant index-overrated node/server/memory.go ' || !holdsOver(memory)' '' ./internal/node/server -run StartsIfItFits
mutant scan-copies-on-tab query/worker/scan.go 'w.newLongTask(priced,' 'w.newLongTask(cmp.Or(ctx, priced),' ./internal/gateway -run AScanOutlasts
mutant stuck-awaited gateway/apart.go '(q.began + q.timeout() - q.gw.rt.Now()) / 4' 'q.timeout() / 2' ./internal/gateway -run AStuckNodeLeaves
mutant replanned-lost gateway/replan.go 'return s.ID == old.ID' 'return s.ID != old.ID' ./internal/sim/promises -run ASealOvertakesEqual
