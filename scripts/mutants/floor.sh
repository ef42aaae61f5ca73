# shellcheck shell=bash
# What lets the floor rise while leaders change.
mutant floor-logged storage/home/floor.go 'r.keeper.tickedAt, r.logsWaits()' 'r.keeper.tickedAt, false' ./internal/sim/promises -run TheFloorRises
mutant floor-stored storage/state/snapshot.go 's.waits = *header.Waits' '_ = header.Waits' ./internal/sim/promises -run TheFloorRises
mutant floor-outage storage/home/floor.go '2*(r.floorStep()+patrolEvery)' 'time.Hour' ./internal/sim/promises -run ALeaseDoesNotAge
mutant floor-renewals storage/home/pins.go '|| index >= r.state.Stats().LastChange' '|| true' ./internal/sim/promises -run TheFloorRises
mutant silence-inherited replication/control/warden.go 's.logSilences(ctx, t)' '' ./internal/sim/promises -run GivenUpWhileLeadersKeepChanging
mutant delay-inherited storage/offload/condemned.go 'return first.Condemn(ctx, entry)' 'return nil' ./internal/sim/promises -run AfterTheirDelayWhileLeadersKeepChanging
