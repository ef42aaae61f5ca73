package offload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// The bounds and the default of a Change's times.
const (
	LeastDeleteAfter   = time.Minute
	DefaultDeleteAfter = 48 * time.Hour // so that last night's snapshot of the disks is whole
	longest            = 100 * 365 * 24 * time.Hour
)

// Change is what an operator asks for. What it leaves out stays as it is.
type Change struct {
	To          cluster.OffloadStore // with no ID
	After       *time.Duration
	DeleteAfter *time.Duration
	Off         bool
	TakeOver    bool
}

func (c *Change) check(t *cluster.Topology) error {
	on, named := t.Offload != nil && t.Offload.To != 0, c.To.URL != ""
	var why string
	switch {
	case c.Off && (named || c.After != nil):
		why = "off goes with neither to nor after"
	case !on && named != (c.After != nil), t.Offload == nil && !named && !c.Off:
		why = "offloading is off, so give both to and after"
	case c.After != nil && (*c.After < 0 || *c.After > longest):
		why = "after must be from 0 to 100 years"
	case c.DeleteAfter != nil && (*c.DeleteAfter < LeastDeleteAfter || *c.DeleteAfter > longest):
		why = "delete-after must be from a minute to 100 years"
	default:
		return nil
	}
	return cluster.Errorf(cluster.BadRequest, "%s", why)
}

// Change commits new settings. Repeating it is safe.
func (s *Service) Change(ctx context.Context, c Change) error {
	if _, err := s.Control.ReadCut(ctx); err != nil { // brings the latest topology
		return err
	}
	t := s.Control.Topology()
	if err := c.check(t); err != nil {
		return err
	}
	claims, err := s.claimStores(ctx, c, t.Offload.Without(0))
	if err != nil {
		return err
	}
	return s.Control.Decide(ctx, func(t *cluster.Topology) error {
		o := t.Offload.Without(0)
		for _, cl := range claims {
			o = o.With(cl.at)
		}
		if c.To.URL != "" {
			o.To = claims[0].at.ID
		} else if c.Off {
			o.To = 0
		}
		if c.After != nil {
			o.After = int64(*c.After)
		}
		if c.DeleteAfter != nil {
			o.DeleteAfter = int64(*c.DeleteAfter)
		}
		if o.DeleteAfter = cmp.Or(o.DeleteAfter, int64(DefaultDeleteAfter)); len(o.Stores) > 0 {
			t.Offload = o
		}
		return nil
	})
}

// claimStores plans a change's claims and commits them. It plans again if another entry comes first, such as the sweeper's.
func (s *Service) claimStores(ctx context.Context, c Change, o *cluster.Offload) ([]*claim, error) {
	const mostTries = 5
	for try := 1; ; try++ {
		claims, err := s.planClaims(ctx, c, o)
		for i := 0; i < len(claims) && err == nil; i++ {
			err = s.commit(ctx, claims[i])
		}
		if !errors.Is(err, ledger.ErrOvertaken) || try == mostTries {
			return claims, err
		}
	}
}

// knownAs returns the ID of the topology's store in the same place, or zero.
func (s *Service) knownAs(at cluster.OffloadStore) uint64 {
	for _, other := range s.Control.Topology().Offload.Without(0).Stores {
		if store.Enclosing(other.URL, s.StoreFS)[0] == store.Enclosing(at.URL, s.StoreFS)[0] {
			return other.ID
		}
	}
	return 0
}

// CheckBackupPlace fails for a place in or around the store in use, unless backups have begun there, which must go on.
func (s *Service) CheckBackupPlace(ctx context.Context, url string, in store.Store) error {
	o := s.Control.Topology().Offload.Without(0)
	at, on := o.Store(o.To)
	within := func(inner, outer string) bool {
		return slices.Contains(store.Enclosing(inner, s.StoreFS), store.Enclosing(outer, s.StoreFS)[0])
	}
	if on && (within(url, at.URL) || within(at.URL, url)) && !s.HasBackups(ctx, in) {
		return cluster.Errorf(cluster.BadRequest, "%s has this cluster's offloaded points, and a backup must outlast it: choose a place outside it, and not around it", at.URL)
	}
	return nil
}

// apartFromBackups fails for a place among backups, which one mistake could take together with the only other copy.
func (s *Service) apartFromBackups(ctx context.Context, at cluster.OffloadStore) error {
	around := remote.Location(at)
	for _, around.URL = range store.Enclosing(at.URL, s.StoreFS) {
		if in, err := s.Open(around); err == nil && s.HasBackups(ctx, in) {
			return cluster.Errorf(cluster.BadRequest, "%s has backups, so %s cannot take offloaded points: choose a place outside it", around.URL, at.URL)
		}
	}
	in, err := s.Open(remote.Location(at))
	if err != nil {
		return err
	}
	const searchTime = 3 * time.Second // the place may have any number of other objects
	ctx, cancel := s.Runtime.WithTimeout(ctx, searchTime)
	defer cancel()
	if dir := s.FindBackups(ctx, in); dir != "" {
		return cluster.Errorf(cluster.BadRequest, "%s has backups under %s, so it cannot take offloaded points: choose a place beside them", at.URL, dir)
	}
	return nil
}

func (s *Service) probeAll(ctx context.Context, req *probeRequest) error {
	nodes := s.liveHolders()
	return sched.Each(s.Runtime, len(nodes), askWidth, func(i int) error {
		_, err := call(ctx, s, nodes[i].ID, probeMethod, req)
		return err
	})
}

func (s *Service) serveProbe(ctx context.Context, req *probeRequest) (*rpc.Empty, error) {
	if slices.Contains(store.Enclosing(req.Store.URL, s.StoreFS), store.DirURL(s.Dir, s.StoreFS)) {
		return nil, cluster.Errorf(cluster.BadRequest, "%s is inside the node's own directory, and would be lost with it", req.Store.URL)
	}
	in, err := s.Open(remote.Location(req.Store))
	if err != nil || req.Trial == "" {
		return &rpc.Empty{}, err
	}
	l := s.ledgerIn(in)
	if shares, err := has(ctx, l.Store, req.Trial); err != nil {
		return nil, err
	} else if !shares {
		return nil, cluster.Errorf(cluster.BadRequest, "it does not share %s with the other nodes: that must be the same place on all of them", req.Store.URL)
	}
	trial := fmt.Sprintf("%s/node-%d.trial", l.Dir, s.Net.Self())
	if err := in.Put(ctx, trial, 0, store.InMemory(nil)); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, in.Delete(ctx, trial)
}
