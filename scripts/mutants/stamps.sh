# shellcheck shell=bash
mutant stamp-unused storage/holder/store.go 'same != nil {' 'same != nil && false {' ./internal/sim/promises -run ARestartReadsNoSlice
mutant stamp-ctime storage/holder/stamps.go 'uint64(changeTime(info))' 'uint64(0 * changeTime(info))' ./internal/storage/holder -run AStartChecksOnly
mutant stamp-damaged storage/holder/stamps.go 'c.checked && !c.damaged' 'true' ./internal/sim/promises -run ARestartForgetsNoDamage
mutant stamp-late storage/holder/check.go 's.found.Notify()' '' ./internal/sim/promises -run ARestartForgetsNoDamage
mutant stamp-relinked storage/holder/stamps.go 'c.stamp.hash == stampOf(c.checksum, before)' 'before != nil' ./internal/storage/holder -run AChangeWhileTheNodeRan
mutant stamp-as-read storage/holder/store.go 'true, beforeStart, same' 'true, 0, same' ./internal/storage/holder -run AStampIsNoGround
mutant scrub-fixed-rate storage/holder/scrub.go 'bytes/int64' '0*bytes/int64' ./internal/storage/holder -run AnyDiskEachWeek
