# shellcheck shell=bash
# Writes whose senders have left.
mutant unchecked-enters gateway/write/line.go 'case p.Unchecked != nil:' 'case false:' ./internal/api -run TokenCanBeChecked/revoked
mutant unchecked-rests gateway/write/kept.go 'l.detain(p)' 'k.rest(p, now)' ./internal/api -run TokenCanBeChecked/revoked
mutant unchecked-scope gateway/write/unchecked.go 'err == nil && scope != nil' 'false' ./internal/api -run TokenCanBeChecked/partly
mutant unchecked-forged gateway/write/unchecked.go 'if p.Unchecked.Familiar {' 'if true {' ./internal/api -run ForgedTokens
mutant kept-strings format/batch/strings.go 'if series.IsText(r.Name) {' 'if false {' ./internal/gateway/write -run KeepsItsLongStrings
mutant kept-one-kind gateway/write/kept.go 'if p.keptSlow {' 'if false {' ./internal/gateway/write -run ToOtherKeptOnes
mutant no-room-owed gateway/write/room.go '!p.slow &&' 'false &&' ./internal/gateway/write -run LeaveMemoryToLiveOnes
