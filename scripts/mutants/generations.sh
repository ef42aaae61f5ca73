# shellcheck shell=bash
# What keeps a group from answering for a generation that it does not know.
mutant generation-gap storage/state/generation.go ' && !then.Gap' '' ./internal/sim/promises -run OldHeirOfAGiver
mutant generation-former-gap storage/state/generation.go 'Until: s.Applied, Generation: s.Generation, Gap: s.MayHaveGap()' 'Until: s.Applied, Generation: s.Generation' ./internal/storage/state -run OnlyForGenerations
mutant generation-older storage/state/generation.go 'asked > then.Generation && ' '' ./internal/storage/state -run OnlyForGenerations
mutant generation-waits storage/home/transfer.go '&& r.state.Stats().MayHaveGap()' '&& false' ./internal/sim/promises -run OldHeirOfAGiver
mutant generation-in-step storage/home/transfer.go 'e.InStep = applied' 'e.InStep = applied * min(1, e.Ended)' ./internal/sim/promises -run AnEarlierOverrideFails
forgotten=(./internal/sim/promises -run NoTopologyHas)
mutant generation-recall replication/control/override.go 't.Adopt(r.Topology.Homes().Placed)' '' "${forgotten[@]}"
mutant generation-doubt replication/control/override.go 't.DoubtRounds()' '' "${forgotten[@]}"
mutant generation-old-writer storage/home/transfer.go '&& r.state.Stats().MayHaveGap()' '&& r.state.Stats().MayHaveGap() && max(generation, r.svc.Control.Topology().Generation()) > r.state.Stats().Generation' "${forgotten[@]}"
