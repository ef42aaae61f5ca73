# shellcheck shell=bash
# The types of series, conditions on text that is not stored, and series that take turns.
mutant types-mixed format/batch/split.go 'mixed = true' 'mixed = false' ./internal/format/batch -run KeepsItsType
mutant types-snapshot storage/state/types.go 'if c.Index > index {' 'if false {' ./internal/storage/state -run UntilAFloat
mutant types-replay storage/state/types.go 's.HeadPoints > before {' 's.HeadPoints >= before {' ./internal/storage/state -run UntilAFloat
mutant unstored-text api/influxql/texts.go 'if !someSeries {' 'if !someSeries || true {' ./internal/api/influxql -run OutsideTheSubset
mutant turns-second-pass gateway/fold.go 'if len(pauses) == 0 {' 'if len(pauses) >= 0 {' ./internal/gateway -run TakeTurns
mutant turns-all-refused sampling/fold/suspects.go 'steps, paces := new(stepCounts)' 'if len(merged) > 0 { c.refusal = olderNodeError(); return nil, 0 }; steps, paces := new(stepCounts)' ./internal/gateway -run FoldsHaveTheSameBits
mutant turns-refused sampling/fold/turns.go 'if sum.showsDevices() {' 'if true {' ./internal/sampling/fold -run MayBeOneDevice
mutant turns-beat sampling/fold/beat.go 'if slowest == 0 {' 'if true {' ./internal/sampling/fold -run RightOrRefused/rotat
mutant turns-around sampling/fold/doubt.go 'widenings = 3' 'widenings = 0' ./internal/gateway -run AroundTheRange
mutant turns-idle sampling/fold/suspects.go ' + t.idle + ' ' + ' ./internal/sampling/fold -run MayBeOneDevice
mutant turns-blips sampling/fold/suspects.go 't.points <= fillable {' 't.points <= 0*fillable {' ./internal/sampling/fold -run RightOrRefused/single
mutant turns-uncut sampling/fold/bursts.go 'doubtful := min(s.shared,' 'doubtful := min(0,' ./internal/sampling/fold -run TooOftenToCut
mutant turns-quick sampling/fold/pace.go 'quick <= (usual.points-1)/7' 'quick <= usual.points' ./internal/sampling/fold -run ShortTurns
mutant turns-short sampling/fold/bursts.go 'withinAStep := w.first' 'withinAStep := false && w.first' ./internal/sampling/fold -run MayBeOneDevice
mutant increase-apart sampling/fold/spec.go 'p.area != "" && !p.rises() &&' 'p.area != "" &&' ./internal/sampling/fold -run OwnRises
mutant increase-exact sampling/fold/cell.go 'rounds := p.area == Rises' 'rounds := true' ./internal/sampling/fold -run OwnRises
mutant turns-uncut sampling/fold/turns.go 'if !named || uint64(len(s.bursts)) != t.cuts+1 {' 'if !named {' ./internal/sampling/fold -run SkipsTheCheck
mutant kinds-counted storage/home/read.go 'found[unsure[i].Series] = n > 0' 'found[unsure[i].Series] = n >= 0' ./internal/storage/home -run MeansItsText
mutant kinds-beside gateway/kinds.go 'return l.YieldsToNumbers && found' 'return false && found' ./internal/e2e -run WhateverStandsBeside
mutant kinds-older gateway/kinds.go 'return q.scope.Kinds ==' 'return false && q.scope.Kinds ==' ./internal/gateway -run AskedForText
mutant text-any-pattern api/influxql/select.go '!selected && !testsForAnyText(st)' '!selected' ./internal/e2e -run OnTextAgree
mutant text-outer api/influxql/subquery.go 'if columns[name] == ql.String {' 'if columns[name] == ql.Time {' ./internal/e2e -run OnTextAgree
