# shellcheck shell=bash
mutant almanac-holes query/worker/joined.go ' || view.Hidden.In(runs[k].File.ID) != nil' '' ./internal/sim/promises -run AlmanacsUnderFaults
mutant almanac-late-points query/worker/joined.go 'to = view.T[k] - 1' '_ = k' ./internal/sim/promises -run AlmanacsUnderFaults
mutant almanac-late-runs query/worker/joined.go 'k+1 == len(runs) || runs[k+1].First > last' 'true' ./internal/sim/promises -run AlmanacsUnderFaults
mutant almanac-name storage/sides/joined.go 'j.sum+in.Checksum' 'j.sum+4' ./internal/sim/promises -run 'AlmanacsUnderFaults|NeedNoStore'
mutant almanac-not-copied storage/sides/almanac_run.go 'err = s.copyAlmanac(ctx, of)' '' ./internal/sim/promises -run NeedNoStore
mutant almanac-wide-column sampling/stitch/kept.go 'open > 0 && g.cell' 'false && g.cell' ./internal/sampling/stitch -run WideColumns
mutant almanac-few-points sampling/stitch/leveled.go 'joined && likely/2' 'false && joined && likely/2' ./internal/sim/promises -run NeedNoStore
mutant store-budget gateway/storebudget.go 'bytes <= max(limit, chart.BudgetBytes)' 'true' ./internal/gateway -run TooMuchOfAStore
