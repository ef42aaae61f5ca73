# shellcheck shell=bash
mutant lost-silent-holder storage/repair/lost.go '(mustAnswer || slices.Contains(f.Holders, node.ID))' 'mustAnswer' ./internal/sim/promises -run NoSliceIsGivenUp
mutant lost-others-unasked storage/repair/lost.go 'node.State != cluster.Dead:' 'false:' ./internal/sim/promises -run NoSliceIsGivenUp
mutant lost-without-override storage/repair/lost.go '!removed && !outdated' '!removed && !outdated && false' ./internal/sim/promises -run TwoHoldersAreReady
mutant lost-by-old-manifest storage/repair/lost.go 'inventory.Overridden &&' 'false &&' ./internal/sim/promises -run SliceOfARestartedGroup
mutant lost-keeps-leaver storage/repair/move.go 'm.handOverLost(ctx, l, unmoved)' 'm.handOverLost(ctx, l, unmoved[:0])' ./internal/sim/promises -run HolderOfALostSlice
