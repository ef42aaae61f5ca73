# shellcheck shell=bash
# What keeps a copy of a cluster apart from its original.
mutant blank-log replication/raftlog/blank.go ' || len(groups) > 0' '' ./internal/membership -run HoldsNothing
mutant pardon node/override.go 'n.pardon(ctx, names.Names, lost)' '' ./internal/sim/promises -run RerunOfAnOverride
