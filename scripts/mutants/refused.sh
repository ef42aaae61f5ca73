# shellcheck shell=bash
# Requests that must be refused, and then change nothing.
mutant param-unknown api/params.go 'case slices.Contains(tokenParams, name):' 'case true:' ./internal/api -run WithAnUnknownParameter
mutant field-unwanted api/params.go 'r.ContentLength == 0' 'true' ./internal/api -run ThatTakesNoFields
mutant field-of-other-action model/backups/fields.go 'if field.given &&' 'if false &&' ./internal/e2e -run ChangeIgnoresASetting
mutant replace-unstated storage/state/replace.go 's.recordBar(e.Barred)' '' ./internal/sim/promises -run AnErasureKeepsOutJust
mutant delete-reach storage/home/erase.go 'until = entry.Next' '' ./internal/storage/home -run FailsPartWay
mutant erasing-unsure storage/home/erasing.go 'for e.unsure {' 'for false {' ./internal/storage/home -run ComesDuringADelete
mutant erasing-term replication/consensus/requests.go '*term != r.term' 'false' ./internal/storage/home -run OfAnEarlierTerm
mutant erasing-keeps gateway/write/kept.go 'len(devices) == 1 &&' 'false &&' ./internal/gateway/write -run OutlastsADeleteThatFails
mutant delete-resumes storage/home/erase.go 'e.from = e.done.Next' '' ./internal/storage/home -run ADeviceThatWasDone
mutant refused-replacement-bars storage/home/erasing.go 'Statement(nil)' 'Statement([]state.Barred{{Extent: extent, Onsets: []state.Onset{{Moment: e.moments[0]}}}})' ./internal/sim/promises -run 'ThatErasesNothing|KeepsNoPostOutDuring'
mutant erasing-holds storage/home/overtaken.go 'e.began >= arrival.earliest &&' 'false &&' ./internal/storage/home -run ComesDuringADelete
