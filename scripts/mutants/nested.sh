# shellcheck shell=bash
# Tables of runs that keep devices apart.
mutant tables-never-nested storage/state/manifest.go 'if s.NestedTables {' 'if false {' ./internal/storage/home -run TheirOwnTimes
mutant tables-always-nested storage/state/manifest.go 'if s.NestedTables {' 'if true {' ./internal/storage/state -run StayPlain
mutant tables-mix-devices storage/state/nested.go 'pair[0].device != pair[1].device' 'pair == nil' ./internal/storage/state -run NotWidened
mutant tables-priced-plain storage/state/planned.go 'min(plain, nested)' 'max(plain, 0*nested)' ./internal/storage/home -run TheirOwnTimes
mutant tables-priced-without-gaps storage/state/planned.go 'gap = gap || place.afterGap' '' ./internal/storage/home -run InterleavedSeriesLeaves
mutant tables-priced-all-gaps storage/state/planned.go 'return found' 'return found && false' ./internal/storage/home -run ComeTogether
mutant tables-priced-by-device storage/state/planned.go ' || place.afterOther' '' ./internal/storage/home -run InterleavedSeriesWithTheirOwn
mutant tables-priced-on-refused-runs storage/state/planned.go 'ofOther && p.doubted' 'false' ./internal/storage/home -run InterleavedSeriesWithTheirOwn
mutant tables-pinned storage/state/nested.go 'nestedFlag  = 0x80' 'nestedFlag  = 0x40' ./internal/e2e -run DataOfEveryRelease/0.5.0-nested
