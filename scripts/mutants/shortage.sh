# shellcheck shell=bash
# An index that is short of room.
mutant room-after-merges storage/state/surplus.go 'surplus > limit/16' 'false' ./internal/storage/home -run LargeWindows
mutant room-hastens-merges storage/home/shortage.go 'r.svc.upkeep.NoteShortage()' '' ./internal/storage/home -run LargeWindows
mutant room-once-joined storage/home/shortage.go 'case room.mayFit(r.upkeep.Joined(), limit):' 'case false:' ./internal/storage/home -run 'JustFits|UnevenFiles'
mutant room-joins-uneven storage/upkeep/plan.go 'p.join && p.joinable(files)' 'false' ./internal/storage/home -run JustFits
mutant room-waits-for-joins storage/home/shortage.go 'const joinTime = time.Second' 'const joinTime = 0 * time.Second' ./internal/storage/home -run WaitsForAFewMerges
mutant room-paces-late-points storage/home/shortage.go 'if room.Runs == 0 {' 'if true {' ./internal/storage/home -run KnownWindowsWait
mutant room-worst-price storage/state/spread.go 'spread.Runs >= maxRuns' 'true' ./internal/storage/home -run 'OneWideRequest|InOnePiece|WithinHalfAMinute|UnsealedHistory'
mutant room-rows-are-free storage/state/planned.go 'return f.bytes() - before' 'return 0 * before' ./internal/storage/home -run WhatTheyReallyTake
mutant room-series-foreseen storage/home/arriving.go 'fresh.Count > 0 &&' 'false &&' ./internal/storage/home -run NotSeenInPieces
mutant room-series-race storage/home/arriving.go '- 2*others' '- 0*others' ./internal/storage/home -run RaceForRoom
mutant room-series-at-worst storage/home/arriving.go 'max(room.maxSeries, fresh.MaxSeries)' 'room.maxSeries' ./internal/storage/home -run HoweverTheyAreDivided
mutant room-series-not-alone storage/home/arriving.go 'a.series.Load() == 0' 'true' ./internal/storage/home -run AndNoMore
mutant room-series-refused-are-cheap storage/state/newseries.go 'known || sv.refusesAll(&reader.Column)' 'known || sv.idle() && false' ./internal/storage/state -run PricedByWhatTheyTake
mutant few-file-times storage/home/filetimes.go 'ft.fetches.Add(1) > maxFetches' 'ft.fetches.Add(1) < 0' ./internal/storage/home -run FewAtOnce
mutant heir-awaits-lost-slice storage/repair/audit.go '!a.givenUp(ctx, unfetched, inventory)' 'true' ./internal/sim/promises -run SliceThatTheOverrideLost
mutant restore-stops-at-lost-slice backup/rewrite.go 'err != nil && ctx.Err() == nil &&' 'false &&' ./internal/sim/promises -run PastASliceThatHasNoCopy
