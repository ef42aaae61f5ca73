package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/route"
)

//go:generate go tool msgp -file override.go -o override_gen.go -io=false -tests=false -unexported
//msgp:vartuple revival logEnd
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// electionGrace lets groups that can still elect a leader do so.
const electionGrace = 2 * time.Second

// revival asks a node to restart a group from its replica.
type revival struct {
	Group    cluster.GroupID
	Topology cluster.Topology
	Cut      cluster.Cut
	Lost     []cluster.NodeID
}

// logEnd is the position of a replica's last entry.
type logEnd struct{ Term, Index uint64 }

var (
	methodRevive = rpc.NewMethod[revival, rpc.Empty]("node.Revive")
	methodLogEnd = rpc.NewMethod[route.Question, logEnd]("node.LogEnd")
)

// Override removes the lost nodes, and restarts each group that has no leader without them from its most
// advanced replica. It is safe to repeat after a failure.
//
// Home groups go first, and leap past every index that a cut can name. The control group then starts from
// their committed positions. So the cut neither goes backwards nor points past a log.
func (n *Node) Override(ctx context.Context, req admin.Override) (*admin.Overridden, error) {
	lost, cut, err := n.findLost(ctx, req.Lost)
	if err != nil {
		return nil, err
	}
	t := n.Control.Topology()
	cut = cut.Union(make(cluster.Cut, len(t.Groups)))
	groups := n.survey(ctx, t, false)
	if slices.ContainsFunc(groups, func(g groupSurvey) bool { return !g.worksWithout(lost) }) {
		_ = sched.Sleep(ctx, n.cfg.Runtime, electionGrace)
		groups = n.survey(ctx, t, false)
	}
	heirs, noHeirs, abandoned := map[cluster.GroupID]cluster.NodeID{}, error(nil), slices.Clone(lost)
	for _, g := range groups {
		if g.worksWithout(lost) || isUnborn(t, g) {
			continue
		}
		heirs[g.id], err = n.chooseHeir(ctx, t, g, lost)
		if errors.Is(err, errNoCopy) && g.id != cluster.ControlGroup {
			// Its nodes stay members, so that one can come back from a backup.
			abandoned = slices.DeleteFunc(abandoned, func(id cluster.NodeID) bool { return slices.Contains(g.members, id) })
			noHeirs = errors.Join(noHeirs, err)
		} else if err != nil {
			return nil, err
		}
	}
	result := &admin.Overridden{Groups: []string{}}
	revive := func(id cluster.GroupID) error {
		if heirs[id] == 0 {
			return nil
		}
		if _, err := methodRevive.Call(ctx, n.cfg.Net, heirs[id], &revival{id, *t, slices.Clone(cut), abandoned}); err != nil {
			return fmt.Errorf("restart %s on %s: %w", consensus.GroupName(id), t.Node(heirs[id]).Name, err)
		}
		return nil
	}
	if err := sched.Each(n.cfg.Runtime, len(t.Groups), surveyWidth, func(g int) error { return revive(cluster.GroupID(g)) }); err != nil {
		return nil, err
	}
	var positions []cluster.Position
	for _, g := range n.survey(ctx, t, false)[1:] {
		for _, v := range g.views {
			cut[g.id] = max(cut[g.id], v.Commit)
		}
		positions = append(positions, cluster.Position{Group: g.id, Index: cut[g.id]})
	}
	for _, id := range t.GroupIDs() {
		if heirs[id] != 0 {
			result.Groups = append(result.Groups, consensus.GroupName(id))
		}
	}
	if parent, child, splitting := t.Newborn(); splitting {
		at, err := n.Leaders.Position(ctx, parent, cut[parent])
		switch {
		case err != nil:
			return nil, err
		case at.Split == nil || at.Split.Child != child:
			cut, positions = cut[:child], positions[:child]
		case isUnborn(t, groups[1+child]): // it has just been born, perhaps with lost voters
			return n.overrideAgain(ctx, req, result)
		default:
			positions[parent].Split = at.Split
		}
	}
	if err := revive(cluster.ControlGroup); err != nil {
		return nil, err
	}
	if err := n.Control.Cover(ctx, positions); err != nil {
		return nil, err
	}
	if noHeirs != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "%v\nthe other groups work; start a lost node on a copy of its directory, and override the rest", noHeirs)
	}
	return result, n.Control.Edit(ctx, func(t *cluster.Topology) error {
		control.Abandon(t, lost)
		return nil
	})
}

// isUnborn reports whether a group is a child that no node runs yet.
func isUnborn(t *cluster.Topology, g groupSurvey) bool {
	_, child, splitting := t.Newborn()
	return splitting && g.id == child && !slices.ContainsFunc(g.views, func(v route.Replica) bool { return v.Running })
}

func (n *Node) overrideAgain(ctx context.Context, req admin.Override, first *admin.Overridden) (*admin.Overridden, error) {
	second, err := n.Override(ctx, req)
	if second != nil {
		second.Groups = append(slices.DeleteFunc(first.Groups, func(name string) bool { return slices.Contains(second.Groups, name) }), second.Groups...)
	}
	return second, err
}

// worksWithout reports whether the group has a leader that keeps its majority. One that has just lost it does not yet know.
func (g groupSurvey) worksWithout(lost []cluster.NodeID) bool {
	if g.leader < 0 {
		return false
	}
	voters := g.views[g.leader].Voters
	left := slices.DeleteFunc(slices.Clone(voters), func(id cluster.NodeID) bool { return slices.Contains(lost, id) })
	return len(left) > len(voters)/2
}

// findLost checks that the named nodes are silent. It gathers the newest topology and cut that any node knows.
func (n *Node) findLost(ctx context.Context, names []string) (lost []cluster.NodeID, cut cluster.Cut, err error) {
	if len(names) == 0 {
		return nil, nil, cluster.Errorf(cluster.BadRequest, "lost names no node")
	}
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
		if answers[member.ID-1] {
			return nil, nil, cluster.Errorf(cluster.BadRequest, "%s is not lost: it answers", name)
		}
		lost = append(lost, member.ID)
	}
	return lost, cut, nil
}

var errNoCopy = errors.New("has no replica left")

// chooseHeir returns the surviving replica of a leaderless group whose log would win an election.
func (n *Node) chooseHeir(ctx context.Context, t *cluster.Topology, g groupSurvey, lost []cluster.NodeID) (heir cluster.NodeID, err error) {
	var best logEnd
	for i, id := range g.members {
		if slices.Contains(lost, id) || t.Node(id).State == cluster.Removed {
			continue
		}
		if !g.views[i].Running {
			return 0, cluster.Errorf(cluster.BadRequest, "%s also waits for %s: start it, or name it as lost", consensus.GroupName(g.id), t.Node(id).Name)
		}
		end, err := methodLogEnd.Call(ctx, n.cfg.Net, id, &route.Question{Group: g.id})
		if err != nil {
			return 0, err
		}
		if end.Term > best.Term || end.Term == best.Term && end.Index > best.Index {
			heir, best = id, *end
		}
	}
	if heir == 0 {
		return 0, fmt.Errorf("%s %w", consensus.GroupName(g.id), errNoCopy)
	}
	return heir, nil
}

func (n *Node) logEnd(_ context.Context, q *route.Question) (*logEnd, error) {
	term, index := n.Host.LogEnd(q.Group)
	return &logEnd{term, index}, nil
}

func (n *Node) revive(ctx context.Context, r *revival) (*rpc.Empty, error) {
	if err := n.changing.Acquire(ctx, n.cfg.Runtime); err != nil {
		return nil, err
	}
	defer n.changing.Release()
	var err error
	if r.Group == cluster.ControlGroup {
		err = n.service.Override(ctx, &control.Recovery{Topology: &r.Topology, Cut: r.Cut, Lost: r.Lost})
	} else {
		err = n.Host.Override(ctx, r.Group, r.Cut[r.Group])
	}
	g := n.Control.Topology().Group(r.Group)
	n.Host.SetMembers(r.Group, g.Replicas, g.Leaving)
	return &rpc.Empty{}, err
}
