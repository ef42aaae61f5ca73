# shellcheck shell=bash
# A count of what retention would delete must not be too low.
mutant count-latest storage/home/expire.go 'at := now.latest' 'at := now.earliest' ./internal/sim/promises -run SlowClockAndASilentNode
mutant guard-stays model/retention/change.go 'c.keepsGuard(t.Retention, next.Retention)' 'false' ./internal/model/retention -run RemovesTheGuard
mutant lone-clock-again storage/home/clocks.go 'wall > unsetClock { //' 'false { //' ./internal/storage/home -run WasAheadBefore
