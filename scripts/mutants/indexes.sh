# shellcheck shell=bash
# What keeps a failure or a removal from getting new series refused for good.
mutant index-overfilled replication/placement/replicas.go '|| p.indexes.allows(g, n))' '|| true)' ./internal/replication/placement -run Overfills
mutant index-unsurveyed replication/control/warden.go 'indexes := s.indexes(ctx, t)' 'var indexes *placement.Indexes' ./internal/sim/promises -run ADeadNodeGetsNoNew
mutant index-for-good storage/home/index_share.go 'return limit > room.limit &&' 'return false && limit > room.limit &&' ./internal/sim/promises -run ADeadNodeGetsNoNew
mutant index-share-lag storage/home/index_share.go 'last.seenAt > shareLag' 'last.seenAt > 0' ./internal/sim/promises -run ADeadNodeGetsNoNew
mutant index-drain node/indexes.go 'without); why != ""' 'without); false' ./internal/sim/promises -run ARemovalThatWouldOverfill
