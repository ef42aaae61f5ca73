# shellcheck shell=bash
# An index that is short of room.
mutant room-series-foreseen storage/home/newseries.go 'fresh.Fitting < fresh.Count' 'false' ./internal/storage/home -run RaceForRoom
mutant room-series-race storage/home/newseries.go '- 2*others' '- 0*others' ./internal/storage/home -run RaceForRoom
mutant room-series-at-worst storage/home/newseries.go 'max(room.maxSeries, r.state.SeriesCount()+fresh.Ahead+1)' 'room.maxSeries' ./internal/storage/home -run HoweverTheyAreDivided
mutant room-series-not-alone storage/home/newseries.go 'a.series.Load() == 0' 'true' ./internal/storage/home -run AndNoMore
mutant few-file-times storage/home/filetimes.go 'ft.fetches.Add(1) > maxFetches' 'ft.fetches.Add(1) < 0' ./internal/storage/home -run FewAtOnce
mutant heir-awaits-lost-slice storage/repair/audit.go '!a.givenUp(ctx, unfetched, inventory)' 'true' ./internal/sim/promises -run SliceThatTheOverrideLost
mutant restore-stops-at-lost-slice backup/rewrite.go 'err != nil && ctx.Err() == nil &&' 'false &&' ./internal/sim/promises -run PastASliceThatHasNoCopy
