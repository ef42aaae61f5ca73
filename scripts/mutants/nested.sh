# shellcheck shell=bash
# Tables of runs that keep devices apart.
mutant tables-never-nested storage/state/tabulate.go 'if s.NestedTables {' 'if false {' ./internal/storage/state -run TablesStayPlain
mutant tables-always-nested storage/state/tabulate.go 'if s.NestedTables {' 'if true {' ./internal/storage/state -run StayPlain
mutant tables-mix-devices storage/state/nested.go 'pair[0].device != pair[1].device' 'pair == nil' ./internal/storage/state -run NotWidened
mutant tables-pinned storage/state/nested.go 'nestedFlag  = 0x80' 'nestedFlag  = 0x40' ./internal/e2e -run DataOfEveryRelease/0.5.0-nested
