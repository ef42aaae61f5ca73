# shellcheck shell=bash
# Lost spans and spared values pass through backups, restores, standbys and renames.
same=(./internal/sim/promises -run TestTheSameHoursAreFinal)
abandoned=(./internal/sim/promises -run TestAnAbandonedRestoreHasLost)

mutant carried-backup backup/versions.go 'lost: version >= cluster.Version8' 'lost: false' "${same[@]}"
mutant carried-standby backup/lost.go 'Lost: m.lost,' 'Lost: nil,' "${same[@]}"
mutant carried-due backup/lost.go 'm.req.Want.Edition.Expires() {' 'false {' ./internal/sim/promises -run TestAStandbyRecordsThePoints
mutant carried-to-come backup/restore_lost.go 'book.addSpan(name, extent)' '_, _ = name, extent' ./internal/sim/promises -run TestARestoreThatIsCutShort
mutant carried-lacking backup/restore_lost.go 'if t.lacking[f.Ref.ID] {' 'if false {' "${abandoned[@]}"
mutant carried-come backup/restore_lost.go 'Lost: book.listNamed(), Mirror: true' 'Lost: book.listNamed()' "${abandoned[@]}"
mutant carried-too-old backup/restore_old.go 'if o.clock == 0 {' 'if true {' ./internal/sim/promises -run TestARestoreOfSomeSeriesKeeps
mutant carried-unrecorded backup/restore_lost.go 'if t.backup.RecordsLost() ||' 'if true ||' ./internal/sim/promises -run TestABackupWithoutTheRecord
mutant carried-old-name storage/leaders/rename.go 'state.Bestow{Lost: due}' 'state.Bestow{}' ./internal/sim/promises -run TestARenameLeavesTheWindowOfADue
mutant carried-waiting tools/rename/run.go 'if waiting != "" {' 'if waiting == "none" {' ./internal/e2e -run TestARenameLeavesOutNoPoint
mutant carried-sources storage/leaders/rename.go 'len(read.Devices) == 0 {' 'true {' ./internal/e2e -run TestStatisticsThatAreRenamedAlone
mutant carried-same-points tools/rename/run.go 'SamePoints: j.Change.Losses' 'SamePoints: false' ./internal/e2e -run TestAMergingRenameKeeps
mutant carried-copies backup/describe.go 'd.copies.keep(&reading.Views[i])' '' ./internal/e2e -run TestBackupsGoOnWithoutTheOffloadStore
