# shellcheck shell=bash
# One history for each group: overrides, a sole voter's old disk, and replicas that contradict their group.
raft=./internal/replication/consensus whole=./internal/sim/promises
mutant superseded-leads replication/consensus/override.go 'return cluster.Leapt(last.Term, term) }' 'return false }' $raft -run OldMembership
mutant superseded-votes replication/consensus/restart.go ' || superseded(last, r.term)' '' $raft -run 'OldMembership'
mutant override-same-term replication/consensus/override.go 'max(r.promised, last.Term)' 'last.Term' $raft -run LatestOverride
mutant override-overtaken replication/consensus/override.go 'old.promised != s.Term || !superseded(last, s.Term) || cluster.Leapt(s.Term, old.term)' 'false' $raft -run LatestOverride
mutant override-one-survivor node/succession.go 'nodes[i], &b)' 'survivors.Winner(), &b)' $whole -run 'WakesInAnOverride|InterruptedOverride'
mutant override-sound node/override.go 'case survivors.CanElect(' 'case false && survivors.CanElect(' $whole -run OverrideSpares
mutant override-old-cut node/override.go 'return fmt.Errorf("%w; run the override again", err)' 'at = new(logIndex)' $whole -run NeverKeepsAnOldCut
mutant override-unfinished node/override.go 'n.finishOverride(ctx, cut, err, len(lost) == 0)' 'nil, err' $whole -run InterruptedOverride
mutant override-shun replication/consensus/override.go 'if now >= r.shunUntil {' 'if true {' $raft -run HeirGives
mutant lone-goes-on node/history.go 'return consensus.ErrOutgrown' 'return nil' $whole -run WronglyBelieved
mutant lone-disown replication/consensus/restart.go 'case rep.Last.Index > 0 &&' 'case false &&' $whole -run WronglyBelieved
mutant lone-newcomer replication/control/warden.go 'if s.awaitsNewcomer(t) {' 'if false {' $whole -run JoinerThatNeverCame
mutant diverged-follower replication/consensus/history.go 'if !agrees {' 'if false {' $raft -run AnotherHistory
mutant diverged-leader node/history.go 'return s.Leading && s.Applied < index' 'return s.Leading && false' $whole -run BehindTheCut
mutant behind-cut-seals storage/home/replica.go '_, err := r.svc.leader(r.group); err != nil' '!r.svc.Host.Status(r.group).Leading' $whole -run DoesNoUpkeep
mutant behind-cut-leads storage/home/service.go 'int(group) < len(cut) &&' 'false &&' $whole -run BehindTheCut
mutant unshown-old-index gateway/write/shown.go 'at.Index < p.Header.Sent ||' '' ./internal/gateway/write -run CutCannotShow
mutant unshown-overridden gateway/write/shown.go '&& cluster.Leapt(at.Index, cut[at.Group])' '&& false' ./internal/gateway/write -run CutCannotShow
mutant heir-awaits-removed node/succession.go 'return t.Node(id).State == cluster.Removed })' 'return false })' $whole -run HeirRestarts
mutant lone-topology replication/control/client.go 'len(t.Nodes) >= len(old.Nodes) ||' 'true ||' $whole -run TopologyThatALoneNodeMade
