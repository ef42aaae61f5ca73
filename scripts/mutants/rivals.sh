# shellcheck shell=bash
# What keeps a copy of a cluster apart from its original.
mutant copy-vetted net/roster/roster.go 'if r.cfg.Vet != nil {' 'if false {' ./internal/node/server -run WasDownDuringACopy
mutant copy-control node/server/rivals.go 'append(runs, g.Control...)' 'append(runs, g.Control[:0]...)' ./internal/node/server -run WasDownDuringACopy
mutant blank-log replication/raftlog/blank.go ' || len(groups) > 0' '' ./internal/node/server -run HoldsNothing
mutant pardon node/override.go 'n.pardon(ctx, names.Names, lost)' '' ./internal/sim/promises -run RerunOfAnOverride
mutant copy-majority node/server/rivals.go '!l.mostlyElsewhere(g.Control)' 'false' ./internal/node/server -run NeverKeptOut
mutant outranked-holder node/server/place.go '		settled = last' '' ./internal/node/server -run BootsFirst
mutant copy-any-rank node/server/rivals.go 'if run.Node != 0 && run.Addr !=' 'if run.Outranks(m.runs.Highest(run.Node)) && run.Addr !=' ./internal/node/server -run AfterTheOriginalHasMoved
mutant copy-unasked node/server/rivals.go '	if g.err == nil {' '	if g.err != nil { return nil } else {' ./internal/node/server -run CannotBeCalledBack
