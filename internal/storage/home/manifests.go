package home

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// A node's cache of manifests takes so many bytes, or such a share of the heads' memory if that is more.
	manifestCacheBytes, manifestCacheShare = 4 << 20, 8
	// manifestWidth is how many manifests one task reads or writes at once.
	manifestWidth  = 8
	choreCacheLife = 5 * time.Second
)

// manifestKey leaves out the group, since a child has its parent's files.
type manifestKey struct {
	job, checksum uint64
	seq           uint32
}

func keyOf(ref *cluster.FileRef) manifestKey {
	return manifestKey{ref.ID.Job, ref.Checksum, ref.ID.Seq}
}

// manifestCache has manifests, and under a slice's key what was read in place of one.
type manifestCache = cache.Cache[manifestKey, *state.Manifest]

// manifestCaches are a node's. Chores go through all of history, as after each restart. So they have a small cache of
// their own, which leaves that of the requests alone, and is emptied once they are done.
type manifestCaches struct {
	requests *manifestCache
	chores   atomic.Pointer[manifestCache]
	choresAt atomic.Int64 // the time.Duration of its last use
}

func newManifestCache(headBytes int64) *manifestCache {
	return cache.New[manifestKey, *state.Manifest](max(manifestCacheBytes, headBytes/manifestCacheShare))
}

func (c *manifestCaches) forChore(now time.Duration) *manifestCache {
	c.choresAt.Store(int64(now))
	for {
		if chores := c.chores.Load(); chores != nil {
			return chores
		}
		c.chores.CompareAndSwap(nil, newManifestCache(0))
	}
}

func (c *manifestCaches) tidy(now time.Duration) {
	if now-time.Duration(c.choresAt.Load()) > choreCacheLife {
		c.chores.Store(nil)
	}
}

func (s *Service) fetchForChore(wanted []state.Shelved) ([]*state.Table, error) {
	return s.fetchInTime(s.manifests.forChore(s.Runtime.Now()), wanted)
}

func (s *Service) fetchForWrite(wanted []state.Shelved) ([]*state.Table, error) {
	return s.fetchInTime(s.manifests.requests, wanted)
}

func (s *Service) fetchInTime(known *manifestCache, wanted []state.Shelved) ([]*state.Table, error) {
	ctx, cancel := s.Runtime.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	return s.fetch(ctx, known, wanted, onCore)
}

func onCore(_ context.Context, wait func() error) error { return wait() }

// fetch is a state.Fetch. It waits for other nodes only inside offCore.
func (s *Service) fetch(ctx context.Context, known *manifestCache, wanted []state.Shelved, offCore func(context.Context, func() error) error) ([]*state.Table, error) {
	var (
		tables = make([]*state.Table, len(wanted))
		missed []int // where each manifest's slices begin, and then where they end
	)
	for from, to := 0, 0; from < len(wanted); from = to {
		for to < len(wanted) && wanted[to].Manifest == wanted[from].Manifest {
			to++
		}
		if !fromCache(known, wanted[from:to], tables[from:to]) {
			missed = append(missed, from, to)
		}
	}
	if len(missed) == 0 {
		return tables, nil
	}
	return tables, offCore(ctx, func() error {
		return sched.Each(s.Runtime, len(missed)/2, manifestWidth, func(i int) error {
			from, to := missed[2*i], missed[2*i+1]
			return s.load(rpc.AsUpkeep(ctx), known, wanted[from:to], tables[from:to])
		})
	})
}

// fromCache fills in the tables of some slices of one manifest, and reports whether it had them all.
func fromCache(known *manifestCache, wanted []state.Shelved, tables []*state.Table) bool {
	whole, _ := known.Get(keyOf(wanted[0].Manifest))
	for i, one := range wanted {
		m := whole
		if m == nil {
			m, _ = known.Get(keyOf(one.Slice))
		}
		if m == nil {
			return false
		}
		tables[i] = m.Table(one.Slice)
	}
	return !slices.Contains(tables, nil)
}

// load reads a manifest. If none of its holders can supply it, the slices are asked for their own runs. So whatever can
// be read without shelving can be read with it.
func (s *Service) load(ctx context.Context, known *manifestCache, wanted []state.Shelved, tables []*state.Table) error {
	ref := wanted[0].Manifest
	m, failure := s.readManifest(ctx, known, ref)
	for i := 0; i < len(wanted) && failure == nil; i++ {
		if tables[i] = m.Table(wanted[i].Slice); tables[i] == nil {
			failure = fmt.Errorf("manifest %v lacks slice %v", ref.ID, wanted[i].Slice.ID)
		}
	}
	if failure == nil {
		return nil
	}
	err := sched.Each(s.Runtime, len(wanted), manifestWidth, func(i int) (err error) {
		tables[i], err = s.tableFromSlice(ctx, known, wanted[i].Slice)
		return err
	})
	if err != nil {
		return cluster.Errorf(cluster.Unavailable, "%s: %v", holder.NoReadableCopy, errors.Join(failure, err))
	}
	return nil
}

func (s *Service) readManifest(ctx context.Context, known *manifestCache, ref *cluster.FileRef) (*state.Manifest, error) {
	data, err := s.Store.Download(ctx, ref)
	if err != nil {
		return nil, err
	}
	m, err := state.DecodeManifest(data)
	if err != nil {
		return nil, fmt.Errorf("manifest %v: %w", ref.ID, err)
	}
	s.metrics.manifestReads.Inc()
	known.Put(keyOf(ref), m, m.Bytes())
	return m, nil
}

func (s *Service) tableFromSlice(ctx context.Context, known *manifestCache, ref *cluster.FileRef) (*state.Table, error) {
	if m, ok := known.Get(keyOf(ref)); ok {
		return m.Table(ref), nil
	}
	peers, err := s.Router.Peers(), fmt.Errorf("slice %v has no holder", ref.ID)
	for _, node := range peers.Rank(ref.Holders) {
		var reply *runsReply
		limited, stop := peers.While(ctx, node)
		reply, err = runsMethod.Call(limited, s.Net, node, ref)
		if stop(); err == nil {
			m := state.ManifestOf(ref, reply.Runs)
			known.Put(keyOf(ref), m, m.Bytes())
			return m.Table(ref), nil
		}
	}
	return nil, err
}

func (s *Service) serveRuns(ctx context.Context, ref *cluster.FileRef) (*runsReply, error) {
	var runs []manifest.RunInfo
	err := s.Store.Read(ctx, []cluster.FileRef{*ref}, func(files []*slice.File) error {
		for k := range files[0].Len() {
			run, err := files[0].RunAt(k)
			if err != nil {
				return err
			}
			first, last := run.Span()
			runs = append(runs, manifest.RunInfo{Series: run.ID(), Count: uint32(run.Len()), First: first, Last: last})
		}
		return nil
	})
	return &runsReply{manifest.JoinRuns(runs)}, err
}
