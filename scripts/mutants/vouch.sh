# shellcheck shell=bash
mutant log-unvouched node/node.go 'MayBeAlone: cfg.mayBeAlone(),' '' ./internal/sim/promises -run KeepsAnUnreadableLog
mutant checkpoint-unvouched replication/consensus/lifecycle.go 'if h.votesAlone(stored) {' 'if false {' ./internal/replication/consensus -run PeersWord
mutant any-report-vouches replication/consensus/vouch.go ' && rep.vouches(c.self)' '' ./internal/replication/consensus -run PeersWord
mutant vouch-after-reign replication/consensus/vouch.go ' && !rep.Reigned' '' ./internal/replication/consensus -run AReignStoppedStillVouches
