# shellcheck shell=bash
# A request reserves its memory before it takes it, and its work ends with it.
mutant meter-url api/meter.go 'if needs != writer {' 'if needs == reader {' ./internal/api -run EveryRouteHasAMeter
mutant meter-spooled api/send.go 'defer o.w.meter.release()' '' ./internal/api -run ASlowReaderOfJSON
mutant meter-boards api/accounts/boards.go 'len(found)*listedBytes' '0' ./internal/api/accounts -run DrawsOnItsMeter
mutant meter-columns api/table.go 'o.ColumnBytes(layout.Labels)' '0' ./internal/api -run ColumnsDrawOn
mutant meter-parsing api/turns.go 'case spent < time.Second:' 'case true:' ./internal/api -run ParsingComesOff
mutant long-headings api/flat/flat.go 'prefixes == mostPrefixes' 'false' ./internal/api/flat -run ShortHeadings
mutant formula-patterns api/derived.go 'in.Text.Op != "=~"' 'true' ./internal/api -run ShareOneBudget
mutant spelt-json api/chartjson/aggregates.go 'flushBytes / (6 * spell.MaxBytes)' 'spell.MaxBytes' ./internal/api -run SpeltOutAtMostOnce
mutant spelt-arrow api/arrowio/text.go 'make([]byte, 0, bytes)' 'make([]byte, 0, bytes*0)' ./internal/api -run SpeltOutAtMostOnce
mutant text-reserved gateway/strings_fetch.go 'bytes <= q.permit.Bytes()' 'true' ./internal/gateway -run CoveredByThePermit
mutant strings-share gateway/resolve.go 'req.Strings.Room/int64(max(1, len(tasks)))' '0' ./internal/e2e -run StringsOfAllGroups
mutant search-pauses model/selector/search.go 'len(text)*len(s.prog.Inst) <= stepsPerPause' 'true' ./internal/model/selector -run ASlowSearch
mutant matching-ends format/manifest/collector.go 'c.search.Finds(s, c.pauseMatching)' 'c.search.Finds(s, func() error { return nil })' ./internal/e2e -run OnTextIsStopped
mutant export-text-waits gateway/strings_fetch.go 'q.class == exportClass' 'false' ./internal/gateway -run WaitsForTheMemoryOfItsText
mutant search-skips model/selector/walk.go 'len(text) < s.shortest' 'false' ./internal/model/selector -run OnlyWhere
mutant walk-pauses model/selector/walk.go 'w.steps > stepsPerPause' 'false' ./internal/model/selector -run ASlowSearch
mutant admin-sends-once api/admin/failover.go 'case !safe && !wasNeverSent(err):' 'case false:' ./cmd/shardline -run IsNotRepeated
