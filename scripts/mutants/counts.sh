# shellcheck shell=bash
# A count of what retention would delete must not be too low.
mutant count-latest storage/home/expire.go 'now.earliest = now.latest' '' ./internal/sim/promises -run SlowClockAndASilentNode
mutant guard-in-change model/retention/change.go 'needsGuard(&next) ||' '' ./internal/model/retention -run UnderAHold
mutant guard-stays model/retention/change.go '|| c.keepsGuard(t.Retention, next.Retention)' '' ./internal/model/retention -run UnderAHold
mutant new-rule-clock storage/home/clocks.go 'len(voters) > 1 {' 'false {' ./internal/sim/promises -run OpensNoExpiredTime
mutant tightened-rule storage/home/clocks.go 'r.KeepNanos >= rule.KeepNanos' 'r.KeepNanos == rule.KeepNanos' ./internal/storage/home -run CutoffMoves
mutant lone-clock-again storage/home/clocks.go 'wall > unsetClock { //' 'false { //' ./internal/storage/home -run WasAheadBefore
mutant rise-by-steps replication/control/version.go 'common < cluster.Release5 &&' 'false &&' ./internal/sim/promises -run ByWayOfTheLastRelease
mutant new-rule-rest storage/home/clocks.go 'former = "" //' '//' ./internal/storage/home -run CutoffOfANewRule
