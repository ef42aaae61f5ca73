# shellcheck shell=bash
# What lets the floor rise while leaders change.
mutant floor-followed storage/home/replica.go 'r.followFloor()' '' ./internal/sim/promises -run TheFloorRises
mutant floor-renewals storage/home/pins.go '|| index >= r.state.Stats().LastChange' '|| true' ./internal/sim/promises -run TheFloorRises
