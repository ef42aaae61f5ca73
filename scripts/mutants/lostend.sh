# shellcheck shell=bash
mutant lost-end-diverges node/history.go 'lostEnd && n.onlyMember(group)' 'false' ./internal/sim/promises -run LogsEndIsAccepted
mutant any-gap-accepted node/history.go 'lostEnd && n.onlyMember(group)' 'n.onlyMember(group)' ./internal/sim/promises -run NoKnownReason
