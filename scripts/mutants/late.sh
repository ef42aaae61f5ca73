# shellcheck shell=bash
# What arrives late, or again, after a delete.
mutant bar-logged storage/home/erasing.go '&state.Bar{}, state.Statement(nil)' 'state.ReceiptSearch(state.WriteID{}), nil' ./internal/storage/home -run TimedOutUndoes
mutant bar-write storage/state/write.go 's.Bars(w.Awaited) ||' '' ./internal/storage/home -run TimedOutUndoes
mutant bar-bulk storage/state/bulk.go 's.Bars(b.Awaited) ||' '' ./internal/storage/home -run TimedOutUndoes
mutant bar-starves storage/home/overtaken.go 'range parts {' 'range parts[:0] {' ./internal/storage/home -run SteadyDeletes
mutant spent-kept storage/home/claim.go 'Spend: true' 'Spend: false' ./internal/storage/home -run HoweverManyFollow
mutant spent-stored storage/state/snapshot.go 's.spend(header.SpentIDs)' '' ./internal/storage/state -run GrantedTwice
mutant spent-restored backup/deleteids.go 'AdoptSpentIDs(ctx, image.SpentIDs)' 'AdoptSpentIDs(ctx, nil)' ./internal/sim/promises -run KnowsItsSpentIDs
