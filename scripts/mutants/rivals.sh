# shellcheck shell=bash
# What keeps a copy of a cluster apart from its original.
mutant copy-vetted net/roster/roster.go 'if r.cfg.Vet != nil {' 'if false {' ./internal/node/server -run WasDownDuringACopy
mutant copy-control node/server/rivals.go 'append(runs, g.Control...)' 'append(runs, g.Control[:0]...)' ./internal/node/server -run WasDownDuringACopy
mutant blank-log replication/raftlog/blank.go ' || len(groups) > 0' '' ./internal/node/server -run HoldsNothing
mutant pardon node/override.go 'n.pardon(ctx, names.Names, lost)' '' ./internal/sim/promises -run RerunOfAnOverride
mutant copy-majority node/server/rivals.go 'len(moved) <= max(1, len(t.Control.Replicas)/2)' 'len(moved) == 0' ./internal/node/server -run NeverKeptOut
mutant outranked-holder node/server/place.go '		settled = last' '' ./internal/node/server -run BootsFirst
