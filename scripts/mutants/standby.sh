# shellcheck shell=bash
# What keeps a standby's answers those of one whole backup.
mutant standby-frozen gateway/snapshot.go 'then.StandbyRound() != nil' 'false' ./internal/sim/promises -run AStandbyShowsOneWholeBackup/steady
mutant standby-first gateway/snapshot.go 'then.Standby.Shown.Backup == ""' 'then.Standby.Shown.Backup == "" && then.Standby.Round != nil' ./internal/sim/promises -run AStandbyShows/steady
mutant standby-pin storage/home/floor.go 'r.holdShownEdition()' '' ./internal/sim/promises -run StandbyOutlasts
mutant standby-strayed backup/standby_round.go 'goal, round.Goal.Backup != ""' 'goal, false' ./internal/sim/promises -run StandbyOutlasts
mutant standby-clock storage/home/expire.go 'at := topology.StandbyClock()' 'at := int64(0)' ./internal/sim/promises -run StandbyOutlasts
mutant standby-clients storage/state/fence.go 'return s.following()' 'return false' ./internal/storage/state -run ChangesAStandby
mutant standby-epoch storage/state/retract.go 's.fencedOff(e.By) || ' '' ./internal/storage/state -run ChangesAStandby
mutant standby-late-copy storage/state/retract.go 'return s.mayHaveGained(span, e.Seen)' 'return false' ./internal/storage/state -run ChangesAStandby
mutant standby-forward backup/archive/order.go 'if source == mark.Source {' 'if false {' ./internal/sim/promises -run GoesBackOnly
mutant standby-snapshots backup/archive/order.go 'byID == 0 || mark.Snapshot == 0' 'true' ./internal/sim/promises -run GoesBySnapshots
mutant standby-left-behind backup/standby_follow.go 't.LeftBehind = "any later backup: " + f.trouble' '' ./internal/sim/promises -run NewestBackupThatIsWhole
mutant standby-whole-first backup/standby_orders.go 'err == nil && withFiles' 'false' ./internal/sim/promises -run OnlyForAWholeBackup
mutant route-new-group replication/route/route.go 'for !r.knows(group) {' 'for false {' ./internal/replication/route
mutant standby-overtaken backup/standby_orders.go 'case t.Standby == nil && (first' 'case false && (first' ./internal/sim/promises -run APromotionHasOvertaken
mutant standby-settles backup/standby_follow.go 'f.settleTries < lastTries' 'false' ./internal/sim/promises -run IDsOfDeletesOrSaysSo
mutant standby-ends-restores storage/home/fence.go 'req.Fence.OpensRound()' 'false' ./internal/sim/promises -run NothingIntoAStandby
mutant standby-ends-deletes storage/home/erasing.go 'e.replica.checkFence(state.Writer{})' 'error(nil)' ./internal/sim/promises -run StopsAtAStandbysFence
mutant standby-clock-back backup/standby_round.go 't.RetentionResets++' '' ./internal/sim/promises -run TimeOfItsNewSource
mutant standby-new-source node/standby.go ' && sb.ShowsSource()' '' ./internal/sim/promises -run TimeOfItsNewSource
mutant standby-seed-ids backup/standby_settle.go 'ids.DeleteIDs[i].Finished = false' '_ = i' ./internal/sim/promises -run AsIsRefusesADelete
mutant standby-sender-first backup/standby_orders.go 'min(restoreRun, t.Restore.Run)' 't.Restore.Run' ./internal/e2e -run AnOrderThatIsReadAfter
mutant standby-put-back backup/standby_follow.go 'case newest > sb.Shown.Backup:' 'case false:' ./internal/sim/promises -run ASourceThatWasPutBack
mutant standby-hung-reads backup/standby_follow.go 'errors.Is(err, errStoreStalled)' 'false' ./internal/sim/promises -run ReadsThatHangHoldNo
mutant promotion-successor backup/standby_follow.go 'heir != "" {' 'heir == "-" {' ./internal/sim/promises -run SourcesSuccessor
mutant route-slow-round replication/route/route.go 'return tries%cluster.Copies == 0' 'return true' ./internal/replication/route
