# shellcheck shell=bash
# What keeps a group from answering for a generation that it does not know.
mutant generation-gap storage/state/generation.go ' && !then.Gap' '' ./internal/sim/promises -run OldHeirOfAGiver
mutant generation-former-gap storage/state/generation.go 'Until: s.Applied, Generation: s.Generation, Gap: s.mayHaveGap()' 'Until: s.Applied, Generation: s.Generation' ./internal/storage/state -run OnlyForGenerations
mutant generation-older storage/state/generation.go 'asked > then.Generation && ' '' ./internal/storage/state -run OnlyForGenerations
mutant generation-waits storage/home/transfer.go 'return generation != 0 &&' 'return false &&' ./internal/sim/promises -run OldHeirOfAGiver
mutant generation-in-step storage/home/transfer.go 'e.InStep = applied' 'e.InStep = applied * min(1, e.Ended)' ./internal/sim/promises -run AnEarlierOverrideFails
