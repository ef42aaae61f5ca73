# shellcheck shell=bash
mutant copy-by-id storage/holder/store.go 'c != nil && !c.damaged && c.is(ref)' 'c != nil && !c.damaged' ./internal/storage/holder -run SameID
mutant copy-audit-checksum storage/state/listing.go 'f.ref.Checksum != checksums[i]' 'f.ref.Checksum != checksums[i] && false' ./internal/sim/promises -run StrangersSlice
mutant copy-old-check storage/holder/present.go 'c.checked && c.checkedAt >= since' 'c.checked' ./internal/sim/promises -run LastSoundCopy
mutant copy-drop-unconfirmed storage/holder/delete.go 'sound < len(ref.Holders)' 'sound < 0' ./internal/storage/holder -run ADropWaits
mutant copy-unread storage/holder/check.go '(checked || s.verify' '(checked || true || s.verify' ./internal/storage/holder -run UnreadCopy
mutant copy-twin storage/holder/transfer.go ' || s.verify(ctx, twin, atOnce) != nil' '' ./internal/storage/holder -run UnreadCopy
mutant copy-shortage storage/holder/check.go 'durable.Scarce(err)' 'durable.NoSpace(err)' ./internal/storage/holder -run OnlyAShortage
mutant removal-remembered storage/repair/removals.go '!ok ||' '!ok || true ||' ./internal/sim/promises -run RemovalEndsOnSlow
mutant ready-unchecked node/replicas.go 'left > 0' 'left < 0' ./internal/sim/promises -run NotReadyOverDamaged
mutant ready-unheeded storage/repair/audit.go 'a.cfg.Store.Findings() == a.heeded.Load() && ' '' ./internal/sim/promises -run NotReadyOverDamaged
