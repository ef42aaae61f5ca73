# shellcheck shell=bash
# What keeps the tables of SQL whole, and at one snapshot.
mutant shape-sure storage/state/shapes.go '!s.elsewhere(r.device) && s.surelyHasPoints(r)' 'true' ./internal/storage/state -run OneSeriesOfEachShape
mutant shape-new storage/state/shapes.go 'known.upTo != x.nextID &&' 'known.upTo == 0 &&' ./internal/storage/state -run OneSeriesOfEachShape
mutant sql-snapshot sql/source/snapshot.go 'Snapshot: s.token, ' '' ./internal/e2e -run SQLScansJoinFields
