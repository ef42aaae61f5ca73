# shellcheck shell=bash
# Formulas and bins.
mutant bins-decimal sampling/fold/edges.go 'math.Abs(quotient)*doubt:' '-1:' ./internal/gateway -run BinsHaveDecimalEdges
mutant own-hold query/scan/item.go 'cmp.Or(in.Hold, d.Hold)' 'cmp.Or(d.Hold)' ./internal/gateway -run EachInputHoldsForItsOwnLimit
