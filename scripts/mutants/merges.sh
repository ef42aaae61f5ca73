# shellcheck shell=bash
# Merges by the clock and on each holder, and chores that give way to queries.
mutant merge-passed storage/upkeep/periods.go 'later > newest})' 'false})' ./internal/storage/upkeep -run ALiveWindow
mutant merge-blocks storage/upkeep/blocks.go 'cuts := slices.Concat(t.cuts, cutsOf(t.files, blocksOf(t.files, filePoints, filePoints)))' 'cuts := t.cuts' ./internal/storage/upkeep -run CutNothingTwice
mutant merge-late-gain storage/upkeep/merges.go 'byLastPoint, passedGain' 'byLastPoint, 1' ./internal/storage/upkeep -run LatePoints
mutant merge-outvoted storage/holder/tally.go 'len(same) > len(agreeing)' 'len(agreeing) == 0' ./internal/storage/holder -run Outvoted
mutant merge-one-copy storage/holder/tally.go 'case len(agreeing) < m.Copies:' 'case false:' ./internal/storage/holder -run SlowHolders
mutant merge-replaces storage/holder/ownmerge.go 'if other {' 'if other && false {' ./internal/storage/holder -run ALateMerge
mutant merge-lacks storage/holder/ownmerge.go '2*missing > all' 'missing > all' ./internal/storage/holder -run LacksTheInputs
mutant merge-repair-waits storage/holder/restore.go 's.awaitOwnMerge(patience, ref)' '' ./internal/storage/holder -run RepairLeaves
mutant merge-own-version storage/upkeep/scheduler.go 's.Layout().Has(cluster.Version7) && t.isCheap()' 't.isCheap()' ./internal/sim/promises -run MergeDifferently
mutant yield-bound admission/gate/yield.go 'if owed > MostYield {' 'if false {' ./internal/admission -run ChoresPause
mutant yield-merge storage/holder/writer.go 'return w.store.cfg.Turns.Yield(ctx)' 'return nil' ./internal/storage/home -run AMergeWaits
mutant yield-seal-time storage/home/seal.go 'now-s.dueSince < patience' 'patience > 0' ./internal/storage/home -run ASealWaits
mutant yield-seal-room storage/home/seal.go ' && r.headHasRoom(stats.HeadBytes*100/latestSealPercent)' '' ./internal/storage/home -run PutOffNoSeal
mutant text-weighs-nothing format/manifest/weight.go 'points + max(0,' 'points + 0*max(0,' ./internal/storage/upkeep -run JobsOfText
mutant text-copied-whole storage/holder/merge.go 'm.Format < slice.Version5 || !run.IsText()' 'true' ./internal/storage/holder -run FilesOfTextToTheirSize
mutant text-old-format storage/holder/writer.go 'w.job.Format < slice.Version5 || len(d.texts) == 0' 'len(d.texts) == 0' ./internal/storage/holder -run EndWhereTheyDid
mutant merge-overruns storage/home/merge.go 'r.overruns.add(merge.Into())' '_ = began' ./internal/storage/home -run HoweverSlow
mutant merge-divided storage/holder/tally.go 'case t.isDivided():' 'case false:' ./internal/storage/holder -run EvenlyDivided
mutant merge-undecided storage/holder/tally.go 'if t.isDivided() {' 'if false {' ./internal/storage/holder -run DecidesBetween
mutant dense-unsealed storage/home/seal.go 'r.isDense(stats) && !r.headIsLarge(stats) || ' '' ./internal/storage/home -run BusySeries
mutant dense-unbounded storage/home/room.go '(!long || !r.isTooLong(stats))' 'true' ./internal/storage/home -run CannotBeSealed
mutant move-of-merged storage/repair/move.go '!p.State.HasFile(f.Ref.ID)' 'false' ./internal/sim/promises -run BeforeItsTurnToMove
mutant transfer-whole-runs storage/home/transfer_copy.go 'if count <= most {' 'if true {' ./internal/sim/promises -run LongRunInPieces
mutant scratch-kept storage/state/state.go 's.columnScratchBytes() > keptScratchBytes' 'false' ./internal/storage/state -run ItsLongestColumn
