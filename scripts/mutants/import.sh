# shellcheck shell=bash
mutant import-digits tools/importer/loader/cells.go 'parse.HasDigit(cell) && (of' 'false && (of' ./internal/tools/importer -run WithADigit
mutant import-unsplit tools/importer/loader/breaks.go 't.isUnsplit(r.Row) || slices' 'slices' ./internal/tools/importer -run WithADigit
mutant import-quotes tools/importer/loader/check.go 'c.checkQuotes(r.Row)' 'error(nil)' ./internal/tools/importer -run WithADigit
mutant import-widths tools/importer/loader/check.go 'c.shape.check(), ' '' ./internal/tools/importer -run OneShape
mutant import-breaks tools/importer/loader/check.go ', c.breaks.check()' '' ./internal/tools/importer -run OneShape
mutant import-second-table tools/importer/loader/breaks.go 'before.headings.Line > 0' 'false' ./internal/tools/importer -run OneShape
mutant import-empty-tag tools/importer/loader/tags.go 'w.Columns[c].Empty == ""' 'false' ./internal/tools/importer -run OneShape
mutant import-last-cell tools/importer/loader/shape.go 'length < w.length' 'false' ./internal/tools/importer -run LastCell
mutant import-mapping-headings tools/importer/loader/check.go 'return t.checkHeadings(r)' 'return nil' ./internal/tools/importer -run FitItsMapping
mutant import-mapping-data-line tools/importer/loader/check.go 'timed && t.holdsPoint(r)' 'timed && false' ./internal/tools/importer -run FitItsMapping
mutant import-mapping-text tools/importer/loader/text.go '{t.texts, t.asides}' '{t.asides}' ./internal/tools/importer -run FitItsMapping
mutant import-mapping-draft tools/importer/mapping/mapping.go 'm.Unsettled != ""' 'false' ./internal/tools/importer -run EditedMapping
mutant import-export-sum tools/importer/loader/check.go 'c.sum != nil && c.sum.String() != t.file.Checksum' 'false' ./internal/tools/importer -run DamagedParquetExport
mutant import-zone-columns tools/importer/guess/survey.go 'return s.checkZoneColumns(clocks)' 'return nil' ./internal/tools/importer -run OfTheZone
mutant import-rivals tools/importer/guess/survey.go 's.observeRival(c, r, when)' '' ./internal/tools/importer -run OfTheTime
mutant import-spellings tools/importer/guess/timeline.go 'tl.spellings.observe(&st, s, line)' '' ./internal/tools/importer -run OfTheTime
mutant import-fraction-unit tools/importer/guess/timeendings.go 'part.As.Subsecond() > 0 &&' 'false &&' ./internal/tools/importer -run TakeAFraction
mutant import-turns tools/importer/guess/devices.go 'case head.takesTurns(c):' 'case false:' ./internal/tools/importer -run WhatTheyHold
mutant import-any-order tools/importer/guess/turns.go 'return unsteady && balanced' 'return false && balanced' ./internal/tools/importer -run InAnyOrder
mutant import-blocks tools/importer/guess/devices.go 'case w.comesInBlocks(c, head):' 'case false:' ./internal/tools/importer -run FarDownTheFile
mutant import-saved-export tools/importer/guess/known.go 'case certain, g.file.Export,' 'case g.file.Export,' ./internal/tools/importer -run SavedAgain
mutant import-floated-label tools/importer/guess/survey.go 's.checkSavedLabels, ' '' ./internal/tools/importer -run SavedAgain
mutant import-true-numbers tools/importer/reader/workbook.go 'return c.text, c.text' 'return c.text, ""' ./internal/tools/importer -run DecimalMark
mutant import-cut-csv tools/importer/reader/delimited.go 'rows = 0; open' 'rows = 0; false && open' ./internal/tools/importer -run NoCutCSV
mutant import-parquet-range tools/importer/reader/parquet.go 'case column.ranged &&' 'case false &&' ./internal/tools/importer -run WithoutChecksums
mutant import-stale-formula tools/importer/reader/sheet.go 'x.behind || ' '' ./internal/tools/importer -run NotUpToDate
mutant extreme-strays tools/importer/guess/rivals.go '5*p.strays <= p.moves && ' '' ./internal/tools/importer -run HeldToEveryRow
mutant extreme-uneven tools/importer/guess/rivals.go ' && 2*p.even <= p.moves' '' ./internal/tools/importer -run OwnClockIsNoExtreme
mutant extreme-of-day tools/importer/guess/timecolumn.go 'best > values[0] &&' 'false &&' ./internal/tools/importer -run TimeOfOneExtreme
mutant import-null-label tools/importer/guess/saved.go 'l.null != "" && !l.gap' 'false' ./internal/tools/importer -run AnotherProgram
mutant import-flux-tables tools/importer/guess/devices.go ', slices.Contains(w.dividers, c.index)' '' ./internal/tools/importer -run FluxTables
mutant import-stated-label tools/importer/loader/tags.go 'labels[label] != stated' 'false' ./internal/tools/importer -run StatedLabel
mutant import-partitions tools/importer/importer.go 'case stated != "", ' 'case true, ' ./internal/tools/importer -run Partitions
mutant import-other-partition tools/importer/importer.go 'stated != value &&' 'false &&' ./internal/tools/importer -run Partitions
mutant import-padded-tags tools/importer/loader/load.go 'r.DropBlanks(t.stored)' 'r.DropBlanks(t.naming)' ./internal/tools/importer -run MergesNoTags
mutant import-cut-count tools/importer/loader/shape.go 'return digits < w.mostDigits' 'return false' ./internal/tools/importer -run CutShortIsRefused
mutant csv-inner-formula api/flat/text.go 'strings.ContainsAny(s, cellEnds) &&' 'false &&' ./internal/tools/render -run AfterASemicolon
mutant import-stray-text tools/importer/loader/breaks.go 'mayBeData && isSomething(t.text(' 'false && isSomething(t.text(' ./internal/tools/importer -run AddUp
mutant import-declared-strings tools/importer/loader/cells.go 'if declared.IsString() {' 'if false {' ./internal/tools/importer -run StayStrings
mutant import-declared-tags tools/importer/guess/guess.go 'g.obeyAnnotations()' '' ./internal/tools/importer -run DeclaredTags
mutant import-later-declarations tools/importer/loader/check.go 'c.checkDeclared(r.Row), ' '' ./internal/tools/importer -run DeclaredTags
mutant import-error-table tools/importer/loader/check.go 'c.checkNoFailure(r.Row), ' '' ./internal/tools/importer -run EndsInAnError
mutant import-changed-text tools/importer/loader/text.go 'case isLeftOver(cell) &&' 'case false &&' ./internal/tools/importer -run HasChanged
mutant import-blanked-text tools/importer/loader/text.go ', r.IsNull(column):' ':' ./internal/tools/importer -run HasChanged
mutant import-cut-year tools/importer/loader/shape.go 'r.Cut && w.years > 0' 'false' ./internal/tools/importer -run CutShortIsRefused
mutant import-only-marks tools/importer/loader/cells.go 'kinds[i] = marks' 'kinds[i] = nothing' ./internal/tools/importer -run OnlyMarks
mutant import-declared-layout tools/importer/loader/influx.go 'c.Time.CheckDeclared(r)' 'nil' ./internal/tools/importer -run LayoutIsUsed
mutant import-blanks tools/importer/loader/load.go 't.RestoreBlanks(r, t.naming)' '' ./internal/tools/importer -run DifferInBlanks
mutant import-merged-blanks tools/importer/loader/check.go 'c.checkBlanks(r)' 'nil' ./internal/tools/importer -run DifferInBlanks
mutant import-padded-export tools/importer/guess/survey.go '!s.Mapping.IsPadded(r, s.time)' 'r != nil' ./internal/tools/importer -run PaddingIsNo
mutant import-field-twice tools/importer/mapping/time.go 'parse.CheckLayout(t.Format), ' '' ./internal/tools/importer -run SpellsOut
mutant import-spelled-offset tools/importer/mapping/clock.go 'c.spelled != ""' 'false' ./internal/tools/importer -run SpellsOut
mutant import-one-season tools/importer/guess/zonetext.go '!cold || !warm' '!cold && !warm' ./internal/tools/importer -run OverrulesNothing
mutant import-zone-names tools/importer/guess/zonecolumns.go 'clock.CheckName(when, r.Cell(c))' 'error(nil)' ./internal/tools/importer -run AgainstTheFlag
mutant import-text-sheet tools/importer/reader/workbook.go 'len(cells) > 1 &&' 'false &&' ./internal/tools/importer -run SheetOfText
mutant import-respelled tools/importer/guess/column.go 'c.spelled &&' 'false &&' ./internal/tools/importer -run TheirSpelling
mutant import-offset-as-date tools/importer/parse/layout.go 'offsetAsDate.MatchString(shape)' 'false' ./internal/tools/importer -run NoMissingPart
mutant import-folded-tags tools/importer/loader/blanks.go 'case c.Format == reader.Workbook:' 'case false:' ./internal/tools/importer -run FoldedButNotMerged
mutant import-lone-blanks tools/importer/loader/check.go 'c.blanks.check(), ' '' ./internal/tools/importer -run TagsOfTwoFiles
mutant import-zone-words tools/importer/guess/zonetext.go 'return !timeWord.MatchString(word) })' 'return false })' ./internal/tools/importer -run HeadingIsAccountedFor
mutant import-whole-title tools/importer/guess/zonetext.go ' && titleGrammar.MatchString(tokens)' '' ./internal/tools/importer -run AnyOtherWord
mutant import-whole-heading tools/importer/guess/zonetext.go ' && len(keep(words, isKnown)) == len(words)' ' && len(keep(words, isKnown)) >= 0' ./internal/tools/importer -run KeepsItsFraction
mutant import-no-summer tools/importer/guess/statedzone.go 'changes && !s.fixed' 'changes' ./internal/tools/importer -run OverrulesNothing
mutant import-switch tools/importer/guess/statedzone.go 'agrees = !changes' 'agrees = true' ./internal/tools/importer -run UnknownSwitch
mutant import-joined tools/importer/guess/headings.go 'case !j.apart:' 'case true, !j.apart:' ./internal/tools/importer -run OutageRenamesNo
mutant import-title-joined tools/importer/guess/headings.go 'case p.mayBeTitleOf(own, other):' 'case false:' ./internal/tools/importer -run JoinedOnlyByAFlag
mutant import-listed-setting tools/importer/guess/layout.go '(p.NoHeadings || listed)' '(p.NoHeadings || listed && false)' ./internal/tools/importer -run SettingsWithLists
mutant import-comment tools/importer/loader/breaks.go '!plainComment.MatchString(' 'false && plainComment.MatchString(' ./internal/tools/importer -run AskedAtOnce
mutant import-all-doubts tools/importer/questions.go 'err = f.load(ctx, &loader.Job{Report: new(loader.Report)}, source)' '_, err = new(loader.Job), nil' ./internal/tools/importer -run AskedAtOnce
mutant import-backslash tools/importer/reader/delimited.go 'd.escape == "" &&' 'false &&' ./internal/tools/importer -run Backslashes
mutant import-durations tools/importer/reader/parquet.go 'if isDuration && isInteger(typ) {' 'if false {' ./internal/tools/importer -run InSeconds
mutant import-opaque tools/importer/reader/parquet.go 'opaqueType(typ))' '"")' ./internal/tools/importer -run RefusedByName
mutant import-default-policy tools/importer/loader/policies.go 'case slices.Contains(defaults, c.policy):' 'case false:' ./internal/tools/importer -run DefaultPolicy
mutant import-cut-times tools/importer/loader/strays.go 'len(tails) == 0' 'true' ./internal/e2e -run CutTimes
mutant import-history tools/importer/history.go 'draft.Rivals == nil' 'true' ./internal/tools/importer -run SplitNoHistory
mutant import-spared-history tools/importer/history.go ', Held: true' '' ./internal/e2e -run AHistoryThatIsOnlySpared
mutant import-blocks-unequal tools/importer/guess/headings.go 'case !j.hasEqualBlocks():' 'case false:' ./internal/tools/importer -run CaptionOfAnother
mutant import-row-left-out tools/importer/guess/captions.go 'if heads {' 'if heads && false {' ./internal/tools/importer -run HeadingsIsLeftOut
mutant import-split-setting tools/importer/guess/headings.go ' && !p.isListSetting(r)' '' ./internal/tools/importer -run DelimiterSplits
mutant import-heading-words tools/importer/guess/statedzone.go '!isAccountedFor(own)' 'false' ./internal/tools/importer -run HeadingIsAccountedFor
mutant import-other-languages tools/importer/guess/zonesigns.go ' || namesSomeClock(text)' '' ./internal/tools/importer -run InManyLanguages
mutant import-some-offsets tools/importer/guess/survey.go ', s.timeline.offsets)' ')' ./internal/tools/importer -run InSomeRows
mutant import-zoned-int96 tools/importer/reader/parquet.go 'spell = spellInt96InUTC' 'spell = spellInt96' ./internal/tools/importer -run NotShiftedAgain
mutant import-hourly-hides-clock tools/importer/guess/hourly.go 'if whoseClock.' 'if false && whoseClock.' ./internal/tools/importer -run DataIsHourly
mutant import-cut-only-row tools/importer/reader/tables.go 'return false, errCutRow' 'return false, nil' ./internal/tools/importer -run WhereverItIsCut
