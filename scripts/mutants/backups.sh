# shellcheck shell=bash
# What a backup or a restore may take on trust.
mutant backup-checked backup/create.go 'if err := a.checkStored(ctx, c); err != nil {' 'if err := error(nil); err != nil {' ./internal/sim/promises -run StoreLacksPart
mutant restore-partial gateway/snapshot.go 'then.Restore.Unfinished' 'false' ./internal/sim/promises -run WholeOrAbandoned
mutant restore-erased storage/home/adopt.go 'stats.LastDelete > 0 ||' '' ./internal/sim/promises -run DeletedInBetween
mutant store-rot backup/judge.go 'return store.Unreadable(failure)' 'return failure' ./internal/sim/promises -run CannotBeRead
mutant store-outage backup/judge.go 'rt.Now()-since > patience' 'rt.Now() > since' ./internal/sim/promises -run FailForAWhile
mutant store-down backup/judge.go 'cancel(); !up {' 'cancel(); !up && false {' ./internal/sim/promises -run AStoreThatIsDown
mutant store-hung-read backup/judge.go 'b.stop(errStoreStalled)' '' ./internal/sim/promises -run EveryFaultOfAnObject/slice_hung/restore
mutant store-resume backup/patient.go 'return fmt.Errorf("read %s: %w", b.key, err)' 'ended = true; return nil' ./internal/sim/promises -run OutageOfReads
mutant backup-stalled node/backups.go 'n.Stuck() != nil || n.Store.ReadsStalled()' 'false' ./internal/sim/promises -run WithoutAStalledDisk
mutant restore-room backup/restore.go 'err = a.checkRoom(ctx, puts)' '' ./internal/sim/promises -run WithoutRoomForItsBoards
mutant backup-other-window backup/describe.go ' && f.InSpan(d.Control.Topology().SliceNanos)' '' ./internal/sim/promises -run ABulkWriteOutlastsARestore
mutant lockout-check backup/lockout.go 'err = check()' '' ./internal/sim/promises -run AnOrderToFollow
mutant lockout-watch backup/standby_follow.go 'watch.look(ctx, s)' '_ = watch' ./internal/sim/promises -run WhileItKeepsThemOut
