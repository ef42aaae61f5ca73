# shellcheck shell=bash
mutant lost-end-diverges node/history.go 'lostEnd && n.onlyMember(group)' 'false' ./internal/sim/promises -run LogsEndIsAccepted
mutant election-hides-gap replication/consensus/restart.go 'r.checkLogEnd()' '' ./internal/sim/promises -run OneEntryBehindTheCut
mutant any-gap-accepted node/lostend.go 'Store(err == nil)' 'Store(err == nil || true)' ./internal/sim/promises -run NoKnownReason
mutant stopped-leap node/lostend.go 's.Running && s.Superseded' 'false && s.Superseded' ./internal/sim/promises -run KilledAsItLeaps
mutant finish-refused node/override.go 'case !allAnswer:' 'case true:' ./internal/sim/promises -run FinishesAnother
