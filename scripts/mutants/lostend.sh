# shellcheck shell=bash
mutant lost-end-diverges node/history.go 'lostEnd && n.onlyMember(group)' 'false' ./internal/sim/promises -run LogsEndIsAccepted
mutant any-gap-accepted node/history.go 'lostEnd && n.onlyMember(group)' 'n.onlyMember(group)' ./internal/sim/promises -run NoKnownReason
mutant stopped-leap node/lostend.go 's.Running && s.Superseded' 'false && s.Superseded' ./internal/sim/promises -run KilledAsItLeaps
mutant finish-refused node/override.go 'case !allAnswer:' 'case true:' ./internal/sim/promises -run FinishesAnother
