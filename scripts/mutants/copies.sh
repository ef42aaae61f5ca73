# shellcheck shell=bash
mutant copy-by-id storage/holder/store.go 'c != nil && !c.damaged && c.is(ref)' 'c != nil && !c.damaged' ./internal/storage/holder -run SameID
mutant copy-audit-checksum storage/state/listing.go 'f.ref.Checksum != checksums[i]' 'f.ref.Checksum != checksums[i] && false' ./internal/sim/promises -run StrangersSlice
mutant copy-old-check storage/holder/present.go 'c.checked && c.checkedAt >= since' 'c.checked' ./internal/sim/promises -run LastSoundCopy
mutant copy-drop-unconfirmed storage/holder/delete.go 'sound < len(ref.Holders)' 'sound < 0' ./internal/storage/holder -run ADropWaits
mutant copy-unread storage/holder/check.go '(checked || s.verify' '(checked || true || s.verify' ./internal/storage/holder -run UnreadCopy
mutant copy-twin storage/holder/transfer.go ' || s.verify(ctx, twin, atOnce) != nil' '' ./internal/storage/holder -run UnreadCopy
mutant copy-shortage storage/holder/check.go 'durable.Scarce(err)' 'durable.NoSpace(err)' ./internal/storage/holder -run OnlyAShortage
mutant removal-remembered storage/repair/removals.go '!ok ||' '!ok || true ||' ./internal/sim/promises -run RemovalEndsOnSlow
mutant ready-unchecked node/ready.go 'left > 0' 'left < 0' ./internal/sim/promises -run NotReadyOverDamaged
mutant ready-unheeded storage/repair/audit.go 'a.cfg.Store.Findings() == a.heeded.Load() && ' '' ./internal/sim/promises -run NotReadyOverDamaged
mutant removal-disk storage/holder/present.go 'err != nil || info.Size()' 'err == nil && info.Size()' ./internal/storage/holder -run ThatIsGone
mutant damage-comes-alone storage/holder/check.go 'damaged && wasTrusted' 'damaged && wasTrusted && false' ./internal/storage/holder -run OneDamagedCopy
mutant ready-unsynced storage/holder/check.go 'got.stamp != synced {' 'false {' ./internal/sim/promises -run HasSyncedItsSlices
mutant ready-away node/ready.go 'if n.wasAway() {' 'if false {' ./internal/sim/promises -run ThatWasAway
mutant ready-away-slices node/ready.go 'n.Repair.Resume()' '' ./internal/sim/promises -run ThatWasAway
mutant ready-behind node/ready.go 'n.lags); i >= 0' 'n.lags); i >= 0 && false' ./internal/sim/promises -run ThatFallsBehind
mutant ready-no-voter node/ready.go 'len(voters) < want &&' 'len(voters) < want-9 &&' ./internal/sim/promises -run GreenMeans
mutant green-few node/status.go 'max(want, len(layout.Replicas))' 'len(layout.Replicas)' ./internal/sim/promises -run GreenMeans
mutant green-learner node/status.go ' && slices.Contains(v.Voters, g.members[m])' '' ./internal/sim/promises -run GreenMeans
mutant full-keeps-surplus storage/repair/audit.go 'errors.Join(restoreErr, a.dropSurplus(ctx, group, inventory))' 'restoreErr' ./internal/sim/promises -run FullNodeDrops
mutant full-holds-up storage/repair/move.go 'failure = err' 'return nil, err' ./internal/sim/promises -run AFullJoinerHolds
mutant log-split-mark replication/raftlog/open.go 'block+chunkHeaderBytes' 'block' ./internal/replication/raftlog -run AcrossTwoBlocks
mutant log-sync-mark replication/raftlog/log.go 'l.writeSyncMark(updates)' '' ./internal/replication/raftlog -run NoticesALostEnd
mutant log-bad-sector replication/raftlog/files.go 'if durable.Unreadable(err) {' 'if false {' ./internal/replication/raftlog -run BadSector
mutant log-whole-disk replication/raftlog/checkpoint.go 'if readable {' 'if readable || true {' ./internal/replication/raftlog -run BadSector
mutant log-unsynced replication/raftlog/open.go 'file.Sync(), file.Close()' 'file.Close()' ./internal/replication/raftlog -run ThatWasCopied
mutant stalled-pulls storage/holder/store.go 'NewSemaphore(mostPulls)' 'NewSemaphore(1000)' ./internal/storage/holder -run FewPulls
mutant stalled-checkpoints replication/consensus/transfer.go 'a.storing = true' '' ./internal/replication/consensus -run OneCheckpointWaits
mutant short-sender replication/consensus/transfer.go '!durable.Scarce(err)' 'true' ./internal/replication/consensus -run ShortageInATransfer
mutant short-receiver replication/consensus/transfer.go 'cp.data); durable.Scarce(err)' 'cp.data); false' ./internal/replication/consensus -run ShortageInATransfer
mutant copy-salt storage/holder/read.go 'err = file.CheckSalt(ref.Salt)' '_ = ref' ./internal/storage/holder -run AnothersBytes
mutant copy-salted-units format/slice/run.go 'uint32(salt)*0xc2b2ae35' 'uint32(salt)*0' ./internal/format/slice -run NoPartOfAnotherFile
