# shellcheck shell=bash
mutant levels-never-passed storage/sides/run.go 'wall >= k.passedAt' 'false' ./internal/sim/promises -run ShortLiveRuns
mutant levels-borrowed storage/sides/passing.go '!slices.Contains(f.Ref.Holders, member)' 'false' ./internal/storage/sides -run WaitForLevels
mutant levels-thinned-beside-dense storage/sides/thin.go 'f.Ref.Windows() == 1' 'true' ./internal/storage/sides -run AreThinned
mutant levels-overview-after-store storage/sides/run.go 'if len(k.missing) < lacked {' 'if some && lacked > 0 {' ./internal/sim/promises -run AnOverviewFollows
mutant levels-interleaved-runs storage/upkeep/merges.go 'sharingSeries(filesOf(layers))' 'sharingSeries(nil)' ./internal/storage/upkeep -run HalvesOfOneSeries
