# shellcheck shell=bash
mutant ready-supplied node/ready.go 's.suppliedAfter <= s.returns' 'false' ./internal/sim/promises -run BeforeItHasTheSlices
mutant remind-learns replication/control/remind.go 's.client.Topology().Version + versionLeap/2' '1 << 62' ./internal/sim/promises -run AnOverriddenMajority
mutant undo-supersedes replication/control/decide.go 'err != nil || changed' 'err != nil || changed || !changed' ./internal/sim/promises -run OutliveItsUndoing
mutant keep-for-laggard storage/home/inventory.go 'len(reply.Dead) > 0 &&' 'false &&' ./internal/sim/promises -run AnHeirThatWasAwayInAnUpgrade
mutant ready-only-holder storage/repair/owed.go 'l.ActiveCopies(ref) == 1 &&' 'false &&' ./internal/sim/promises -run TheOnlyHolderOfSlices
mutant move-in-part storage/repair/move.go 'len(holders) > l.ActiveCopies(f.Ref)' 'false' ./internal/sim/promises -run AFullJoinerHolds
mutant edit-abandoned replication/control/decide.go 'ok && left()' 'ok && left() && false' ./internal/sim/promises -run ARuleWhoseNodePaused
