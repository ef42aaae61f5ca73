# shellcheck shell=bash
# Bodies that nobody reads, endless loops, and links that lose large packets.
mutant unread-body net/socket/upload.go '!u.body.ended.Load()' 'false' ./internal/net/socket -run NoHandlerReads
mutant header-progress net/socket/limit.go 'headerStep = 512' 'headerStep = 1 << 30' ./internal/net/socket -run FirstTLSRecord
mutant spin-disk node/machine/spin.go ' && !constant(s.calling)' '' ./internal/node/machine -run EndlessLoop
mutant narrow-unseen net/liveness/narrow.go 't.setNarrow(node, true)' 't.setNarrow(node, false)' ./internal/sim/overload -run LosesLargePackets
mutant narrow-unwitnessed net/liveness/narrow.go 'return never' 'return 0' ./internal/sim/overload -run AllLoseLargePackets
mutant narrow-second-fault net/liveness/narrow.go 'o.unheard || o.deaf || o.narrow' 'o.narrow' ./internal/net/liveness -run NarrowLink
mutant wedged-call net/scatter/chase.go 'liveness.Quiet || wedged)' 'liveness.Quiet || wedged && false)' ./internal/net/scatter -run StandsStill
mutant halted-place net/scatter/chase.go 'd.Peers.Halted(c.node) {' 'false {' ./internal/net/scatter -run StandsStill
mutant post-behind net/socket/upload.go 'case u.body.conn.expectMore():' 'case false:' ./internal/net/socket -run CrowdedListener
mutant post-behind-express net/socket/direct.go ' && !d.hasMore()' '' ./internal/net/socket -run CrowdedListener
