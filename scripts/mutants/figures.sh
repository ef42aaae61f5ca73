# shellcheck shell=bash
mutant line-through-windows sampling/fold/lines.go 'p.Bridges() && leaves.T < enters.T' 'false' ./internal/sampling/fold -run EveryLineThatCrosses
mutant line-within-stretch sampling/fold/folder.go 'draws && f.passesWindows(next):' 'false:' ./internal/sampling/fold -run 'EveryLineThatCrosses|SumOfItsSeries'
mutant ranks-from-the-start sampling/sample/sample.go 'rest = rest[sort.Search(len(rest), func(k int) bool { return rest[k].last >= times[0] }):]' '' ./internal/sampling/stitch -run SensorsRate
mutant subquery-tangled query/plan/lines.go 'if sub.tangled {' 'if false {' ./internal/api/influxql -run FunctionsOfOneLine
mutant shared-times query/plan/stages.go 'p.v[i] != p.v[i-1]' 'false' ./internal/api/influxql -run FunctionsOfOneLine
mutant grid-cut-columns query/plan/edges.go 'req.Method == chart.M4' 'false' ./internal/api/influxql -run ACutColumn
mutant outage-first-only query/plan/outage.go $'o.until) {\n\t\treturn true' $'o.until) {\n\t\treturn false' ./internal/api/influxql -run EveryStatementAndField
mutant prepare-no-turn api/prepare.go 'Parse(client, true, step)' 'Parse(client, false, step)' ./internal/api -run LongCalendar
mutant where-any-depth api/influxql/timerange.go 'depth > maxDepth' 'false' ./internal/api/influxql -run DeepExpressions
mutant prepare-waits-for-itself api/prepare.go 's.MemoryBytes/8' 's.MemoryBytes/2' ./internal/api -run NestedPreparations
