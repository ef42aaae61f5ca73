# shellcheck shell=bash
# The history check and the simulation of deletes reach rows.
mutant rows-in-history storage/state/rows.go 'sv.judgesAny(ordinal, ordinal+uint32(st.points)) ||' '' ./check -run ManyFields
mutant rows-in-deletes storage/state/rows.go 'len(s.stored) > 0 ||' '' ./internal/sim/promises -run PromiseOfDeletes
