# shellcheck shell=bash
# Large clusters: their balance, their scouts, and the gateways that clients find.
mutant large-doubt replication/placement/regroup.go 'doubt, headroom = 1.5, 0.8' 'doubt, headroom = 0, 1' ./internal/replication/placement -run ComesToRest
mutant large-idle-scout gateway/scout.go 'scoutEvery = 5 * time.Second' 'scoutEvery = time.Hour' ./internal/sim/overload -run FromAScout
mutant large-stall-seals storage/home/seal.go ' || r.svc.Host.Woken()' '' ./internal/sim/overload -run EndOfABurst
mutant large-stranger ../client/gateways.go 'if n.stranger(resp) {' 'if false {' ./client -run FromAnotherCluster
mutant large-given-next ../client/gateways.go 'len(f.tried) > f.overloaded' 'false' ./client -run GivenNodeNext
mutant large-rebuilds replication/placement/rebuilds.go 'if r.Busy[leader] || r.Busy[newcomer] {' 'if false {' ./internal/sim/overload -run RebuildOfALostZone
mutant large-newcomer gateway/moved.go 'len(g.Leaving) == 0 ||' 'true ||' ./internal/sim/overload -run RebuildOfALostZone
mutant large-dead-node net/liveness/table.go 'missed || dead ||' 'missed || dead && false ||' ./internal/sim/overload -run RebuildOfALostZone
mutant large-gives-way replication/consensus/steer.go 'r.burstUntil = now + burstGap' 'r.burstUntil = 0' ./internal/sim/overload -run GiveWayToAFlood
mutant large-outer-window replication/placement/shortage.go 'span.First < window && window < span.Last()' 'span.First < window' ./internal/replication/placement -run NoStandInHolds
mutant large-span-fills-disk replication/placement/regroup.go '2*float64(len(byGroup))/float64(len(activeNodes(t)))' '4.0' ./internal/replication/placement -run AThousandDisks
