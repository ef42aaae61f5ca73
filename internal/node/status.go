package node

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
)

const (
	surveyWidth = 64
	surveyLimit = 2 * time.Second
	// handOver is how long a healthy group may be between leaders.
	handOver = 100 * time.Millisecond
)

// groupSurvey is what a group's members say of it.
type groupSurvey struct {
	id      cluster.GroupID
	members []cluster.NodeID
	views   []route.Replica
	leader  int              // an index into members, or -1
	summary *leaders.Summary // nil if unknown
	lacking int              // side files, at the leader
}

func (n *Node) survey(ctx context.Context, t *cluster.Topology, summarize bool) []groupSurvey {
	ids := t.GroupIDs()
	groups := make([]groupSurvey, len(ids))
	_ = sched.Each(n.cfg.Runtime, len(ids), surveyWidth, func(i int) error {
		g := groupSurvey{id: ids[i], members: t.Group(ids[i]).Members(), leader: -1}
		for try := 0; try < 2 && g.leader < 0; try++ {
			if try > 0 {
				_ = sched.Sleep(ctx, n.cfg.Runtime, handOver)
			}
			g.views = n.Control.Router().Survey(ctx, g.members, g.id)
			for m, v := range g.views {
				if v.Leading && (g.leader < 0 || v.Term > g.views[g.leader].Term) {
					g.leader = m
				}
			}
		}
		if summarize && g.leader >= 0 && g.id != cluster.ControlGroup {
			ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, surveyLimit)
			defer cancel()
			if summary, err := n.Leaders.Summary(ctx, g.id); err == nil {
				g.summary = summary
			}
			g.lacking = n.Sides.Lacking(ctx, g.members[g.leader], g.id)
		}
		groups[i] = g
		return nil
	})
	return groups
}

func layoutOf(t *cluster.Topology) admin.Layout {
	return admin.Layout{ClusterID: strconv.FormatUint(t.ClusterID, 16), Slice: time.Duration(t.SliceNanos), Groups: len(t.Groups)}
}

// Writable returns the cluster's layout if every group has a leader.
func (n *Node) Writable(ctx context.Context) (admin.Layout, error) {
	t := n.Control.Topology()
	for _, g := range n.survey(ctx, t, false) {
		if g.leader < 0 {
			return admin.Layout{}, cluster.Errorf(cluster.Unavailable, "%s has no leader", consensus.GroupName(g.id))
		}
	}
	return layoutOf(t), nil
}

// Status surveys the cluster. It reports what it can, also when the control group is down.
func (n *Node) Status(ctx context.Context) *admin.Status {
	brief, cancel := n.cfg.Runtime.WithTimeout(ctx, surveyLimit)
	defer cancel()
	_, _ = n.Control.ReadCut(brief) // brings the latest topology; a failure shows in the survey
	silences, _ := n.Control.Silences(brief)
	t := n.Control.Topology()
	s := report(t, n.hear(ctx, t, silences), n.survey(ctx, t, true))
	n.addTroublesOfDead(ctx, t, s)
	s.Problems = append(s.Problems, n.Rules.Problems(ctx)...)
	if suspended, _ := n.hasSuspendedGrants(ctx); suspended { // a failure shows in the survey
		s.Problems = append(s.Problems, "named tokens and groups are suspended: check `shardline token list`, and run `shardline token resume`")
	}
	if why := n.unplaced(ctx, t); why != "" {
		s.Problems = append(s.Problems, why)
	}
	return n.withOffload(ctx, n.withStandby(t, s))
}

// addTroublesOfDead asks the nodes that count as dead, which are in no group's survey. One that still runs may know the cause.
func (n *Node) addTroublesOfDead(ctx context.Context, t *cluster.Topology, s *admin.Status) {
	var dead []cluster.NodeID
	for _, m := range t.Nodes {
		if m.State == cluster.Dead {
			dead = append(dead, m.ID)
		}
	}
	for i, view := range n.Control.Router().Survey(ctx, dead, cluster.ControlGroup) {
		for _, trouble := range view.Troubles {
			addOnce(s, t.Node(dead[i]).Name+" "+trouble)
		}
	}
}

func addOnce(s *admin.Status, problem string) {
	if !slices.Contains(s.Problems, problem) {
		s.Problems = append(s.Problems, problem)
	}
}

func report(t *cluster.Topology, heard []hearing, groups []groupSurvey) *admin.Status {
	s := &admin.Status{Layout: layoutOf(t), Version: t.Version, ClusterVersion: versionOf(t), Retention: retentionOf(t), Problems: []string{}}
	s.WantedGroups, s.Placement = placement.WantedGroups(t), placementOf(t)
	s.Problems = append(s.Problems, advice(t, heard, groups)...)
	if t.Restore.Unfinished {
		s.Problems = append(s.Problems, "the restore of backup "+t.Restore.Backup+" is unfinished")
	}
	s.Problems = append(s.Problems, unfinishedRenames(t)...)
	for i, m := range t.Nodes {
		ns := admin.NodeStatus{ID: uint32(m.ID), Name: m.Name, HTTP: m.HTTP, Addr: m.Addr, Domain: m.Domain, State: m.State.String()}
		ns.Silence, ns.Awaited, ns.Cell = heard[i].silence, m.IsAwaited(), placement.CellOfNode(t, m.ID)+1
		if m.State == cluster.Active && heard[i].silent {
			ns.State = "silent"
		}
		if m.State == cluster.Dead {
			s.Problems = append(s.Problems, m.Name+" is dead")
		} else if m.State != cluster.Removed && heard[i].silent {
			s.Problems = append(s.Problems, fmt.Sprintf("%s has been silent for %s", m.Name, ns.Silence.Round(time.Second)))
		}
		s.Nodes = append(s.Nodes, ns)
	}
	_, child, splitting := t.Newborn()
	for _, g := range groups {
		problems := len(s.Problems)
		s.Replicas = append(s.Replicas, reportGroup(s, t, g))
		if splitting && g.id == child { // whatever holds it up shows in its parent
			s.Problems, s.Moving = s.Problems[:problems], s.Moving+1
		}
	}
	s.Nodes = slices.DeleteFunc(s.Nodes, func(ns admin.NodeStatus) bool { return ns.State == cluster.Removed.String() })
	return s
}

// reportGroup also adds the group's share to the nodes' figures, and its problems.
func reportGroup(s *admin.Status, t *cluster.Topology, g groupSurvey) admin.GroupStatus {
	layout := t.Group(g.id)
	gs := admin.GroupStatus{Name: consensus.GroupName(g.id), Replicas: names(t, layout.Replicas), Leaving: names(t, layout.Leaving)}
	problem := func(format string, args ...any) {
		s.Problems = append(s.Problems, gs.Name+" "+fmt.Sprintf(format, args...))
	}
	for m, v := range g.views {
		ns := &s.Nodes[g.members[m]-1]
		ns.Replicas++
		for _, trouble := range v.Troubles {
			addOnce(s, ns.Name+" "+trouble)
		}
		if v.CaughtUp && slices.Contains(v.Voters, g.members[m]) { // no write waits for a learner
			gs.Running++
		}
		if g.leader >= 0 && v.Running {
			ns.Lag = max(ns.Lag, g.views[g.leader].Commit-min(v.Applied, g.views[g.leader].Commit))
		}
	}
	s.Moving += int64(len(layout.Leaving))
	want := placement.WantedReplicas(t, g.id)
	if slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool { return n.State == cluster.Dead }) { // the control group does not grow meanwhile
		want = min(want, cluster.Copies)
	}
	if want = max(want, len(layout.Replicas)); gs.Running < want {
		problem("has %d of %d replicas", gs.Running, want)
	} else if g.leader >= 0 {
		if _, unspread := placement.Unspread(t, g.id, g.views[g.leader].Voters); unspread {
			problem("has too many of its replicas in one failure domain")
		}
	}
	if g.leader < 0 {
		problem("has no leader")
		return gs
	}
	leader := &s.Nodes[g.members[g.leader]-1]
	gs.Leader = leader.Name
	leader.Leads++
	sum := g.summary
	if sum == nil {
		if g.id != cluster.ControlGroup {
			problem("did not count its files in time")
		}
		return gs
	}
	gs.Counted, gs.Series, gs.HeadPoints, gs.SealedPoints = true, sum.Series-sum.ForeignSeries, sum.HeadPoints, sum.SealedPoints-sum.ForeignPoints
	gs.Files, gs.FileBytes, gs.ShortFiles, gs.MisplacedFiles = sum.Files, sum.FileBytes, sum.ShortFiles, sum.MisplacedFiles
	s.Moving += sum.MisplacedFiles
	s.UnfinishedBytes += sum.UnfinishedBytes
	s.UnsummedFiles += int64(g.lacking)
	if sum.ShortFiles > 0 {
		problem("has %d files short of copies", sum.ShortFiles)
	}
	if sum.RoomlessSeries > 0 {
		problem("keeps the expired text of %d series on disk, as its index has no room for their spared values: raise --memory, or delete that time", sum.RoomlessSeries)
	}
	if sum.CrowdedFiles > 0 {
		problem("has %d files with too many of their copies in one failure domain", sum.CrowdedFiles)
	}
	for _, name := range names(t, sum.ShortDisks) {
		addOnce(s, "the disk of "+name+" is nearly full")
	}
	for id, size := range sum.BytesByNode {
		if id >= 1 && id <= len(s.Nodes) {
			s.Nodes[id-1].Bytes += size
		}
	}
	return gs
}

func names(t *cluster.Topology, ids []cluster.NodeID) []string {
	list := make([]string, len(ids))
	for i, id := range ids {
		list[i] = t.Node(id).Name
	}
	return list
}
