# shellcheck shell=bash
# What a query may cost, and what it says of itself.
mutant outage-dropouts model/chart/outages.go 'silent[i] ||' '' ./internal/model/chart -run Dropouts
