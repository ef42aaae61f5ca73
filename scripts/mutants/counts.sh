# shellcheck shell=bash
# A count of what retention would delete must not be too low.
mutant count-latest storage/home/expire.go 'now.earliest = now.latest' '' ./internal/sim/promises -run SlowClockAndASilentNode
mutant count-going-back model/retention/narrowing.go '!after.Has(cluster.Release4)' 'after.Common() < cluster.Release4' ./internal/model/retention -run UnderAHold
mutant lone-clock-again storage/home/clocks.go 'wall > unsetClock { //' 'false { //' ./internal/storage/home -run WasAheadBefore
mutant rise-by-steps replication/control/version.go 'common < cluster.Release5 &&' 'false &&' ./internal/sim/promises -run ByWayOfTheLastRelease
