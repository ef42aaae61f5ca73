# shellcheck shell=bash
# The record of bars, and what else goes with a device.
mutant bars-inherited storage/home/bars.go 'len(barred) > 0 {' 'false {' ./internal/sim/promises -run AnErasureKeepsOutJust
mutant bars-shared storage/home/bars.go 'if stats.SharesBars {' 'if true {' ./internal/sim/promises -run AnErasureKeepsOutJust
mutant bars-share-whole storage/state/bar.go ' || s.LastBar > e.Checked' '' ./internal/storage/state -run BarsOfEarlierReleases
mutant bars-unknown storage/state/bar.go '!s.SharesBars && s.LastBar != 0' 'false' ./internal/storage/state -run BarsOfEarlierReleases
mutant bars-forgotten storage/state/bar_record.go 'range oldest {' 'range oldest[:0] {' ./internal/storage/state -run AFullRecord
mutant bars-latest storage/state/bar_record.go ' && o.Moment.Nanos >= other.Moment.Nanos' '' ./internal/storage/state -run AFullRecord
mutant bars-spans storage/state/extent.go 'if anyWithin(times, m.Spans[at].First, m.Spans[at].Last) {' 'if true {' ./internal/storage/state -run AnExtentHasJust
mutant bars-kinds storage/state/extent.go 'key := seriesKey(name)' 'key := seriesKey(name.Numbers())' ./internal/storage/state -run AnExtentHasJust
mutant refused-stored storage/home/overtaken.go 'err != nil || !result.Stale' 'err != nil' ./internal/storage/home -run StoredBeforeADelete
mutant join-unstored gateway/write/load.go 'isUnstored(at.Err)' 'false' ./internal/storage/home -run FailsNoOtherThatWasJoined
mutant join-overtaken gateway/write/load.go 'case joined && IsOvertaken(at.Err):' 'case false:' ./internal/gateway/write -run NotTakenForOvertaken
mutant align-era storage/state/transfer.go 'if e.Era &&' 'if false &&' ./internal/storage/state -run ADeviceThatReturns
mutant ready-cutoffs storage/state/transfer.go 's.closeExpired(e.Cutoffs)' '' ./internal/storage/state -run ExpiredWholeKeeps
mutant join-divided gateway/write/split.go 'if t.IsJoined != nil &&' 'if false &&' ./internal/sim/promises -run AJoinedPartWhoseGroupSplits
mutant bars-reopened storage/state/retention.go 's.LastBar = s.Applied' '' ./internal/sim/promises -run RenameBringsNoExpiredPointBack
mutant bars-givers-devices storage/home/transfer_give.go 'state.Confine(page.Barred,' 'state.Confine(nil,' ./internal/sim/promises -run AfterAMoveAFailedDelete
mutant bars-takers-devices storage/state/transfer.go 'Confine(s.bars,' 'Confine(nil,' ./internal/sim/promises -run AfterAMoveAFailedDelete
mutant bars-passed-over storage/state/delete.go 'o.Except = s.transfers.visited[e.ID]' 'o.Except = nil' ./internal/sim/promises -run AfterAMoveTheRepeat
mutant bars-passed-over-covers storage/state/bar_record.go '!slices.ContainsFunc(other.Except, v.same)' 'false' ./internal/storage/state -run PassesOverADevice
mutant bars-own-clock storage/home/timekeepers.go 'if moment.SameClock(reply.Now) {' 'if true {' ./internal/sim/promises -run DroppedOnlyForALater
mutant bars-timekeepers storage/home/timekeepers.go 'moments[i] = reply.Now' '' ./internal/sim/promises -run ReplicasOfALeaderThatIsGone
mutant bars-unrelated storage/home/overtaken.go 'b.Reaching(p.part)...' 'b.Onsets[0].Moment' ./internal/storage/home -run LeftOutlives
mutant bars-vague storage/state/bar_record.go 'if !b.Extent.exact() {' 'if false {' ./internal/storage/state -run AsAPlainListOfDeletes
mutant doubt-stores storage/home/overtaken.go 'case sender.StoreInDoubt:' 'case false:' ./internal/sim/promises -run NobodyKnowsWhether
mutant doubt-repeats gateway/write/awaited.go '!s.Repeats' 'true' ./internal/storage/home -run NotAcknowledgedInDoubt
mutant doubt-slow-answers storage/home/overtaken.go 'onset.earliest > arrival.latest-promptAnswer' 'onset.latest >= arrival.earliest' ./internal/sim/promises -run OverSlowLinks
mutant join-still-waits gateway/write/travel.go '!shares[part].unstored &&' '' ./internal/storage/home -run FailsNoOtherThatWasJoined
