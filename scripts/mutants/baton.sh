# shellcheck shell=bash
mutant baton-wait storage/leaders/baton.go 'held != 0 && held != own {' 'held != 0 && held == own {' ./internal/sim/promises -run ADeleteWaitsForAStep
mutant baton-renew storage/leaders/baton.go 'held.Renewals++; !keep' '!keep' ./internal/sim/promises -run ADeleteWaitsForAStep
mutant baton-clear storage/leaders/baton.go 'return after.Load() != q.Index' 'return false' ./internal/sim/promises -run AStepOfARenameWaits
mutant baton-late-copy gateway/write/travel.go 'trip.since = p.Since' '' ./internal/sim/promises -run ALateCopyOfARename
mutant baton-blind storage/leaders/delete.go 'c.WasPassed(after) || ' '' ./internal/sim/promises -run ARenameDidNotWaitFor
mutant baton-blind-repeat storage/leaders/delete.go ' || d.ID != "" && c.Control.Topology().StepClock > common.Began' '' ./internal/sim/promises -run ARenameDidNotWaitFor
mutant baton-lost storage/leaders/baton.go 'return nil, ErrBatonLost' '' ./internal/e2e -run ARenameUndoesNoDelete
mutant replace-deleted storage/state/replace.go 'return s.LastDelete > since && (' 'return false && (' ./internal/e2e -run FromASnapshotUndoesNoLaterDelete
mutant baton-between-tries storage/leaders/baton.go 'if next.HeldBaton().Number != number {' 'if next.HeldBaton().Number != number || !blind {' ./internal/sim/promises -run BetweenItsTries
mutant baton-late-erasure gateway/write/awaited.go 'if p.trip.check != nil {' 'if false {' ./internal/sim/promises -run ALateErasureOfARename
mutant rename-keeps-out storage/home/replace.go 'if req.Moves ||' 'if false ||' ./internal/e2e -run ARenameLosesNoWriteWhose
