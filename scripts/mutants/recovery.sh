# shellcheck shell=bash
mutant reign-any-cover replication/control/state.go 's.topology != nil && s.topology.Outdated(p)' 'false' ./internal/replication/control -run BeforeAReign
mutant reign-cover-succeeds replication/control/client.go 'c.Topology().Outdated); i >= 0' 'c.Topology().Outdated); false' ./internal/sim/promises -run ReignHasLost
mutant reign-any-log node/reigns.go '!n.Host.Holds(*confirmed)' 'false' ./internal/sim/promises -run OnlyCopyOfAConfirmed
mutant reign-checked-once node/reigns.go 'err != nil { // only now' 'false && err != nil { // only now' ./internal/sim/promises -run OvertakesAClaim
mutant reign-any-term replication/consensus/reigns.go 's.at(index).Term == at.Term' 'true' ./internal/replication/consensus -run LogHolds
mutant reign-no-terms replication/control/state.go 's.terms[p.Group] = p.Term' '' ./internal/sim/promises -run AfterAPowerCut
mutant reign-early-terms replication/control/state.go ' && s.topology.Has(cluster.Version5)' '' ./internal/replication/control -run VersionRises
mutant reign-two-claims replication/control/reigns.go 't.Reign(group).Term != c.Former ||' '' ./internal/replication/control -run TwoClaims
mutant reign-unheard node/replicas.go 'n.Host.Outdate(id, t.Reign(id).Term)' '' ./internal/sim/promises -run HeirNeverComes
mutant reign-old-index storage/state/labels.go '!cluster.Leapt(index, s.Applied)' 'true' ./internal/storage/state -run HasNoTerm
mutant reign-deletes storage/home/inventory.go 'r.makeFinal(ctx, reply.Applied) != nil' 'false' ./internal/sim/promises -run EntryThatMayBeLost
mutant reign-early-child node/replicas.go 'int(child) >= len(cut) || cluster.Leapt(n.Host.Status(parent).Applied, cut[parent])' 'len(cut) < 0' \
  ./internal/sim/promises -run SplitThatMayBeLost
mutant reign-false-child node/replicas.go ' || cluster.Leapt(n.Host.Status(parent).Applied, cut[parent])' '' ./internal/sim/promises -run SplitThatMayBeLost
mutant heir-writes-alone replication/consensus/leader.go '!r.awaitsSecond()' 'true' ./internal/sim/promises -run ConfirmsNothingAlone
mutant heir-covers-alone replication/control/service.go 's.cfg.Host.Status(cluster.ControlGroup).AwaitsSecond' 'false' ./internal/sim/promises -run ConfirmsNothingAlone
mutant dead-voter-stays replication/placement/rebuilds.go 'dropped := Drop(p.t, id, old)' 'dropped := false' ./internal/sim/promises -run DeadVoterIsDropped
mutant stop-drops-nobody node/stop.go 'n.dropDeadVoter(ctx)' '' ./internal/sim/promises -run DeadVoterIsDropped
mutant shutdown-drops node/drop.go ' && !n.stopping.Load()' '' ./internal/sim/promises -run StopTogether
mutant five-in-one-domain replication/placement/voters.go 'sizes[n.Domain] <= ControlVoters/2' 'true' ./internal/replication/placement -run FiveVoters
mutant five-drop replication/placement/voters.go 'len(t.Control.Replicas) > cluster.Copies || ' '' ./internal/replication/placement -run DropsADeadOne
mutant restarted-voter-suffices replication/consensus/restart.go '!heard || rep.Silent || q.lacksData(node)' '!heard || rep.Silent && false || q.lacksData(node)' \
  ./internal/replication/consensus -run VotersAtWork
mutant reign-in-override node/reigns.go 'if reply.Overriding {' 'if false {' ./internal/sim/promises -run MiddleOfAnOverride
