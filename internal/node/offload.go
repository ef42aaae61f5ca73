package node

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/storage/offload"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/store"
)

// CacheFile has blocks of offloaded slices, in a node's directory.
const CacheFile = "offloaded.cache"

func (cfg *Config) getenv(name string) string {
	if cfg.Getenv == nil {
		return ""
	}
	return cfg.Getenv(name)
}

// openOffloadStore uses the node's own endpoint and credentials, as no request is there to bring any.
func (cfg *Config) openOffloadStore(at backups.Location) (store.Store, error) {
	if at = at.WithEnvironment(cfg.getenv); isBucket(at.URL) && (at.KeyID == "" || at.Secret == "") {
		return nil, cluster.Errorf(cluster.BadRequest, "offloading to S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of every node, since the cluster stores no credentials")
	}
	opened, err := store.OpenForQueries(at, cmp.Or(cfg.BackupFS, cfg.FS), cfg.Runtime)
	if err == nil && cfg.WrapOffloadStore != nil {
		opened = cfg.WrapOffloadStore(opened)
	}
	return opened, err
}

func isBucket(url string) bool { return strings.HasPrefix(strings.ToLower(url), "s3:") }

func (n *Node) newRemote(disk *space.Disk) *remote.Client {
	cfg := &n.cfg
	// The cache's index takes a 500th of its size in memory.
	usual := min(disk.Usage().Total/20, max(1<<30, 64*cfg.Memory.Heads))
	topology := func() *cluster.Topology {
		if !n.opened.Load() { // a holder answers calls before that
			return cfg.Topology
		}
		return n.Control.Topology()
	}
	return remote.New(remote.Config{
		Runtime: cfg.Runtime, Metrics: cfg.Metrics, Topology: topology, Open: cfg.openOffloadStore,
		FS: cfg.FS, CachePath: cfg.path(CacheFile), CacheBytes: cmp.Or(cfg.OffloadCache, usual), Disk: disk,
	})
}

func (n *Node) newOffload(peers *liveness.Table) *offload.Service {
	cfg := &n.cfg
	return offload.New(offload.Config{
		Runtime: cfg.Runtime, Net: n.Control.Router().Network(), Peers: peers, Control: n.Control, Home: n.Home, Files: n.Store, Remote: n.remote,
		Background: n.Background, Log: cfg.Log, Metrics: cfg.Metrics,
		Open: cfg.openOffloadStore, StoreFS: cmp.Or(cfg.BackupFS, cfg.FS), Dir: cfg.Dir, HasBackups: archive.Exists, FindBackups: archive.FindInside, Site: cfg.Site, Seeds: cfg.Seeds,
	})
}

// ChangeOffload commits new settings, and returns where offloading then stands.
func (n *Node) ChangeOffload(ctx context.Context, c admin.OffloadChange) (*admin.Offload, error) {
	own := backups.Location{}.WithEnvironment(n.cfg.getenv)
	if isBucket(c.To) && c.Endpoint != "" && strings.TrimSuffix(c.Endpoint, "/") != strings.TrimSuffix(own.Endpoint, "/") {
		return nil, cluster.Errorf(cluster.BadRequest, "nodes offload only to their own AWS_ENDPOINT_URL, and the command's differs: set it, with the credentials, on every node")
	}
	err := n.offload.Change(ctx, offload.Change{
		To:    cluster.OffloadStore{URL: c.To, Region: c.Region, Addressing: c.Addressing},
		After: c.After, DeleteAfter: c.DeleteAfter, Off: c.Off, TakeOver: c.TakeOver,
	})
	if err != nil {
		return nil, err
	}
	o, _ := n.surveyOffload(ctx, surveyLimit)
	return o, nil
}

// Offload returns where offloading stands, and whether anything is left to do.
// Given the mark of an earlier answer, it leaves out the slices that have come since.
func (n *Node) Offload(ctx context.Context, since string) (*admin.Offload, error) {
	mark, err := offload.ParseMark(since)
	if err != nil {
		return nil, err
	}
	if _, err := n.Control.ReadCut(ctx); err != nil { // brings the latest topology
		return nil, err
	}
	t := n.Control.Topology()
	o, p := n.surveyOffload(ctx, 5*surveyLimit)
	moved := o.DueFiles+o.RecalledFiles == 0
	var within *offload.Mark
	if t.Has(cluster.Version8) {
		if mark.Advance(t, p) && since != "" {
			moved, within, o.Leftovers = true, mark, 0
		}
		o.Mark = mark.String()
	}
	if len(o.Problems) > 0 || !moved {
		return o, nil
	}
	copies, err := n.offload.Leftovers(ctx, within)
	o.Leftovers += copies
	if o.Done = err == nil && o.Leftovers == 0; err != nil {
		o.Problems = append(o.Problems, err.Error())
	}
	return o, nil
}

func (n *Node) surveyOffload(ctx context.Context, limit time.Duration) (*admin.Offload, *offload.Progress) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, limit)
	defer cancel()
	o, settings := &admin.Offload{Former: []string{}, Problems: []string{}}, n.Control.Topology().Offload.Without(0)
	o.After, o.DeleteAfter = time.Duration(settings.After), time.Duration(settings.DeleteAfter)
	for _, at := range settings.Stores {
		if at.ID == settings.To {
			o.To = at.URL
		} else {
			o.Former = append(o.Former, at.URL)
		}
	}
	var (
		p, caches          *offload.Progress
		uncounted, unowned error
	)
	asks := []func(){
		func() { p, uncounted = n.offload.Progress(ctx) },
		func() { caches = n.offload.Caches(ctx) },
		func() { o.Shared, unowned = n.offload.Standing(ctx) },
	}
	_ = sched.Each(n.cfg.Runtime, len(asks), len(asks), func(i int) error { asks[i](); return nil })
	o.Files, o.Bytes, o.DueFiles, o.DueBytes, o.RecalledFiles, o.RecalledBytes = p.Files, p.Bytes, p.DueFiles, p.DueBytes, p.RecalledFiles, p.RecalledBytes
	o.Leftovers, o.CacheBytes, o.CacheHits, o.CacheMisses = p.Leftovers, caches.CacheBytes, caches.CacheHits, caches.CacheMisses
	if unowned != nil { // which is the cause of the rest
		o.Problems = append(o.Problems, unowned.Error())
	} else {
		o.Problems = append(append(o.Problems, p.Troubles...), caches.Troubles...)
	}
	if uncounted != nil {
		o.Problems = append(o.Problems, "some groups did not count their offloaded slices in time")
	}
	return o, p
}

// withOffload completes a status.
func (n *Node) withOffload(ctx context.Context, s *admin.Status) *admin.Status {
	if n.Control.Topology().Offload != nil {
		s.Offload, _ = n.surveyOffload(ctx, surveyLimit)
		s.Problems = append(s.Problems, s.Offload.Problems...)
	}
	return s
}
