# shellcheck shell=bash
mutant delete-unsecured storage/repair/dead.go 'if secured(index) {' 'if true {' ./internal/sim/promises -run NoOlderPoint
mutant secure-unasked replication/consensus/checkpoint.go 'max(r.toSecure, index)' '0' ./internal/replication/consensus -run IsSecure
mutant secure-full-disk replication/consensus/checkpoint.go ' && !r.diskFull' '' ./internal/replication/consensus -run IsSecure
mutant floor-uncovered storage/home/floor.go 'cut[r.group] < stats.Floor' 'false' ./internal/sim/promises -run NoOlderPoint
mutant delete-strays storage/repair/dead.go 'if d.strays[id] {' 'if false {' ./internal/sim/promises -run MissesASlice
mutant replace-strays storage/holder/delete.go 'c.kept = true' '_ = c' ./internal/storage/holder -run KeptCopy
