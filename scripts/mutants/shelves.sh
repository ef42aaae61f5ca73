# shellcheck shell=bash
# A node that has lost its manifests is soon ready again.
mutant manifest-dropped storage/state/shelve.go 's.drop((*file).isEmptyManifest)' '' ./internal/storage/home -run LosingItsManifests
mutant manifests-mended-in-a-row storage/home/shelve.go 'Now()+time.Second' 'Now()+time.Hour' ./internal/storage/home -run LosingItsManifests
