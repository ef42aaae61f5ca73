package offload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/store"
)

// The bounds and the default of a Change's times.
const (
	LeastDeleteAfter   = time.Minute
	DefaultDeleteAfter = time.Hour
	longest            = 100 * 365 * 24 * time.Hour
)

// originalPatience leaves a request the time to turn to the copy of a store that hangs.
const originalPatience = 5 * time.Second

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
	case !t.Has(cluster.Release6):
		why = "offloading needs the upgrade to be complete: see `shardline admin upgrade`"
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
	var claims []cluster.OffloadStore
	if c.To.URL != "" {
		claims = append(claims, c.To)
	} else if c.TakeOver && t.Offload != nil {
		claims = slices.Clone(t.Offload.Stores)
	}
	for i := range claims {
		if err := s.claim(ctx, &claims[i], c.TakeOver); err != nil {
			return err
		}
	}
	return s.Control.Decide(ctx, func(t *cluster.Topology) error {
		o := t.Offload.Without(0)
		for _, at := range claims {
			o = o.With(at)
		}
		if c.To.URL != "" {
			o.To = claims[0].ID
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

// claim makes the cluster the owner of its ledger in a store that all nodes share, and fills in the store's ID.
func (s *Service) claim(ctx context.Context, at *cluster.OffloadStore, takeOver bool) error {
	in, err := s.Open(remote.Location(*at))
	if err == nil {
		err = s.probeAll(ctx, &probeRequest{Store: *at})
	}
	if err != nil {
		return err
	}
	known := s.knownAs(*at)
	tt, err := s.readTitle(ctx, in, known)
	if err == nil {
		err = s.apartFromBackups(ctx, *at)
	}
	switch {
	case err != nil:
		return err
	case takeOver:
		tt.head.ID, tt.Shared = cmp.Or(tt.head.ID, known), false
	case known != 0 && tt.head.ID != known, tt.head.Damage != "":
		return errNoLedger(*at)
	case tt.head.Claimed(ownerName) && !tt.owned:
		return errNotOwner(*at)
	}
	if original, listed := s.Control.Topology().Offload.Store(tt.head.ID); listed && original.ID != known {
		// A copy of a store may lack objects, so it becomes a store of its own, to which they all move.
		switch same, err := s.isSameStore(ctx, tt, original.ID); {
		case err == nil && !same:
			tt.head.ID, tt.Shared, takeOver = 0, false, true
		case err != nil && !takeOver:
			return cluster.Errorf(cluster.BadRequest, "%s is a copy of %s, whose objects cannot be moved there now. If that store is gone for good, "+
				"add --take-over to read them from the copy, and lose any that it lacks. The cause: %v", at.URL, original.URL, err)
		}
	}
	d := s.here()
	d.Shared = tt.Shared
	head, err := s.append(ctx, tt, ownerName, takeOver, d)
	if err != nil {
		return err
	}
	at.ID, at.Yielded = head.ID, false
	return s.probeAll(ctx, &probeRequest{*at, head.Number, uint64(head.Owners[ownerName])})
}

// isSameStore reports whether a ledger is that of one of the topology's stores under another name, and no copy of it.
func (s *Service) isSameStore(ctx context.Context, tt *title, id uint64) (bool, error) {
	brief, cancel := s.Runtime.WithTimeout(ctx, originalPatience)
	defer cancel()
	original, err := s.titleOf(brief, id)
	if err != nil {
		return false, err
	}
	trial := fmt.Sprintf("%s/%016x.trial", tt.Dir, s.Runtime.Rand())
	if err := tt.Store.Put(ctx, trial, 0, store.InMemory(nil)); err != nil {
		return false, err
	}
	_, err = store.ReadSmall(ctx, original.Store, trial, 0)
	same := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return same, cmp.Or(err, tt.Store.Delete(ctx, trial))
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

// StoreAround returns the URL of the store in use if a place lies in it, and otherwise nothing.
func (s *Service) StoreAround(url string) string {
	o := s.Control.Topology().Offload.Without(0)
	if at, on := o.Store(o.To); on && slices.Contains(store.Enclosing(url, s.StoreFS), store.Enclosing(at.URL, s.StoreFS)[0]) {
		return at.URL
	}
	return ""
}

// apartFromBackups fails for a place among backups, which one mistake could take together with the only other copy.
func (s *Service) apartFromBackups(ctx context.Context, at cluster.OffloadStore) error {
	around := remote.Location(at)
	for _, around.URL = range store.Enclosing(at.URL, s.StoreFS) {
		if in, err := s.Open(around); err == nil && s.HasBackups(ctx, in) {
			return cluster.Errorf(cluster.BadRequest, "%s has backups, so %s cannot take offloaded points: choose a place outside it", around.URL, at.URL)
		}
	}
	return nil
}

func (s *Service) probeAll(ctx context.Context, req *probeRequest) error {
	nodes := liveHolders(s.Control.Topology())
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
	if err != nil || req.Entry == 0 {
		return &rpc.Empty{}, err
	}
	l := s.ledgerIn(in)
	head, err := l.Read(ctx, req.Entry)
	if err != nil {
		return nil, err
	}
	if head.ID != req.Store.ID || head.Damage != "" || head.Number == req.Entry && uint64(head.Owners[ownerName]) != req.Token {
		return nil, cluster.Errorf(cluster.BadRequest, "it does not share %s with the other nodes: that must be the same place on all of them", req.Store.URL)
	}
	trial := fmt.Sprintf("%s/node-%d.trial", l.Dir, s.Net.Self())
	if err := in.Put(ctx, trial, 0, store.InMemory(nil)); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, in.Delete(ctx, trial)
}
