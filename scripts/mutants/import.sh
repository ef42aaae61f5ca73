# shellcheck shell=bash
mutant import-digits tools/importer/load.go 'f == text && hasDigit(cell)' 'false && hasDigit(cell)' ./internal/tools/importer -run WithADigit
mutant import-unsplit tools/importer/breaks.go '(t.isUnsplit(r) || ' '(' ./internal/tools/importer -run WithADigit
mutant import-quotes tools/importer/delimited.go 't.checkQuotes(r, times)' 'error(nil)' ./internal/tools/importer -run WithADigit
mutant import-widths tools/importer/survey.go '!s.table.typed && !s.RaggedRows' 'false' ./internal/tools/importer -run OneShape
mutant import-breaks tools/importer/survey.go 's.breaks.check(s.times.place), ' '' ./internal/tools/importer -run OneShape
mutant import-second-table tools/importer/breaks.go 'before.headings.line > 0' 'false' ./internal/tools/importer -run OneShape
mutant import-empty-tag tools/importer/tags.go 'opts.EmptyTag == ""' 'false' ./internal/tools/importer -run OneShape
mutant import-zone-words tools/importer/zonetext.go 'return !harmlessWord.MatchString(word) })' 'return false })' ./internal/tools/importer -run OfTheZone
mutant import-zone-witness tools/importer/survey.go 'witness(r, at); err != nil' 'witness(r, at); false' ./internal/tools/importer -run OfTheZone
mutant import-rivals tools/importer/survey.go 's.rivals.observe(r)' '' ./internal/tools/importer -run OfTheTime
mutant import-spellings tools/importer/timeline.go 'tl.spellings.observe(&st, s, line)' '' ./internal/tools/importer -run OfTheTime
mutant import-turns tools/importer/survey.go 'return turns.check()' 'return nil' ./internal/tools/importer -run WhatTheyHold
mutant import-true-numbers tools/importer/workbook.go 'return withoutMark(c.text)' 'return c.text' ./internal/tools/importer -run DecimalMark
mutant import-cut-csv tools/importer/exports.go 'last.opened && !last.closed' 'false' ./internal/tools/importer -run NoCutCSV
mutant import-export-sum tools/importer/exports.go 'points.String() != sum' 'sum == ""' ./internal/tools/importer -run DamagedParquetExport
mutant import-stale-formula tools/importer/sheet.go 'x.behind || ' '' ./internal/tools/importer -run NotUpToDate
mutant import-fraction-unit tools/importer/timeendings.go 'part.isSubsecond() &&' 'false &&' ./internal/tools/importer -run TakeAFraction
