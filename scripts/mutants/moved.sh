# shellcheck shell=bash
# What a query moves between nodes.
mutant fetches-unstated net/rpc/meter.go 'ok && to != m.Self()' 'ok && false' ./internal/gateway -run OverlappingRunsThatShare
mutant whole-files query/worker/work.go 'longestCopy = 2 << 20' 'longestCopy = 0' ./internal/gateway -run TooManyLatePoints
mutant no-hastened-seal gateway/hasten.go 'len(late) == 0 ||' 'true ||' ./internal/gateway -run SealedIfNothingElse
mutant travel-refuses gateway/resolve.go 'req.Travel = 0' '_ = req' ./internal/gateway -run LargestDashboardRefused
mutant fold-whole-files query/worker/fold_runs.go 'len(ids) > 0 &&' 'false &&' ./internal/gateway -run FoldOfRunsThatShare
mutant larger-run-moves net/scatter/choose.go 'i < t.Best' 'false' ./internal/gateway -run TheSmallerMoves
