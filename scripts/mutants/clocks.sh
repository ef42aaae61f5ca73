# shellcheck shell=bash
# Version 4 of the slice file: clocks, polynomials, and when it is written.
slices=./internal/format/slice
mutant clock-checksum format/slice/clock_line.go 'size <= limit && checksumOK(b[:size], blockSeed)' 'size <= limit' \
  $slices -run '^TestEachWayOfReadingFindsADamagedClock$'
mutant clock-checksum-whole format/slice/rows.go 'return checksumOK(c.b[:c.at+crcSize], blockSeed)' 'return true' \
  $slices -run '^TestEachWayOfReadingFindsADamagedClock$'
mutant clock-first format/slice/clock_line.go 'ok && l.base+l.unit*int64(dst[0]) == s.first' 'ok' \
  $slices -run '^TestAWholeBlockInTheWrongPlaceIsDamage$'
mutant clock-record format/slice/clock_read.go 'checksumOK(b, clockPartSeed(r.key)) &&' '' \
  $slices -run '^TestEveryByteOfFormat4IsChecked$'
mutant clock-drift format/slice/clock_line.go 'return fits32(start) && fits32(step) && fits32(' 'return true || fits32(' \
  $slices -run '^TestAClockMayJumpOrChangePaceBetweenBlocks$'
mutant clock-ahead format/slice/reader.go 'r.run.readClockAhead(u.index, u.index+count, kind)' '' \
  $slices -run '^TestAClockIsReadOnceAndTogetherWithTheLeaves$'
mutant clock-outgrown format/slice/clock_write.go '(f.costly > f.shared || outgrew)' '(f.costly > f.shared || outgrew && false)' \
  $slices -run '^TestHowOftenTimesAreStored$'
mutant clock-deposed format/slice/clock_write.go 's.depose(f.clock, c)' '' \
  ./internal/sim/promises -run '^TestADeleteInTheFirstFieldCostsNoSecondClock$'
mutant clock-stream format/slice/reader.go 's.b = nil' '' \
  ./internal/sampling/stitch -short
mutant clock-purge storage/holder/merge.go 'm.runs[0].SharesClock() && !m.Gainless' 'false' \
  ./internal/storage/holder -run '^TestAPurgeCopiesNoClock$'
mutant format-copied storage/holder/merge.go 'slice.Version4 <= version && version <= m.Format' 'slice.Version <= version' \
  ./internal/storage/holder -run '^TestAMergeWritesTheFormatThatItIsAskedFor$'
mutant format-early storage/upkeep/format.go 'case t.Has(cluster.Version8):' 'case true:' \
  ./internal/sim/promises -run '^TestLinesShrinkOnceTheVersionRises$'
mutant format-settled storage/upkeep/format.go 's.state.Unsettle(files)' '_ = files' \
  ./internal/sim/promises -run '^TestLinesShrinkOnceTheVersionRises$'
mutant format-backup backup/versions.go 'if p.image.HasNewSlices() {' 'if false {' \
  ./internal/sim/promises -run '^TestABackupOfNewSlicesWaitsForTheirVersion$'
