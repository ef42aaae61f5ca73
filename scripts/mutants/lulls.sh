# shellcheck shell=bash
# A burst's refusals do not bear on the next.
mutant lull-flooded gateway/write/lane.go ' && now-l.lullAt > time.Second' '' ./internal/gateway/write -run OutlastALull
mutant lull-stands gateway/write/lane.go ' && l.turnedAwayAt >= l.lullAt' '' ./internal/gateway/write -run OutlastALull
