# shellcheck shell=bash
# Long strings must go wherever their codes go, and nowhere else.
text=(./internal/sim/promises -run TextUnderFaults)
mutant text-shortened storage/state/late.go 'l.short, l.strings' 'l.short, nil' ./internal/storage/state -run AFloodOfStrings
mutant text-refused storage/state/strings.go '+len(receipt.NoRoom) == 0 &&' '+len(receipt.NoRoom) >= 0 &&' ./internal/storage/state -run AFloodOfStrings
mutant text-buried storage/state/state.go 'if s.LastBurial == index {' 'if false {' "${text[@]}"
mutant text-delete storage/state/deleteplan.go ' || p.exact[name.Numbers()]' '' "${text[@]}"
mutant text-carry query/scan/lasts.go 'test != nil && carried[i].Has' 'test != nil && false' ./internal/e2e -run TextHasANumbersPromises
mutant text-clash storage/state/strings.go 'if brought.Clashes() {' 'if false {' ./internal/storage/state -run TwoStringsOfOneCode
