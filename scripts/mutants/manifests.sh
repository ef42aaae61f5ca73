# shellcheck shell=bash
# Shelved slices, late points that wait, and the copy of the state for an heir.
model=(./internal/storage/state -run PlainModel)
mutant shelved-stale-write storage/state/write.go 's.shelvedSince(late.First, late.Last, w.Checked)' 'false' "${model[@]}"
mutant shelved-stale-job storage/state/late.go 's.ShelvedAdded > since &&' 'false &&' "${model[@]}"
mutant shelved-duplicates storage/state/late.go 'leading && late &&' 'false &&' "${model[@]}"
mutant shelved-tombstone storage/state/tombstone.go 'f.live() && t.mayHide(f)' 'false' "${model[@]}"
mutant shelved-tombstone-stays storage/state/tombstone.go 'return s.suspect(r, t.First, t.Last, t.mayHide)' 'return nil' "${model[@]}"
mutant shelved-tombstone-goes storage/state/tombstone.go 's.manifest.unsettleShelved(first, last)' '' "${model[@]}"
mutant shelved-vet storage/state/window.go '&& !waste.hidden' '' "${model[@]}"
mutant shelved-vet-at-once storage/state/shelve.go '!s.wasteOf(f.table()).hidden' 'true' "${model[@]}"
mutant shelved-meanwhile storage/state/recall.go 'after < rd.s.LastShelve;' 'after == 0 && rd.s.LastShelve > 0;' "${model[@]}"
mutant shelved-seal storage/state/recall.go '!whole && (' '(whole || true) && (' "${model[@]}"
mutant shelved-since storage/state/recall.go 'since != 0 &&' 'false &&' "${model[@]}"
mutant shelved-forget storage/state/forget.go 'f.Checked >= s.LastShelve' 'true' ./internal/storage/state -run Shelved
mutant shelved-adopt storage/state/adopt.go 's.suspect(r, info.First, info.Last, foreign) != nil' 'false' ./internal/storage/state -run Shelved
mutant shelved-type storage/state/types.go 'return f.live() &&' 'return false &&' ./internal/storage/state -run Shelved
mutant shelved-split storage/state/split.go 'len(s.entombed) > 0' 'false' ./internal/storage/state -run Shelved
mutant manifest-mended storage/home/shelve.go 'now >= s.mendAt' 'false' ./internal/storage/home -run LostManifest
mutant manifest-checksum storage/holder/download.go 'xxhash.Sum64(data.Bytes()) == ref.Checksum' 'true' ./internal/storage/home -run LostManifest
mutant far-waits-for-merges storage/home/far.go '> r.indexLimit() {' '> r.indexLimit()<<20 {' ./internal/storage/home -run KnownWindowsWait
mutant far-windows storage/home/far.go 'all <= most' 'all <= most || true' ./internal/storage/home -run MoreWindows
mutant heir-takes-copy replication/consensus/override.go 'heir.Found != nil &&' 'false &&' ./internal/sim/promises -run OnAnOldDiskFinds
mutant heir-waits-for-copy storage/home/heir.go 'len(silent) > 0' 'len(silent) < 0' ./internal/sim/promises -run OnAnOldDiskWaits
mutant copy-before-delete storage/state/copy.go 'c.Dropped <= c.Copied' 'true' ./internal/sim/promises -run BeforeTheStateIsCopied
mutant copy-after-seal storage/state/copy.go 's.LastAdded, s.LastDelete' 's.LastDelete' ./internal/sim/promises -run OnAnOldDiskFinds
