# shellcheck shell=bash
# What a backup or a restore may take on trust.
mutant backup-checked backup/create.go 'if err := a.checkStored(ctx, c); err != nil {' 'if err := error(nil); err != nil {' ./internal/sim/promises -run StoreLacksPart
mutant restore-partial gateway/snapshot.go 'q.cut == nil && then.Restore.Unfinished' 'false' ./internal/sim/promises -run WholeOrAbandoned
mutant restore-erased storage/home/adopt.go 'stats.LastDelete > 0 ||' '' ./internal/sim/promises -run DeletedInBetween
mutant store-rot backup/download.go 'return &archive.Damage{Key: blob.Key, What: fmt.Sprintf("cannot be read (%v)", failure)}' 'return fmt.Errorf("%v", failure)' ./internal/sim/promises -run CannotBeRead
mutant store-outage backup/download.go 's.Runtime.Now()-since > patience' 's.Runtime.Now() > since' ./internal/sim/promises -run OutageOfReads
mutant store-resume backup/patient.go 'return fmt.Errorf("read %s: %w", b.key, err)' 'ended = true; return nil' ./internal/sim/promises -run OutageOfReads
mutant backup-stalled node/backups.go 'n.Stuck() != nil || n.Store.ReadsStalled()' 'false' ./internal/sim/promises -run WithoutAStalledDisk
