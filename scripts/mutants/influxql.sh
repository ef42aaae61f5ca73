# shellcheck shell=bash
# The types of series, conditions on text that is not stored, and series that take turns.
mutant types-mixed format/batch/split.go 'mixed = true' 'mixed = false' ./internal/format/batch -run KeepsItsType
mutant types-snapshot storage/state/types.go 'if c.Index > index {' 'if false {' ./internal/storage/state -run UntilAFloat
mutant types-replay storage/state/types.go 's.HeadPoints > before {' 's.HeadPoints >= before {' ./internal/storage/state -run UntilAFloat
mutant unstored-text api/influxql/texts.go 'if !someSeries {' 'if !someSeries || true {' ./internal/api/influxql -run OutsideTheSubset
mutant turns-second-pass gateway/fold.go 'if len(pauses) == 0 {' 'if len(pauses) >= 0 {' ./internal/gateway -run TakeTurns
mutant turns-unjoined sampling/fold/turns.go 'if !pair[0].explained && !pair[1].explained {' 'if false {' ./internal/sampling/fold -run BesideOthers
mutant turns-outage sampling/fold/turns.go 'return a.filledBy(f.bursts) ||' 'return true ||' ./internal/sampling/fold -run OtherSeriesAddUp
mutant turns-chance sampling/fold/turns.go 'len(f.members)))+3' 'len(f.members)))*0' ./internal/sampling/fold -run AFleetIs
mutant turns-blips sampling/fold/suspects.go 'most.regular && t.median' 'false && t.median' ./internal/sampling/fold -run AreOneLine
mutant turns-waking sampling/fold/bursts.go 'return len(pauses) >= 3 &&' 'return false && len(pauses) >= 3 &&' ./internal/sampling/fold -run OftenPause
mutant turns-short sampling/fold/bursts.go 'n.beside <= (1-idleShare)*n.busy' 'n.beside == 0' ./internal/sampling/fold -run UntidyChanges
mutant turns-proof sampling/fold/turns.go '!f.provesOneLine()' 'false' ./internal/sampling/fold -run AtRandomAreNot
