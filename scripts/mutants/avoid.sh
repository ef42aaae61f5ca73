# shellcheck shell=bash
# Series that never work at once are suspect only if chance does not explain that.
mutant apart-by-chance sampling/fold/families.go 'telling = 3' 'telling = 0' ./internal/sampling/fold -run OnlyInUseAddUp
mutant apart-never-tells sampling/fold/families.go 'telling = 3' 'telling = 300' ./internal/sampling/fold -run BesideOthersAreRefused
