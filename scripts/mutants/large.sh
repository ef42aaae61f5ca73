# shellcheck shell=bash
# Large clusters: their balance, their scouts, and the gateways that clients find.
mutant large-doubt replication/placement/regroup.go 'doubt, headroom = 1.5, 0.8' 'doubt, headroom = 0, 1' ./internal/replication/placement -run ComesToRest
mutant large-idle-scout gateway/scout.go 'scoutEvery = 5 * time.Second' 'scoutEvery = time.Hour' ./internal/sim/overload -run FromAScout
mutant large-stall-seals storage/home/seal.go ' || r.svc.Host.Woken()' '' ./internal/sim/overload -run EndOfABurst
mutant large-stranger ../client/gateways.go 'if n.stranger(resp) {' 'if false {' ./client -run FromAnotherCluster
mutant large-given-next ../client/gateways.go 'len(f.tried) > f.overloaded' 'false' ./client -run GivenNodeNext
