# shellcheck shell=bash
mutant backup-line backup/line.go 't.BackupLine = fresh' '_ = fresh' ./internal/e2e -run KeepsItsBackupsApart
mutant backup-of-a-copy backup/choose.go 'case k.madeByCopy(b):' 'case false:' ./internal/e2e -run KeepsItsBackupsApart
mutant backup-meant node/server/backups.go 'meant != "" && meant != own' 'false && meant != own' ./internal/e2e -run FailsOverToNoOtherCluster
mutant backup-cut-restore backup/create.go 't.Restore == before' 'before == before' ./internal/backup -run BeforeARestoreEnded
mutant backup-moved backup/line.go 'if hasMoved(t) ||' 'if false && hasMoved(t) ||' ./internal/e2e -run ACopysPruneSpares
