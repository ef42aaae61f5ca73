package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/route"
)

const (
	// electionGrace lets groups that can still elect a leader do so.
	electionGrace = 2 * time.Second
	// overrideLimit bounds an override that has begun to change groups, which it finishes though its caller leaves.
	overrideLimit = 30 * time.Second
)

// Override removes the lost nodes, and restarts each group that can have no leader without them from its most
// advanced replica. It is safe to repeat, also while it runs.
//
// All nodes pass it to the same one, so that a second finds the groups working. If two run all the same, each replica
// obeys only the later: see consensus.Host.Supersede.
func (n *Node) Override(ctx context.Context, req admin.Override) (*admin.Overridden, error) {
	if len(req.Lost) == 0 {
		return nil, cluster.Errorf(cluster.BadRequest, "lost names no node")
	}
	reply, err := methodOverride.Call(ctx, n.cfg.Net, n.overseer(ctx, req.Lost), &nameList{Names: req.Lost})
	if err != nil {
		return nil, err
	}
	result := &admin.Overridden{Groups: append([]string{}, reply.Names...), RetentionSuspended: len(n.Control.Topology().Suspended) > 0}
	suspended, doubt := n.hasSuspendedGrants(ctx)
	result.TokensSuspended = suspended || doubt != nil
	if reply.Stayed {
		result.Stayed = req.Lost
	}
	return result, nil
}

func (n *Node) hasSuspendedGrants(ctx context.Context) (bool, error) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, standingLimit)
	defer cancel()
	upTo := n.Control.Topology().SuspendedGrants
	if upTo == 0 {
		return false, nil
	}
	grants, err := n.Leaders.ReadTable(ctx, registry.Grants)
	return err == nil && registry.HasSuspended(grants.Items(), upTo), err
}

// overseer returns the first member that is not named and can run an override.
func (n *Node) overseer(ctx context.Context, lost []string) cluster.NodeID {
	members := n.Control.Topology().Nodes
	for _, m := range members[:min(len(members), int(n.cfg.Net.Self())-1)] {
		if m.State == cluster.Removed || m.State == cluster.Dead || slices.Contains(lost, m.Name) {
			continue
		}
		if _, err := n.askStanding(ctx, m.ID, cluster.ControlGroup); err == nil {
			return m.ID
		}
	}
	return n.cfg.Net.Self()
}

func (n *Node) oversee(ctx context.Context, names *nameList) (*nameList, error) {
	if err := n.overseeing.Acquire(ctx, n.cfg.Runtime); err != nil {
		return nil, err
	}
	defer n.overseeing.Release()
	lost, cut, err := n.findLost(ctx, names.Names)
	if errors.Is(err, errAnswers) {
		n.pardon(ctx, names.Names, lost)
		return n.finishOverride(ctx, cut, err, len(lost) == 0)
	} else if err != nil {
		return nil, err
	}
	n.overridden.Store(true)
	restarted, err := n.override(ctx, lost, cut, false)
	if err != nil {
		return nil, err
	}
	return &nameList{Names: n.groupNames(restarted)}, nil
}

// groupNames returns them in order, and each once.
func (n *Node) groupNames(groups []cluster.GroupID) (names []string) {
	for _, id := range n.Control.Topology().GroupIDs() {
		if slices.Contains(groups, id) {
			names = append(names, consensus.GroupName(id))
		}
	}
	return names
}

// finishOverride frees the groups that an interrupted override has left with no membership, when the lost nodes have
// come back since. If there are none, or a named node is still lost and so is left to be removed, the refusal stands.
func (n *Node) finishOverride(ctx context.Context, cut cluster.Cut, refusal error, allAnswer bool) (*nameList, error) {
	switch restarted, err := n.override(ctx, nil, cut, true); {
	case len(restarted) == 0:
		return nil, cluster.Errorf(cluster.BadRequest, "%v", refusal)
	case err != nil:
		return nil, cluster.Errorf(cluster.BadRequest, "%v; an earlier override is unfinished: %v", refusal, err)
	case !allAnswer:
		return nil, cluster.Errorf(cluster.BadRequest, "%v; %d groups that an unfinished override had stopped were restarted", refusal, len(restarted))
	default:
		return &nameList{Names: n.groupNames(restarted), Stayed: true}, nil
	}
}

// override returns the groups that it set out to restart. With resume, it does nothing unless another was interrupted.
func (n *Node) override(ctx context.Context, lost []cluster.NodeID, cut cluster.Cut, resume bool) ([]cluster.GroupID, error) {
	t := n.Control.Topology()
	p := &overridePlan{
		topology: t, cut: cut.Union(make(cluster.Cut, len(t.Groups))), lost: lost, abandoned: slices.Clone(lost),
		survivors: map[cluster.GroupID]consensus.Survivors{},
	}
	groups := n.survey(ctx, t, false)
	if !resume && slices.ContainsFunc(groups, func(g groupSurvey) bool { return !g.worksWithout(lost) }) {
		_ = sched.Sleep(ctx, n.cfg.Runtime, electionGrace)
		groups = n.survey(ctx, t, false)
	}
	for _, g := range groups {
		if err := n.plan(ctx, p, g); err != nil {
			return nil, err
		}
	}
	if err := ctx.Err(); err != nil || resume && !p.interrupted {
		return nil, err
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(context.WithoutCancel(ctx), overrideLimit)
	defer cancel()
	err := n.restartGroups(ctx, p)
	if errors.Is(err, errJustBorn) {
		more, err := n.override(ctx, lost, p.cut, false)
		return append(p.restarts, more...), err
	}
	if err == nil {
		err = n.noteOverride(ctx)
	}
	if err == nil && p.noHeirs != nil {
		err = cluster.Errorf(cluster.BadRequest, "%v\nthe other groups work; start a lost node on a copy of its directory, and override the rest", p.noHeirs)
	} else if err == nil {
		err = n.abandon(ctx, lost)
		n.settleHeirs(ctx, p.restarts)
		n.awaitDropped(ctx, lost)
	}
	return p.restarts, err
}

// overridePlan is what one override does.
type overridePlan struct {
	topology        *cluster.Topology
	cut             cluster.Cut
	lost, abandoned []cluster.NodeID // abandoned are those of them that leave as the control group restarts

	restarts  []cluster.GroupID
	survivors map[cluster.GroupID]consensus.Survivors // of those
	unborn    []cluster.GroupID
	heirless  []cluster.GroupID
	noHeirs   error // names those

	interrupted bool // an earlier override has left a group with no membership
}

// plan decides what becomes of a group. It changes nothing.
func (n *Node) plan(ctx context.Context, p *overridePlan, g groupSurvey) error {
	t := p.topology
	if isUnborn(t, g) {
		p.unborn = append(p.unborn, g.id)
		return nil
	}
	if g.worksWithout(p.lost) {
		return nil
	}
	survivors := consensus.Survivors{}
	for _, id := range g.members {
		if slices.Contains(p.lost, id) || t.Node(id).State == cluster.Removed {
			continue
		}
		reply, err := n.askStanding(ctx, id, g.id)
		if err != nil || !reply.Running {
			return cluster.Errorf(cluster.BadRequest, "%s also waits for %s: start it, on this release, or name it as lost", consensus.GroupName(g.id), t.Node(id).Name)
		}
		survivors[id] = reply.Standing
	}
	p.interrupted = p.interrupted || survivors.Interrupted()
	switch {
	case survivors.CanElect(len(survivors) == len(g.members)):
	case survivors.Winner() != 0:
		p.restarts, p.survivors[g.id] = append(p.restarts, g.id), survivors
	case g.id == cluster.ControlGroup:
		return errNoCopy(g.id)
	default: // Its nodes stay members, so that one can come back from a backup.
		p.abandoned = slices.DeleteFunc(p.abandoned, func(id cluster.NodeID) bool { return slices.Contains(g.members, id) })
		p.heirless, p.noHeirs = append(p.heirless, g.id), errors.Join(p.noHeirs, errNoCopy(g.id))
	}
	return nil
}

func errNoCopy(group cluster.GroupID) error {
	return fmt.Errorf("%s has no replica left", consensus.GroupName(group))
}

var errJustBorn = errors.New("a group has just been born, perhaps with lost voters")

// restartGroups begins with the home groups, which leap past every index that a cut can name. The control group then
// starts from what their leaders have committed. So the cut neither goes backwards nor points past a log.
func (n *Node) restartGroups(ctx context.Context, p *overridePlan) error {
	if err := n.doubtStandby(ctx, p); err != nil {
		return err
	}
	if err := n.suspendGrants(ctx, p); err != nil {
		return err
	}
	rt, t := n.cfg.Runtime, p.topology
	err := sched.Each(rt, len(t.Groups), surveyWidth, func(g int) error {
		heir, err := n.supersede(ctx, p, cluster.GroupID(g))
		if err != nil {
			return err
		}
		return n.crown(ctx, p, heir)
	})
	if err != nil {
		return err
	}
	heir, err := n.supersede(ctx, p, cluster.ControlGroup) // first, so that it covers nothing after the leaders are asked
	if err != nil {
		return err
	}
	positions := make([]cluster.Position, len(t.Groups))
	err = sched.Each(rt, len(t.Groups), surveyWidth, func(i int) error {
		g := cluster.GroupID(i)
		if slices.Contains(p.unborn, g) || slices.Contains(p.heirless, g) {
			return nil
		}
		at, err := n.committed(ctx, g)
		if err != nil {
			return fmt.Errorf("%w; run the override again", err)
		}
		p.cut[g] = max(p.cut[g], at.Index)
		positions[g] = cluster.Position{Group: g, Index: p.cut[g], Term: at.Term}
		return nil
	})
	if err != nil {
		return err
	}
	if parent, child, splitting := t.Newborn(); splitting {
		at, err := n.Leaders.Position(ctx, parent, p.cut[parent])
		switch {
		case err != nil:
			return err
		case at.Split == nil || at.Split.Child != child:
			p.cut, positions = p.cut[:child], positions[:child]
		default:
			p.cut[child], positions[parent].Split = max(p.cut[child], at.Split.Index), at.Split
		}
	}
	if heir.node != 0 {
		if err := n.recallPlacement(ctx, p); err != nil {
			return err
		}
	}
	if err := n.crown(ctx, p, heir); err != nil {
		return err
	}
	if heir.node == 0 { // or it has started from that cut
		err = n.Control.Cover(ctx, slices.DeleteFunc(positions, func(at cluster.Position) bool { return at.Index == 0 }))
	}
	if err == nil && len(p.unborn) > 0 && len(p.cut) == len(t.Groups) { // its replicas start now that the cut has it
		return errJustBorn
	}
	return err
}

// suspendGrants returns once no node takes a token whose revocation the registry's heir may lack. A control group that
// restarts sees to that itself, and gives no lease until then.
func (n *Node) suspendGrants(ctx context.Context, p *overridePlan) error {
	if !slices.Contains(p.restarts, registry.Group) || slices.Contains(p.restarts, cluster.ControlGroup) {
		return nil
	}
	cut, err := n.Control.ReadCut(ctx)
	if err != nil {
		return err
	}
	err = n.Control.Edit(ctx, func(t *cluster.Topology) error {
		registry.SuspendGrants(t, cut)
		return nil
	})
	if err != nil {
		return err
	}
	return sched.Sleep(ctx, n.cfg.Runtime, registry.RevocationTime)
}

// noteOverride records that any entry from before now may have been lost.
func (n *Node) noteOverride(ctx context.Context) error {
	cut, err := n.Control.ReadCut(ctx)
	if err != nil {
		return err
	}
	return n.Control.Edit(ctx, func(t *cluster.Topology) error {
		t.OverrideClock = max(t.OverrideClock, cut.Clock())
		return nil
	})
}

// abandon removes the lost nodes, and tells every node at once. One that did not know would go on asking them, if they woke.
func (n *Node) abandon(ctx context.Context, lost []cluster.NodeID) error {
	err := n.Control.Edit(ctx, func(t *cluster.Topology) error {
		control.Abandon(t, lost)
		return nil
	})
	if err != nil {
		return err
	}
	members := n.Control.Topology().Nodes
	return sched.Each(n.cfg.Runtime, len(members), surveyWidth, func(i int) error {
		if members[i].State != cluster.Removed {
			ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, standingLimit)
			defer cancel()
			_ = n.Control.Tell(ctx, members[i].ID) // one that is down hears of it when it is back
		}
		return nil
	})
}

// awaitDropped gives the groups that were not restarted time to drop their lost voters. Until then, one more restart may stop them.
func (n *Node) awaitDropped(ctx context.Context, lost []cluster.NodeID) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, leaderLimit)
	defer cancel()
	hasLost := func(g groupSurvey) bool {
		return g.leader >= 0 && slices.ContainsFunc(g.views, func(v route.Replica) bool {
			return slices.ContainsFunc(v.Voters, func(id cluster.NodeID) bool { return slices.Contains(lost, id) })
		})
	}
	for ctx.Err() == nil && slices.ContainsFunc(n.survey(ctx, n.Control.Topology(), false), hasLost) {
		_ = sched.Sleep(ctx, n.cfg.Runtime, handOver)
	}
}

// isUnborn reports whether a group is a child that no node runs yet.
func isUnborn(t *cluster.Topology, g groupSurvey) bool {
	_, child, splitting := t.Newborn()
	return splitting && g.id == child && !slices.ContainsFunc(g.views, func(v route.Replica) bool { return v.Running })
}

// worksWithout reports whether the group has a leader that keeps its majority. One that has just lost it does not yet know,
// and nor does one that an unfinished override has not reached.
func (g groupSurvey) worksWithout(lost []cluster.NodeID) bool {
	if g.leader < 0 || slices.Contains(lost, g.members[g.leader]) {
		return false
	}
	leader := g.views[g.leader]
	left := slices.DeleteFunc(slices.Clone(leader.Voters), func(id cluster.NodeID) bool { return slices.Contains(lost, id) })
	return len(left) > len(leader.Voters)/2 && !slices.ContainsFunc(g.views, func(v route.Replica) bool { return cluster.Leapt(leader.Term, v.Term) })
}

var errAnswers = errors.New("is not lost: it answers")

// findLost returns the named nodes that are silent, and errAnswers if any is not. It gathers the newest topology and cut that any node knows.
func (n *Node) findLost(ctx context.Context, names []string) (lost []cluster.NodeID, cut cluster.Cut, err error) {
	t := n.Control.Topology()
	cuts, answers := make([]cluster.Cut, len(t.Nodes)), make([]bool, len(t.Nodes))
	_ = sched.Each(n.cfg.Runtime, len(t.Nodes), surveyWidth, func(i int) error {
		ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, surveyLimit)
		defer cancel()
		cut, err := n.Control.Poll(ctx, t.Nodes[i].ID)
		cuts[i], answers[i] = cut, err == nil
		return nil
	})
	for _, known := range cuts {
		cut = cut.Union(known)
	}
	for _, name := range names {
		member, ok := lastNamed(t, name)
		if !ok {
			return nil, nil, cluster.Errorf(cluster.BadRequest, "no node is named %q", name)
		}
		if answers[member.ID-1] && member.State != cluster.Removed {
			err = cmp.Or(err, fmt.Errorf("%s %w", name, errAnswers))
			continue
		}
		lost = append(lost, member.ID)
	}
	return lost, cut, err
}
