# shellcheck shell=bash
mutant cell-keeps-series replication/placement/trios.go 'h.away[place{group, window}]' 'false' ./internal/sim/promises -run SeriesThatSkipsWindows
