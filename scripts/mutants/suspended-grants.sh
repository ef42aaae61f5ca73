# shellcheck shell=bash
# What keeps a revoked token out after an override.
mutant grants-control replication/control/override.go 'r.Cut.Union(s.cut))' 'nil)' ./internal/sim/promises -run StaysRevokedAfterAnOverride
mutant grants-registry node/override.go 'registry.SuspendGrants(t, cut)' 'registry.SuspendGrants(t, cut[:0])' ./internal/sim/promises -run StaysRevokedAfterAnOverride

cut_short=(./internal/sim/promises -run StaysOutWhenAnOverrideIsCutShort)
rules_wait=(./internal/sim/promises -run TheRulesOfSuspendedTokensWait)

mutant grants-cover replication/control/service.go 'int(first.Group) < len(cut)' 'false' "${cut_short[@]}"
mutant grants-reign node/reigns.go 'Index: last.Index, Term: last.Term' 'Term: last.Term' ./internal/sim/promises -run AReignHidesNoOverride
mutant grants-scan storage/home/registry.go 'cluster.Leapt(scan.Index, applied)' 'false' "${cut_short[@]}"
mutant grants-rules rules/catalog.go 'p.err == nil && accounts' 'false && accounts' "${rules_wait[@]}"
mutant grants-no-lapse rules/failures.go '!errors.Is(err, errSuspended)' 'true' "${rules_wait[@]}"
mutant grants-another-week rules/failures.go '!stopped && wasStopped(p)' 'false' ./internal/sim/promises -run HasRunAgainGetsAnotherWeek
mutant grants-backup backup/create.go 'archive.MetadataOf(t), t.SuspendedGrants' 'archive.MetadataOf(t), 0' ./internal/sim/promises -run ABackupKeepsTokensSuspended
