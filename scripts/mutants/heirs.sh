# shellcheck shell=bash
mutant layout-of-any-history storage/state/read.go 'rd.lastSeal > index && cluster.Leapt(rd.lastSeal, s.Applied)' 'false' ./internal/storage/state -run ItsOwnHistory
mutant define-uncovered storage/home/adopt.go 'return true, r.makeFinal(ctx, began)' '_ = began; return true, nil' ./internal/sim/promises -run NotDefinedBy
mutant heir-looks-gone node/succession.go ' || n.crowning.lasts(q.Group, n.Host.Progress(q.Group), now)' '' ./internal/sim/promises -run SlowHeir
mutant reign-without-space node/reigns.go ' && !reply.DiskFull' '' ./internal/sim/promises -run WithoutSpaceForIt
mutant override-awaits-drop node/override.go 'n.awaitDropped(ctx, lost)' '' ./internal/sim/promises -run MayRestartAsSoon
mutant heir-progress node/crowning.go 'if progress != c.progress {' 'if false {' ./internal/sim/promises -run AnHeirWithALargeState
mutant reign-awaits node/reigns.go 'if waits {' 'if waits && false {' ./internal/sim/promises -run LargeStateWaitsForAMember
