# shellcheck shell=bash
mutant export-stuck gateway/export.go 'had >= longestListing' 'false' ./internal/gateway -run EverReplies
mutant log-ends-alone replication/consensus/host.go ' || raftlog.EndsAlone(diskCfg)' '' ./internal/replication/consensus -run NoSyncMarkKeeps
mutant checkpoint-alone replication/consensus/host.go ' || !errors.Is(damage, raftlog.ErrNoCheckpoint)' '' ./internal/replication/consensus -run NoSyncMarkKeeps
