# shellcheck shell=bash
# What gives older slices a salt.
mutant salt-recoded storage/holder/merge.go '|| !m.Inputs[i].NeedsSalt()' '|| true' ./internal/storage/holder -run ARewriteSalts
mutant salt-whole storage/holder/merge.go '!m.mayHoldAnothersBytes(i)' 'true' ./internal/storage/holder -run ARewriteTakesNoBytes
mutant salt-planned storage/upkeep/format.go 'f.Ref.NeedsSalt()' 'false' ./internal/sim/promises -run TestSlicesGetASalt
mutant salt-beside storage/upkeep/format.go 'format < slice.Version5 && ' '' ./internal/sim/promises -run TestSlicesBesideOffloadedOnes
