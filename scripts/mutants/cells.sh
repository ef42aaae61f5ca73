# shellcheck shell=bash
# What keeps a device whole, and in one group, while it changes its home.
transfers=(./internal/sim/promises -run 'Transfer|Taker|BackupsMap|FullIndexOfACell')
mutant transfer-hidden storage/state/choose.go 'if c.elsewhere(r.device) {' 'if false {' "${transfers[@]}"
mutant transfer-pinned storage/state/transfer.go '!s.readable(t.From, t.Until)' 't.Until <= s.Floor' ./internal/storage/state -run PinInATransfer
mutant transfer-detains storage/home/transfer.go 'return !header.By.Copies() &&' 'return false &&' "${transfers[@]}"
mutant transfer-stale storage/state/transfer.go 'max(c.LastSplit, c.LastTransfer) > checked' 'c.LastSplit > checked' ./internal/storage/state -run Halt
mutant transfer-late-halt storage/state/transfer.go ' || e.Try == t.HaltTry && !s.Halted && !e.Lift' '' ./internal/storage/state -run Halt
mutant transfer-late-order storage/state/transfer.go ' || e.Try == t.Try && t.Ready' '' ./internal/storage/state -run Halt
mutant transfer-misroutes storage/state/split.go 'generation < c.GaveIn || ' '' "${transfers[@]}"
mutant transfer-erasures storage/home/transfer_give.go 'Erased: leaving[i].Erased,' 'Erased: leaving[i].Erased[:0],' "${transfers[@]}"
mutant transfer-types storage/state/transfer.go 'if a.Whole && r.kind != series.Type(a.Type) {' 'if false {' "${transfers[@]}"
mutant transfer-rewind storage/state/transfer.go 'if succeeded && t.Copy != 0 {' 'if false {' "${transfers[@]}"
mutant transfer-delete-again storage/leaders/splits.go 'c.Control.Topology().Generation() == req.Generation' 'true' "${transfers[@]}"
mutant transfer-old-map gateway/resolve.go 'homes.Generation() != q.generation' 'false' "${transfers[@]}"
mutant transfer-new-map replication/placement/gathering.go '= old.Generation, old.Map' '= t.Version, old.Map' ./internal/replication/placement -run NewMap
mutant transfer-heir storage/home/transfer_take.go 'c.hasHistory.Swap(false)' 'false' "${transfers[@]}"
mutant transfer-relief storage/home/newseries.go 'r.reliefIsComing()' 'false' "${transfers[@]}"
mutant transfer-lost-end storage/regroup/round.go 'next.Adopt(latest)' '_ = latest' "${transfers[@]}"
mutant cells-disks storage/regroup/gather.go 'takenTwice*moved > spare {' 'false {' ./internal/sim/promises -run DisksCanTake
mutant cells-offloaded storage/home/deviceweights.go 'sizes.Offloaded += float64(share * size)' '' ./internal/sim/promises -run DisksCanTake
mutant cells-surplus storage/regroup/gather.go 'all.Surplus > (surplusShare-roundShare)*total || ' '' ./internal/storage/regroup
mutant cells-back replication/placement/gathering.go 'Transfer{other, former}' 'Transfer{former, other}' ./internal/sim/promises -run CanBeCalledOff
mutant cells-restore backup/placed.go 'return t.Cells.Placement.Map.Equal(&goal.Map), nil' 'return true, nil' ./internal/sim/promises -run WhoseMapIsCalledOff
mutant cells-runner storage/regroup/round.go 'if r.stillRuns(ctx, t.Cells) {' 'if false {' ./internal/sim/promises -run ARoundOutlasts
mutant cells-steady storage/regroup/drift.go ' || float64(unfinished) > mostUnfinished*total' '' ./internal/storage/regroup
