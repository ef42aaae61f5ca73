# shellcheck shell=bash
mutant quiet-disk node/node.go 'OtherWrites: n.Store.Writes' 'OtherWrites: nil' ./internal/sim/promises -run QuietNodeWhoseDiskStalls
mutant quiet-disk-slow replication/consensus/watchdog.go 'h.storing.look(progress, leniency)' 'h.storing.look(0*progress, leniency)' ./internal/sim/promises -run QuietNodeWhoseDiskIsSlow
mutant quiet-disk-cache storage/holder/writes.go 'i == 0 || sync' 'i >= 0 || sync' ./internal/storage/holder -run OldestWrite
mutant all-disks-stall replication/control/roll.go 'if s.roll.SuspectsADisk' 'if false && s.roll.SuspectsADisk' ./internal/sim/promises -run StallOfAllDisks
mutant unconfirmed-copy storage/home/summary.go '|| unconfirmed[f.Ref.ID]' '|| false && unconfirmed[f.Ref.ID]' ./internal/sim/promises -run HolderNeverConfirmed
