package node

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
)

// standbyLimit bounds the requests that need no store.
const standbyLimit = 20 * time.Second

// ChangeStandby commits new orders, and returns where following then stands.
func (n *Node) ChangeStandby(ctx context.Context, c admin.StandbyChange) (_ *admin.Standby, err error) {
	stage, promotes := map[admin.Promotion]cluster.StandbyStage{
		admin.PromoteNewest: cluster.CatchingUp, admin.PromoteShown: cluster.Retreating, admin.PromoteAsIs: cluster.Releasing,
	}[c.Promote]
	switch {
	case promotes && c == admin.StandbyChange{Promote: c.Promote}:
		limited, cancel := n.cfg.Runtime.WithTimeout(ctx, standbyLimit)
		defer cancel()
		err = n.Backups.Promote(limited, stage)
	case c.From != "" && c.Promote == "":
		run := uint64(math.MaxUint64)
		if c.Era != "" {
			if run, err = strconv.ParseUint(c.Era, 10, 64); err != nil {
				return nil, cluster.Errorf(cluster.BadRequest, "era: %.40q is none that a cluster has given", c.Era)
			}
		}
		err = n.Backups.BeginFollowing(ctx, cluster.Standby{URL: c.From, Region: c.Region, Addressing: c.Addressing, Source: c.Cluster, Tokens: c.Tokens}, c.Overwrite, run)
	default:
		err = cluster.Errorf(cluster.BadRequest, `give either "from", or only "promote" as "newest", "shown" or "as_is"`)
	}
	if err != nil {
		return nil, err
	}
	return n.standbyOf(n.Control.Topology()), nil
}

// Standby returns where following stands.
func (n *Node) Standby(ctx context.Context) (*admin.Standby, error) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, standbyLimit)
	defer cancel()
	if _, err := n.Control.ReadCut(ctx); err != nil { // brings the latest topology
		return nil, err
	}
	return n.standbyOf(n.Control.Topology()), nil
}

func (n *Node) standbyOf(t *cluster.Topology) *admin.Standby {
	sb, era := t.Standby, strconv.FormatUint(t.Restore.Run, 10)
	if sb == nil {
		return &admin.Standby{Backup: t.Restore.Backup, LeftBehind: t.LeftBehind, Era: era}
	}
	s := &admin.Standby{
		From: sb.URL, Cluster: sb.Source, Tokens: sb.Tokens, Backup: sb.Shown.Backup, Lag: n.Backups.Lag(sb),
		Settled: sb.Settled && sb.ShowsSource(), Promoting: sb.Stage != cluster.Following, Trouble: sb.Trouble, Era: era,
	}
	if sb.Round != nil {
		s.Next = sb.Round.Goal.Backup
	}
	return s
}

// withStandby completes a status.
func (n *Node) withStandby(t *cluster.Topology, s *admin.Status) *admin.Status {
	if t.Standby != nil {
		if s.Standby = n.standbyOf(t); s.Standby.Trouble != "" {
			s.Problems = append(s.Problems, "the standby is held up: "+s.Standby.Trouble)
		}
	}
	return s
}

// doubtStandby comes before an override's heirs can answer. A control group that restarts does the same by itself.
func (n *Node) doubtStandby(ctx context.Context, p *overridePlan) error {
	if p.topology.Standby == nil || len(p.restarts) == 0 || slices.Contains(p.restarts, cluster.ControlGroup) {
		return nil
	}
	return n.Control.Edit(ctx, func(t *cluster.Topology) error {
		t.DoubtStandby(p.cut)
		return nil
	})
}
