# shellcheck shell=bash
# What keeps a copy of a cluster apart from its original.
mutant copy-vetted net/roster/roster.go 'if r.cfg.Vet != nil {' 'if false {' ./internal/node/server -run WasDownDuringACopy
mutant blank-log replication/raftlog/blank.go ' || len(groups) > 0' '' ./internal/node/server -run HoldsNothing
mutant pardon node/override.go 'n.pardon(ctx, names.Names, lost)' '' ./internal/sim/promises -run RerunOfAnOverride
mutant outranked-holder node/server/place.go '		settled = last' '' ./internal/node/server -run BootsFirst
mutant copy-control node/server/rivals.go 'append(runs, caller.Control...)' 'append(runs, caller.Control[:0]...)' ./internal/node/server -run TakenForACopy
mutant copy-majority node/server/rivals.go 'if l.mostlyElsewhere(caller.Control) {' 'if true {' ./internal/node/server -run TakenForACopy
mutant copy-any-rank node/server/rivals.go 'if run.Node != 0 && run.Addr !=' 'if run.Outranks(m.runs.Highest(run.Node)) && run.Addr !=' ./internal/node/server -run TakenForACopy
mutant copy-unasked node/server/rivals.go 'return l.defendAll(ctx, runs...)' 'return nil' ./internal/node/server -run CannotBeCalledBack
mutant copy-leader node/server/rivals.go 'w.Leader == caller.Leader' 'true' ./internal/node/server -run TakenForACopy
mutant copy-unknown node/server/rivals.go ' && !slices.ContainsFunc(runs, l.unknown)' ' && !slices.ContainsFunc(runs[:0], l.unknown)' ./internal/node/server -run TakenForACopy
mutant copy-unlisted node/server/rivals.go 'w.Listed == caller.Name' 'true' ./internal/node/server -run TakenForACopy
mutant copy-own-claim node/server/rivals.go 'l.defendAll(ctx, own)' 'l.defendAll(ctx)' ./internal/node/server -run TakenForACopy
mutant copy-relayed node/server/rivals.go 'l.defendAll(ctx, own)' 'l.defendAll(ctx, runs...)' ./internal/node/server -run TakenForACopy
mutant copy-half-accepted node/server/rivals.go 'w.Highest == own' 'false' ./internal/node/server -run TakenForACopy
mutant copy-held node/server/rivals.go 'l.topology().Common() <' 'l.topology().InUse() <' ./internal/node/server -run TakenForACopy
mutant copy-older node/server/rivals.go 'l.topology().Common() < cluster.Release5 || ' '' ./internal/node/server -run BesideAnOlderRelease
mutant copy-kept-out node/server/rivals.go 'seen == refusalChecks' 'seen < 0' ./internal/node/server -run KeptOutStops/one
