package node

import (
	"cmp"
	"context"
	"math"

	"github.com/shardline/shardline/internal/backup"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/store"
)

func (n *Node) newBackups(peers *liveness.Table, disk *space.Disk) *backup.Service {
	cfg := &n.cfg
	return backup.New(backup.Config{
		Runtime: cfg.Runtime, Net: n.Control.Router().Network(), Peers: peers, Control: n.Control, Home: n.Home, Leaders: n.Leaders, Files: n.Store,
		Spool: backup.Spool{FS: cfg.FS, Dir: cfg.path(spoolDir), Space: disk}, Log: cfg.Log, Metrics: cfg.Metrics, Write: n.Writer.WriteAs,
		Background: n.Background, BufferBytes: cfg.Memory.Buffers,
		Open: func(at backups.Location) (store.Store, error) {
			return store.Open(at, cmp.Or(cfg.BackupFS, cfg.FS), cfg.Runtime)
		},
		CheckPlace: func(ctx context.Context, url string, in store.Store) error {
			return n.offload.CheckBackupPlace(ctx, url, in)
		},
		Stalled: func() bool { return n.Stuck() != nil || n.Store.ReadsStalled() },
		Site:    cfg.Site, Seeds: cfg.Seeds,
		Getenv: cfg.getenv, AnnounceRules: func(ctx context.Context, puts []*registry.Put) error { return n.Rules.Announce(ctx, puts) },
		Export: func(ctx context.Context, cut cluster.Cut, generation uint64, scope *chart.Scope, emit func(series.Series, []int64, []float64) error) error {
			scope.Snapshot = n.Query.TokenOf(cut, generation)
			return n.Query.Export(access.With(ctx, access.Unlimited), scope, func(string) error { return nil }, emit)
		},
		HasPoints: func(ctx context.Context) (bool, error) {
			scope := &chart.Scope{Start: math.MinInt64, End: math.MaxInt64, Kinds: series.NumbersAndText}
			if t := n.Control.Topology(); t.Standby != nil { // it may show nothing yet
				scope.Snapshot = n.Query.TokenOf(n.Control.KnownCut(), t.Generation())
			}
			_, found, err := n.Query.Series(access.With(ctx, access.Unlimited), scope, 1)
			return len(found) > 0, err
		},
	})
}
