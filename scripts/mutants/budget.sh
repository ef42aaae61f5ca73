# shellcheck shell=bash
# What a query may cost, and what it says of itself.
mutant outage-dropouts model/chart/outages.go 'silent[i] ||' '' ./internal/model/chart -run Dropouts
mutant late-carried gateway/late.go 'len(want.late) == 0' 'true' ./internal/gateway -run LatePointsGo
mutant late-strays query/wire/bill.go 's.Count > StrayPoints' 'true' ./internal/gateway -run RowsBetweenSlices
mutant advice-gaps gateway/advice.go 'GapNanos: q.spec.GapNanos,' '' ./internal/gateway -run RefusalProposes
