# shellcheck shell=bash
# States that are encoded while later entries are applied.
mutant frozen-row storage/state/rows.go 's.changingRows(d)' '' ./internal/storage/state -run WritesGoOnBetween
mutant frozen-column storage/state/write.go 's.changing(r)' '' ./internal/storage/state -run WritesGoOnBetween
mutant frozen-new-series storage/state/write.go 's.changingRows(s.index.devices[name.Device])' '' ./internal/storage/state -run WritesGoOnBetween
mutant frozen-seal storage/state/frozen.go 'case nil, *Begin,' 'case nil, *Seal, *Begin,' ./internal/storage/state -run WritesGoOnBetween
mutant frozen-histories storage/state/histories.go 'shard.frozen.Store(true)' '_ = shard' ./internal/storage/state -run HistoriesAgree
