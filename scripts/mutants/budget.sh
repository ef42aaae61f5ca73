# shellcheck shell=bash
# What a query may cost, and what it says of itself.
mutant outage-dropouts model/chart/outages.go 'silent[i] ||' 'silent[i] && false ||' ./internal/model/chart -run Dropouts
mutant late-carried gateway/late.go 'len(want.late) == 0' 'true' ./internal/gateway -run LatePointsGo
mutant late-strays query/wire/bill.go 's.Count > StrayPoints' 'true' ./internal/gateway -run RowsBetweenSlices
mutant advice-gaps gateway/advice.go 'GapNanos: q.spec.GapNanos,' '' ./internal/gateway -run RefusalProposes
mutant selector-families model/selector/family.go 'if !known {' 'if !known || true {' ./internal/storage/state -run ShareOneScan
mutant selector-clues storage/state/patterns.go 'len(selectors) < fewestForClues' 'true' ./internal/storage/state -run ShareOneScan
mutant slow-patterns query/worker/matching.go 'm.timeout = timeout' '_ = timeout' ./internal/gateway -run SlowPatterns
mutant sealed-kept gateway/resolve.go 'req.KeepSealed = !q.fetchSealed' 'req.KeepSealed = false' ./internal/sim/promises -run BeforeASeal
mutant sealed-holes storage/home/read.go 'err == nil && reading.KeptSealed' 'false' ./internal/sim/promises -run BeforeASeal
mutant sealed-heads query/worker/work.go 'KeepSealed: at.KeepSealed,' '' ./internal/sim/promises -run BeforeASeal
mutant sealed-refused gateway/resolve.go 'return g.KeptSealed' 'return false' ./internal/gateway -run ASealDoesNot
mutant patterns-unpriced query/worker/matching.go 'err == nil && due {' 'false && due {' ./internal/gateway -run RefusedUpFront
