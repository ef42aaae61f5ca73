# shellcheck shell=bash
# Posts that share a connection or a tick with others.
mutant padded-length net/socket/head.go 'min(len(text), expressHead) &&' 'min(len(text), 6) &&' ./internal/net/socket -run APaddedLength
mutant unheard-express net/socket/unheard.go 'c.express || ' '' ./internal/api -run LeftOnAConnection
mutant unheard-http net/socket/unheard.go 'c.posting.Store(true)' 'c.posting.Store(false)' ./internal/api -run LeftOnAConnection
mutant join-far gateway/write/travel.go 'far: isFar(' 'far: false && isFar(' ./internal/gateway/write -run FarFromThePresent
mutant join-far-unseen gateway/write/load.go 'isFar(first, last) && ' 'false && ' ./internal/gateway/write -run FarFromThePresent
mutant room-own-price storage/state/newseries.go 'worst = seriesBytes' 'worst += seriesBytes' ./internal/storage/state -run LongLabelsCost
mutant merges-fill-disk storage/holder/merge.go 'if m.Gainless {' 'if false {' ./internal/storage/home -run LeaveSpaceForLiveWrites
mutant backfill-parts gateway/write/platform.go ' && !l.awaitsOthers(at, now)' '' ./internal/sim/promises -run HalvesOfABackfill
