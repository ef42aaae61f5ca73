# shellcheck shell=bash
# Tables of runs that keep devices apart.
mutant tables-never-nested storage/state/manifest.go 'if s.NestedTables {' 'if false {' ./internal/storage/home -run TheirOwnTimes
mutant tables-always-nested storage/state/manifest.go 'if s.NestedTables {' 'if true {' ./internal/storage/state -run StayPlain
mutant tables-mix-devices storage/state/nested.go 'pair[0].device != pair[1].device' 'pair == nil' ./internal/storage/state -run NotWidened
mutant tables-priced-plain storage/state/planned.go 'min(plain, nested)' 'max(plain, 0*nested)' ./internal/storage/home -run TheirOwnTimes
