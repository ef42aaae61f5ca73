# shellcheck shell=bash
mutant twin-admitted net/roster/roster.go '!t.nameless && in.Own != m.highest:' 'false:' ./internal/net/roster
mutant twin-stays-connected net/roster/roster.go $'r.fence(m)\n\tr.changes++' 'r.changes++' ./internal/net/transport -run LeaveAReplaced
mutant twin-forgotten net/roster/roster.go 'r.settle(id)' '' ./internal/net/roster
mutant twin-untold net/roster/roster.go 'append(r.cfg.Fellows(to), to)' '[]cluster.NodeID{to}' ./internal/net/roster
mutant twin-older-release net/roster/roster.go 'case t.nameless && named,' 'case' ./internal/net/roster
mutant twin-takes-back net/roster/run.go 'case highest.compareSeats(last) == 0:' 'case true:' ./internal/net/roster
mutant twin-report replication/consensus/reask.go 'clear(r.inquiry.reports)' '' ./internal/replication/consensus -run ReplacedProcess
mutant twin-beside-holder node/server/place.go 'if found.holder != "" {' 'if false {' ./internal/node/server -run OneThatAnswers
mutant removed-votes net/roster/roster.go 'case m.removed && t.votes:' 'case false:' ./internal/net/roster
mutant lane-former-address net/transport/lane.go 'go n.awaitMove(peer, dialled, hungUp)' '' ./internal/net/transport -run FormerAddress
mutant foreign-runs node/server/belongings.go 'b.runs.ClusterID != t.ClusterID' 'false' ./internal/node/server -run WhichMember
mutant foreign-log node/server/belongings.go 'b.hasLog && b.damage == nil' 'false' ./internal/node/server -run WhichMember
mutant topology-bad-sector replication/control/file.go 'errors.Is(err, syscall.EIO)' 'errors.Is(err, syscall.E2BIG)' ./internal/replication/control -run BadSector
mutant twin-of-older-release node/server/place.go 'at != "" && m.saved' 'false && m.saved' ./internal/node/server -run OlderReleaseReplaced
mutant twin-draws-calls node/server/lobby.go 'm != nil && m.runs.Elsewhere(n.ID, n.Addr)' 'm != nil && false' ./internal/node/server -run DrawsNoCalls
