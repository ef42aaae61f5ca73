# shellcheck shell=bash
# The types of series, conditions on text that is not stored, and the rounding of an increase.
mutant types-mixed format/batch/columns.go 'c.counts[name.twin()] > 0 }' 'c.counts[name.twin()] > 1<<30 }' ./internal/format/batch -run KeepsItsType
mutant types-snapshot storage/state/types.go 'if c.Index > index {' 'if false {' ./internal/storage/state -run UntilAFloat
mutant types-replay storage/state/types.go 's.HeadPoints > before {' 's.HeadPoints >= before {' ./internal/storage/state -run UntilAFloat
mutant unstored-text api/influxql/texts.go 'if !someSeries {' 'if !someSeries || true {' ./internal/api/influxql -run OutsideTheSubset
mutant increase-exact sampling/fold/cell.go 'rounds := p.area == Rises' 'rounds := true' ./internal/sampling/fold -run OwnRises
mutant kinds-counted storage/home/read.go 'found[unsure[i].Series] = n > 0' 'found[unsure[i].Series] = n >= 0' ./internal/storage/home -run MeansItsText
mutant kinds-beside gateway/kinds.go 'return l.YieldsToNumbers && found' 'return false && found' ./internal/e2e -run WhateverStandsBeside
mutant text-any-pattern api/influxql/select.go '!selected && !testsForAnyText(st)' '!selected' ./internal/e2e -run OnTextAgree
mutant text-outer api/influxql/subquery.go 'if columns[name] == ql.String {' 'if columns[name] == ql.Time {' ./internal/e2e -run OnTextAgree
mutant text-beside-tag query/plan/names.go 'if !tags[measurement][name] {' 'if tags != nil {' ./internal/query/plan -run WhereItIsNoTag
