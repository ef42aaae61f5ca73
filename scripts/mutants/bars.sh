# shellcheck shell=bash
# The record of bars, and what else goes with a device.
mutant bars-inherited storage/home/bars.go 'len(barred) > 0 {' 'false {' ./internal/sim/promises -run AnErasureKeepsOutJust
mutant bars-shared storage/home/bars.go 'if stats.SharesBars {' 'if true {' ./internal/sim/promises -run AnErasureKeepsOutJust
mutant bars-own-clock storage/home/bars.go 'if moment.SameClock(now) {' 'if false {' ./internal/sim/promises -run WhileAClusterComesBack
mutant bars-aged storage/home/bars.go 'return stats.LastBar != 0 &&' 'return false &&' ./internal/sim/promises -run WhileAClusterComesBack
mutant bars-share-whole storage/state/bar.go ' || s.LastBar > e.Checked' '' ./internal/storage/state -run BarsOfEarlierReleases
mutant bars-unknown storage/state/bar.go '!s.SharesBars && s.LastBar != 0' 'false' ./internal/storage/state -run BarsOfEarlierReleases
mutant bars-forgotten storage/state/bar_record.go 'range oldest {' 'range oldest[:0] {' ./internal/storage/state -run AFullRecord
mutant bars-latest storage/state/bar_record.go ' && o.Moment.Nanos >= other.Moment.Nanos' '' ./internal/storage/state -run AFullRecord
mutant bars-spans storage/state/extent.go 'if anyWithin(times, m.Spans[at].First, m.Spans[at].Last) {' 'if true {' ./internal/storage/state -run AnExtentHasJust
mutant bars-kinds storage/state/extent.go 'key := seriesKey(name)' 'key := seriesKey(name.Numbers())' ./internal/storage/state -run AnExtentHasJust
mutant bars-unrelated storage/home/overtaken.go 'b.Reaching(p.part)...' 'b.Onsets[0].Moment' ./internal/storage/home -run LeftOutlives
mutant refused-stored storage/home/overtaken.go 'err != nil || !result.Stale' 'err != nil' ./internal/storage/home -run StoredBeforeADelete
mutant join-unstored gateway/write/load.go 'isUnstored(at.Err)' 'false' ./internal/storage/home -run FailsNoOtherThatWasJoined
mutant join-still-waits gateway/write/travel.go '!shares[part].unstored ||' 'true ||' ./internal/storage/home -run FailsNoOtherThatWasJoined
mutant join-overtaken gateway/write/load.go 'case joined && IsOvertaken(at.Err):' 'case false:' ./internal/gateway/write -run NotTakenForOvertaken
mutant align-era storage/state/transfer.go 'if e.Era &&' 'if false &&' ./internal/storage/state -run ADeviceThatReturns
mutant ready-cutoffs storage/state/transfer.go 's.closeExpired(e.Cutoffs)' '' ./internal/storage/state -run ExpiredWholeKeeps
mutant join-divided gateway/write/split.go 'if t.IsJoined != nil &&' 'if false &&' ./internal/sim/promises -run AJoinedPartWhoseGroupSplits
mutant bars-floor storage/state/bar.go 'if asked(o) &&' 'if false &&' ./internal/storage/state -run Bar
mutant cut-recalled replication/control/pastcuts.go 'return c.recalled' 'return nil' ./internal/sim/promises -run AGatewayRecalls
mutant bars-noted storage/home/bar_note.go 'int64(uptime - note.Uptime)' 'int64(uptime - uptime)' ./internal/sim/promises -run ReplicasDateTheirErasures
mutant bars-reopened storage/state/retention.go 's.LastBar = s.Applied' '' ./internal/sim/promises -run RenameBringsNoExpiredPointBack
mutant bars-givers-devices storage/home/transfer_give.go 'state.Confine(page.Barred,' 'state.Confine(nil,' ./internal/sim/promises -run AfterAMoveAFailedDelete
mutant bars-takers-devices storage/state/transfer.go 'Confine(s.bars,' 'Confine(nil,' ./internal/sim/promises -run AfterAMoveAFailedDelete
mutant bars-regained storage/home/bar_regain.go '>= r.barSeeker.askAt &&' '< 0 &&' ./internal/sim/promises -run KeepsOutJustTheEarlier
mutant bars-lagging storage/state/bar_regain.go ' || applied < s.barsLostAt' '' ./internal/storage/state -run RegainsItsBars
mutant bars-overridden storage/state/snapshot.go 's.Stats().Applied) // an override' '0) // an override' ./internal/storage/state -run RegainsItsBars
mutant bars-passed-over storage/state/delete.go 'o.Except = s.transfers.visited[e.ID]' 'o.Except = nil' ./internal/sim/promises -run AfterAMoveTheRepeat
mutant bars-passed-over-covers storage/state/bar_record.go '!slices.ContainsFunc(other.Except, v.same)' 'false' ./internal/storage/state -run PassesOverADevice
mutant bars-bequeathed storage/home/bar_regain.go 'r.state.TakeBequest(parent.state)' '' ./internal/sim/promises -run KeepsOutJustTheEarlier
mutant bars-bequeathed-to-another storage/state/bar_regain.go ' && birth == left.split' '' ./internal/storage/state -run AChildRegains
mutant bars-bequeathed-guess storage/state/bar_regain.go 'untimedMoment(split.Child,' 'untimedMoment(split.Parent,' ./internal/storage/state -run AChildRegains
mutant bars-kept storage/home/bar_kept.go 'k.RegainBars(record.Barred, index)' '' ./internal/sim/promises -run AllReplicasRestartInAnUpgrade
mutant bars-kept-outdated storage/home/bar_kept.go ' && file.CheckpointSum == xxhash.Sum64(data)' '' ./internal/storage/home -run AKeptRecordCounts
mutant bars-kept-damaged storage/home/bar_kept.go ' && file.RecordSum == xxhash.Sum64(file.Record)' '' ./internal/storage/home -run AKeptRecordCounts
