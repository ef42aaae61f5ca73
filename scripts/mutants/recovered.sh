# shellcheck shell=bash
# A node that is weak, or has just come back, fails no request.
mutant keeps-bbr net/transport/tune_linux.go 'avoidBBR(int(fd))' '' ./internal/net/transport -run UsesBBR
mutant starved-leads-on net/liveness/narrow.go 'if now < d.nextFull[node] {' 'if true {' ./internal/sim/overload -run ALeaderIsStarved
mutant outgrown-unheld node/server/server.go ' && n.Host.MayBeOutgrown()' ' && false' ./internal/node/server -run FailsNoFirstRequest
mutant outgrown-unforeseen replication/consensus/history.go 'if !h.wasAlone {' 'if true {' ./internal/sim/promises -run FailsNoWriteThatItTakesIn
mutant ready-before-fit node/server/memory.go 'if unready == nil &&' 'if false &&' ./internal/node/server -run KnownToFit
mutant pauses-are-distance net/liveness/ping.go 'min(p.distance, most)' 'max(p.distance, 0)' ./internal/net/liveness -run PassForDistance
