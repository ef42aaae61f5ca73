# shellcheck shell=bash
# What a scan must carry between its spans, and what bounds it.
scans=(./internal/gateway -run ScansEqualReference)
mutant scan-carry query/scan/lasts.go 'case it.NeedsCarry(i):' 'case false:' "${scans[@]}"
mutant scan-carry-edge query/scan/lasts.go '>= t-1;' '>= t;' ./internal/gateway -run AValueHoldsOn
mutant scan-holes query/scan/request.go 's.Plan.Holes.In(file.ID)...' 's.Plan.Holes[:0]...' "${scans[@]}"
mutant scan-first-row sampling/derive/stream.go 'if !s.begun {' 'if false {' "${scans[@]}"
mutant scan-inputs-end sampling/derive/held.go 'if h.until < last {' 'if false {' "${scans[@]}"
mutant scan-chain sampling/derive/held.go $'if trace.Breaks {\n\t\tc.Tail' $'if true {\n\t\tc.Tail' "${scans[@]}"
mutant scan-open-states query/worker/scan.go 'Open: true' 'Open: false' "${scans[@]}"
mutant scan-rest-of-bucket sampling/stitch/streamer_walk.go 'w.after.Merge(&w.rest)' '_ = w' "${scans[@]}"
mutant scan-search gateway/scan_search.go 'slices.Reverse(l.spans)' '_ = l' "${scans[@]}"
mutant scan-time gateway/scan.go 'if cost.Cores <= most {' 'if most > 0 {' ./internal/gateway -run ScansArePriced
mutant scan-version gateway/scan.go '!q.topo.Has(cluster.Release6)' 'false' ./internal/gateway -run ScansArePriced
mutant scan-borrow query/worker/scan_runs.go 'at.id, mostBorrowedBytes)' 'at.id, 0)' ./internal/gateway -run AScanBorrows
mutant scan-line-count gateway/scan.go 'len(lines) > scan.MostSpans' 'false' ./internal/gateway -run ManyFormulas
