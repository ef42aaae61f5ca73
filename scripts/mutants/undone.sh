# shellcheck shell=bash
# What keeps an erasure from being undone, or from taking more than was meant.
mutant mirror-ids backup/standby_settle.go 'if areAll {' 'if false {' ./internal/sim/promises -run SentBackForgets
mutant mirror-progress storage/state/mirror_ids.go 'for len(s.deletions.order) > 0' 'for false' ./internal/sim/promises -run OverwrittenForgets
mutant mirror-late storage/state/mirror_ids.go 'placeOfTurn(turn) < s.MirroredTurn ||' '' ./internal/storage/state -run LateIDsOfAnEarlier
mutant replace-expired storage/state/replace.go 's.LastReopen > since' 'false' ./internal/e2e -run BringsNoExpiredPointBack
mutant replace-stray tools/importer/loader/strays.go 'found.OldPoints == 0' 'found.OldPoints >= 0' ./internal/e2e -run AStrayTimeWidensNo
mutant import-odd-tags tools/importer/guess/influx.go 'differs := names != nil' 'differs := false' ./internal/tools/importer -run TheShellDidNotEscape
mutant newborn-lost-delete storage/leaders/delete.go ' && !homes.Lacks(group)' ' && homes.Count > 0' ./internal/sim/promises -run NoGroupLostIsRepeated
mutant reign-lost-delete storage/leaders/delete.go 'len(t.Reigns) > 0' 'false' ./internal/sim/promises -run AfterAReignWhileDevicesMove
mutant overridden-delete storage/leaders/delete.go 'return errOverridden' 'return nil' ./internal/sim/promises -run OverrideLostIsNotReported
