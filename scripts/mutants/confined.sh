# shellcheck shell=bash
mutant cell-keeps-series replication/placement/trios.go 'h.away[at])[sideInCell(at)]' 'false)[sideInCell(at)]' ./internal/sim/promises -run SeriesThatSkipsWindows
