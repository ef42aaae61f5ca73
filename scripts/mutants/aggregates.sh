# shellcheck shell=bash
# A shortcut of a fold or a scan must be taken only where it changes no bit.
mutant rounded-overlap query/worker/fold_stretches.go ' && !interleaves(view)' '' ./internal/gateway -run 'Aggregates|FoldsHave'
mutant rises-of-some query/plan/rises.go 'takesAll && taken' 'takesAll' ./internal/e2e -run ACountersRises
mutant rises-by-dropped-tag query/plan/rises.go 'return agrees && ' 'return ' ./internal/e2e -run ACountersRises
