# shellcheck shell=bash
mutant backup-meant node/server/backups.go 'meant != "" && meant != own' 'false && meant != own' ./internal/e2e -run FailsOverToNoOtherCluster
mutant backup-cut-restore backup/create.go 't.ReadsAs(before)' 'before == before' ./internal/backup -run BeforeARestoreEnded
