# shellcheck shell=bash
# A node that has lost its manifests is soon ready again.
mutant manifest-dropped storage/state/shelve.go 's.drop((*file).isEmptyManifest)' '' ./internal/storage/home -run LosingItsManifests
mutant manifests-mended-in-a-row storage/home/shelve.go 'Now()+time.Second' 'Now()+time.Hour' ./internal/storage/home -run LosingItsManifests
# A plan is priced in parts.
mutant runs-limited storage/state/read.go 'rd.tooMany(found)' 'found < 0' ./internal/storage/state -run LimitOfRuns
mutant runs-limit-asked query/worker/describe.go '&d.arena, runsPerRead' '&d.arena, 0' ./internal/gateway -run TooManyRuns
