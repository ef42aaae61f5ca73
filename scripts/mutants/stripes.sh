# shellcheck shell=bash
mutant stripes-none replication/placement/holders.go 't.Has(cluster.Version8), placesOf' 'false, placesOf' ./internal/sim/overload -run SharedByThreeCells
mutant stripes-early replication/placement/holders.go 't.Has(cluster.Version8), placesOf' 'true, placesOf' ./internal/replication/placement -run StripesWaitFor
mutant stripes-confine replication/placement/stripes.go ' && !h.unstriped[at]' '' ./internal/replication/placement -run ConfinedASeriesHasNoStripes
mutant stripes-move-after-merges storage/home/merge.go 'merge.Into(), stripe)' 'merge.Into(), stripe*0)' ./internal/sim/overload -run SharedByThreeCells
mutant stripes-keep-inputs storage/upkeep/stripes.go 'whole.Series = nil' 'whole.Series, whole.Inputs = nil, nil' ./internal/storage/upkeep -run MergesOfStripes
mutant stripes-beside-exception replication/placement/stripes.go 'len(h.exceptions) == 0' 'len(h.exceptions) >= 0' ./internal/replication/placement -run NoStripeLiesWhere
mutant stripes-gathered storage/upkeep/span_spread.go 'sp.suspect(series, sp.lackingAny(present[series].from, present[series].to))' '_ = series' ./internal/storage/upkeep -run OnlyStripesKeepSpread
mutant stripes-unanchored replication/placement/stripes.go 'h.take(without(own, third),' 'h.take(without(own, third)[1:],' ./internal/sim/overload -run TwoNodesHaveAll
