# shellcheck shell=bash
# What keeps the control group of a large cluster quick must not make it wrong.
mutant moves-any-base replication/control/moves.go 'c.hash() != sum' 'sum == 1' ./internal/replication/control -run FromAnotherHistory
mutant moves-no-labels replication/control/moves.go 'now.labeled[g] != l.labeled[g]' 'false' ./internal/replication/control -run LeadToTheWholeState
mutant patch-stale replication/control/patch.go '(*f)[i].patch = nil' '_ = i' ./internal/replication/control -run LeadToTheWholeState
mutant crowd-probes replication/route/crowd.go 'ctx.Value(unawaitedKey{}) != nil' 'ctx == nil' ./internal/sim/overload -run OutageOfAllItsNodes
mutant census-old-job storage/repair/audit.go 'w.OldestJob > since' 'w.OldestJob >= since' ./internal/storage/repair -run JobsFromBeforeItsStart
mutant draw-other-domains replication/placement/holders.go ' && slices.Equal(former.domain, d.domain)' '' ./internal/replication/placement -run FollowsAnother
