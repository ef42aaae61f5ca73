# shellcheck shell=bash
# What keeps a revoked token out after an override.
mutant grants-control replication/control/override.go 'r.Cut.Union(s.cut))' 'nil)' ./internal/sim/promises -run StaysRevokedAfterAnOverride
mutant grants-registry node/override.go 'registry.SuspendGrants(t, cut)' 'registry.SuspendGrants(t, cut[:0])' ./internal/sim/promises -run StaysRevokedAfterAnOverride
