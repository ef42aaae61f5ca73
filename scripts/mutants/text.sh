# shellcheck shell=bash
# Long strings must go wherever their codes go, and nowhere else.
text=(./internal/sim/promises -run TextUnderFaults)
mutant text-shortened storage/state/late.go 'l.short, l.strings' 'l.short, nil' ./internal/storage/state -run AFloodOfStrings
mutant text-refused storage/state/strings.go '+len(receipt.NoRoom) == 0 {' '+len(receipt.NoRoom) >= 0 {' ./internal/storage/state -run AFloodOfStrings
mutant text-buried storage/state/state.go 'if s.LastBurial == index {' 'if false {' "${text[@]}"
mutant text-delete storage/state/deleteplan.go ' || p.exact[name.Numbers()]' '' "${text[@]}"
mutant text-carry query/scan/lasts.go 'if carried[i].Has {' 'if false {' ./internal/e2e -run TextHasANumbersPromises
twins=(./internal/e2e -run TwoStringsOfOneCode)
mutant text-twin-in-head storage/state/write.go 'if s.meetsTwins(brought) {' 'if false {' ./internal/storage/state -run TwoStringsOfOneCode
mutant text-twin-in-file storage/state/strings_late.go 'len(l.strings) == 0 ||' 'len(l.strings) >= 0 ||' "${twins[@]}"
mutant text-twin-in-query storage/home/read.go 'if len(sel.Twins) > 0 &&' 'if false &&' "${twins[@]}"
mutant text-twin-carried gateway/strings.go 'if len(test.Codes) == before {' 'if len(test.Codes) >= before {' "${twins[@]}"
