package offload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/store"
)

// formerPatience leaves a request the time to do without a former store that hangs.
const formerPatience = 5 * time.Second

// claim is a plan to make the cluster the owner of its ledger in a store that all nodes share.
type claim struct {
	at       cluster.OffloadStore
	title    *title
	takeOver bool
}

// planClaims makes all checks of a change's stores, and alters no ledger. It passes over a former store that fails
// if nothing needs that. The sweeper forgets it in time.
func (s *Service) planClaims(ctx context.Context, c Change, o *cluster.Offload) (claims []*claim, _ error) {
	if c.To.URL != "" {
		cl, err := s.planClaim(ctx, c.To, c.TakeOver)
		return []*claim{cl}, err
	} else if !c.TakeOver {
		return nil, nil
	}
	for _, at := range o.Stores {
		spare, limited, cancel := at.ID != o.To && s.isUnneeded(ctx, at.ID), ctx, func() {}
		if spare {
			limited, cancel = s.Runtime.WithTimeout(ctx, formerPatience)
		}
		cl, err := s.planClaim(limited, at, true)
		cancel()
		switch {
		case err == nil:
			claims = append(claims, cl)
		case spare:
			s.Log.Warn("a former offload store cannot be taken over, so any dead objects will stay there", "store", at.URL, "error", err)
		case at.ID != o.To && o.To != 0:
			return nil, cluster.Errorf(cluster.AsError(err).Code, "%s may still have points that have not moved. Bring it back, "+
				"or name the store in use with --to, to take over only that. The cause: %v", at.URL, err)
		default:
			return nil, err
		}
	}
	return claims, nil
}

// isUnneeded reports whether all groups say that they name no object in a store.
func (s *Service) isUnneeded(ctx context.Context, id uint64) bool {
	p, err := s.Progress(ctx)
	return err == nil && !slices.Contains(p.Stores, id)
}

func (s *Service) planClaim(ctx context.Context, at cluster.OffloadStore, takeOver bool) (*claim, error) {
	in, err := s.Open(remote.Location(at))
	if err == nil {
		err = s.probeAll(ctx, &probeRequest{Store: at})
	}
	if err != nil {
		return nil, err
	}
	known := s.knownAs(at)
	tt, err := s.readTitle(ctx, in, known)
	if err == nil && known == 0 { // a store must not be lost to backups that came later
		err = s.apartFromBackups(ctx, at)
	}
	switch {
	case err != nil:
		return nil, err
	case takeOver:
		tt.head.ID, tt.Shared = cmp.Or(tt.head.ID, known), false
	case known != 0 && tt.head.ID != known, tt.head.Damage != "":
		return nil, errNoLedger(at)
	case tt.head.Claimed(ownerName) && !tt.owned:
		return nil, errNotOwner(at)
	}
	if original, listed := s.Control.Topology().Offload.Store(tt.head.ID); listed && original.ID != known {
		// A copy of a store may lack objects, so it becomes a store of its own, to which they all move.
		switch same, err := s.isSameStore(ctx, tt, original.ID); {
		case err == nil && !same:
			tt.head.ID, tt.Shared, takeOver = 0, false, true
		case err != nil && !takeOver:
			return nil, cluster.Errorf(cluster.BadRequest, "%s is a copy of %s, whose objects cannot be moved there now. If that store is gone for good, "+
				"add --take-over to read them from the copy, and lose any that it lacks. The cause: %v", at.URL, original.URL, err)
		}
	}
	err = s.withTrial(ctx, tt, func(key string) error { return s.probeAll(ctx, &probeRequest{Store: at, Trial: key}) })
	return &claim{at, tt, takeOver}, err
}

// commit adds the claim's entry, and fills in the store's ID.
func (s *Service) commit(ctx context.Context, cl *claim) error {
	d := s.here()
	d.Shared = cl.title.Shared
	head, err := s.append(ctx, cl.title, ownerName, cl.takeOver, d)
	if err != nil {
		return err
	}
	cl.at.ID, cl.at.Yielded = head.ID, false
	return nil
}

// isSameStore reports whether a ledger is that of one of the topology's stores under another name, and no copy of it.
func (s *Service) isSameStore(ctx context.Context, tt *title, id uint64) (same bool, _ error) {
	brief, cancel := s.Runtime.WithTimeout(ctx, formerPatience)
	defer cancel()
	original, err := s.titleOf(brief, id)
	if err != nil {
		return false, err
	}
	err = s.withTrial(ctx, tt, func(key string) (err error) {
		same, err = has(ctx, original.Store, key)
		return err
	})
	return same, err
}

// withTrial calls look while an empty object with a new key lies beside a ledger.
func (s *Service) withTrial(ctx context.Context, tt *title, look func(key string) error) error {
	key := fmt.Sprintf("%s/%016x.trial", tt.Dir, s.Runtime.Rand())
	if err := tt.Store.Create(ctx, key, 0, store.InMemory(nil)); err != nil && !errors.Is(err, fs.ErrExist) { // a request may be repeated
		return err
	}
	return cmp.Or(look(key), tt.Store.Delete(ctx, key))
}

func has(ctx context.Context, in store.Store, key string) (bool, error) {
	_, err := store.ReadSmall(ctx, in, key, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
