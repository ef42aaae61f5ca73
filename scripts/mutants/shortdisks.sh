# shellcheck shell=bash
# Seals, repairs and reigns go round a disk that is short of space, and a read for a copy reports damage.
mutant short-no-stand-in replication/placement/shortage.go 'h.short[node] == 0 ||' 'h.short[node] < 9 ||' ./internal/sim/promises -run GoesRoundTwoShort
mutant short-untold storage/holder/fetch.go 's.refused[ref.ID.Group] = struct{}{}' '' ./internal/sim/promises -run GoesRoundTwoShort
mutant short-lack-unheeded storage/repair/move.go 'if g.layout.HeedsLacking() {' 'if false {' ./internal/sim/promises -run RepairGoesRoundAShort
mutant short-counts-as-copy replication/placement/wanted.go 'at, len(have))' 'at, l.ActiveCopies(ref))' ./internal/sim/promises -run LastCopyWaitsForNoDead
mutant short-partner-leads node/reigns.go 'len(s.Voters) != 2' 'len(s.Voters) != 0' ./internal/sim/promises -run ReignGoesRoundAPartner
mutant short-partner-chosen node/succession.go ' || n.Host.RefusesCheckpoints()' '' ./internal/sim/promises -run ReignGoesRoundAPartner
mutant copy-read-untold storage/holder/fetch.go 's.Doubt(&cluster.FileRef{ID: req.ID})' '' ./internal/storage/holder -run ReadForACopyReports/missing
mutant copy-source-untold storage/holder/fetch.go 's.accuse(ctx, node, ref)' '' ./internal/storage/holder -run ReadForACopyReports/changed
mutant short-stand-in-beside replication/placement/shortage.go 'h.countShort(holders) > 1' 'h.countShort(holders) > 0' ./internal/replication/placement -run NoStandInHolds
