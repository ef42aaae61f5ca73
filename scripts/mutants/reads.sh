# shellcheck shell=bash
mutant sides-trimmed-is-whole storage/sides/store.go 'f.omitted&^spare == 0' 'f.omitted&^(spare|coarse) == 0' ./internal/sim/promises -run CoarseLevelsAreKeptOnce
mutant sides-no-reassembly storage/sides/build.go 's.named(nameOf(ref)) == nil && s.hasAll(ref)' 'false' ./internal/sim/promises -run CoarseLevelsAreKeptOnce
