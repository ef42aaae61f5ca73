# shellcheck shell=bash
# A line that knows no rate yet, and a full one that meets a large write whose sender has left.
mutant line-new-meter gateway/write/lane.go 'l.usualFrom = now' 'l.usualFrom = longAgo' ./internal/sim/overload -run BeginOverUneven
mutant line-no-rate gateway/write/lane.go 'float64(lightLoad*l.opening)*' '0*' ./internal/gateway/write -run StoresNothing
mutant shed-left api/departed.go 'p.Withdraws || in.holdRest(ctx) != nil' 'true' ./internal/api -run OutlastsAFullLine
