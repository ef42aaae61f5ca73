# shellcheck shell=bash
# What a prune must spare, and answers that must not look whole.
mutant answer-measured api/api.go 'if needsLength(r) {' 'if false {' ./internal/api -run 'HTTP10StatesItsLength|HeldAnswer'
mutant unchecked gateway/unreachable.go 'q.noteUnchecked(p)' '' ./internal/sim/promises -run WhatNothingHasRead
mutant extreme-strays tools/importer/rivals.go 'case cells.strays || namesNext:' 'case namesNext:' ./internal/tools/importer -run OwnClockIsNoExtreme
mutant extreme-uneven tools/importer/rivals.go ' && cells.uneven' '' ./internal/tools/importer -run OwnClockIsNoExtreme
mutant extreme-of-day tools/importer/timecolumn.go 'f.datesOneExtreme(best)' 'false' ./internal/tools/importer -run TimeOfOneExtreme
