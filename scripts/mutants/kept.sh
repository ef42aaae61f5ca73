# shellcheck shell=bash
# Kept lines of the grid, borrowed runs, and the nodes that a round keeps to.
mutant kept-hash query/cache/lines.go ' && xxhash.Sum64(text) == kept.hash' '' ./internal/sim/promises -run TestKeptLines
mutant kept-checksum query/cache/lines.go 'files[run].Checksum)' 'files[run].ID.Job)' ./internal/query/cache
mutant kept-unsealed query/cache/lines.go 's.Loose > 0 || s.AtHome ||' 's.Runs == 0 ||' ./internal/query/cache
mutant kept-holes query/cache/lines.go 'len(p.Holes) > 0 &&' 'false &&' ./internal/sim/promises -run TestKeptLines
mutant kept-cut-run query/cache/lines.go ' s.Last == spec.Last() ||' '' ./internal/query/cache
mutant kept-unsettled sampling/levels/suspend.go 'for range 2 {' 'for range 1 {' ./internal/sampling/stitch -run KeptLines
mutant kept-closed-end sampling/levels/suspend.go '[]closedEnd{{0, len(rest.links)}}' 'nil' ./internal/sampling/stitch -run KeptLines
mutant kept-exit sampling/levels/suspend.go '&l.exit.ends; final' '&l.exit.ends; true' ./internal/sampling/stitch -run KeptLines
mutant kept-open-part sampling/stitch/leveled_columns.go '(c.kept == nil || !cuts' '(true || !cuts' ./internal/sampling/stitch -run KeptLines
mutant unlent-run query/worker/draw.go 'whole && d.copies[d.loans[0].run] != nil' 'false' ./internal/sim/promises -run ASealCosts
mutant own-domain net/scatter/cover.go 'tier += 2' 'tier += 0' ./internal/net/scatter -run OwnDomain
