package offload

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// A cluster has a ledger beside its objects. A copy of the cluster's directories names the same objects, and by its own log
// may find them dead. So only the ledger's owner uploads and deletes. Any other says once in the ledger that it is there,
// and the owner then deletes nothing either, until an operator takes the store over.

// The names under which entries are added.
const ownerName, otherName = "owner", "other"

// deed is the state in a ledger.
type deed struct {
	Site   ledger.Hex `json:"site"` // where the owner runs
	Seeds  []string   `json:"seeds,omitempty"`
	Shared bool       `json:"shared,omitempty"` // another cluster needs the objects too
}

// title is a ledger's latest entry, as this cluster sees it.
type title struct {
	ledger.Ledger
	head *ledger.Head
	deed
	owned bool
}

func (s *Service) here() deed {
	d := deed{Site: 1, Seeds: s.Seeds}
	if s.Site != nil {
		d.Site = max(d.Site, ledger.Hex(s.Site()))
	}
	return d
}

func (d deed) samePlace(other deed) bool {
	return d.Site == other.Site || slices.ContainsFunc(d.Seeds, func(seed string) bool { return slices.Contains(other.Seeds, seed) })
}

func (s *Service) ledgerIn(in store.Store) ledger.Ledger {
	return ledger.Ledger{Store: in, Dir: remote.Root(s.Control.Topology().ClusterID) + "/owner"}
}

// lastLanded returns the number of the latest entry with a token that a store has confirmed, or zero.
func (s *Service) lastLanded(id uint64) (known uint64) {
	for _, token := range s.Control.Topology().StoreTokens {
		if token.Store == id && token.Landed {
			known = max(known, token.Entry)
		}
	}
	return known
}

// readTitle takes the ID that the ledger is thought to have, which saves requests.
func (s *Service) readTitle(ctx context.Context, in store.Store, id uint64) (*title, error) {
	known := s.lastLanded(id)
	// The node's tokens may be older than the entry that it reads, or newer. One entry on both sides of a fresh topology settles it.
	for before := (*ledger.Head)(nil); ; {
		tt, t := &title{Ledger: s.ledgerIn(in)}, s.Control.Topology()
		var err error
		if tt.head, err = tt.Read(ctx, known); err != nil {
			return nil, err
		}
		if len(tt.head.State) > 0 {
			if err := json.Unmarshal(tt.head.State, &tt.deed); err != nil {
				return nil, err
			}
		}
		tt.owned = tt.head.Claimed(ownerName) && tt.head.Admits(ownerName, t) && !tt.head.Lacks(ownerName, t) && tt.samePlace(s.here())
		if tt.owned || before != nil && before.Number == tt.head.Number {
			return tt, nil
		}
		if _, err := s.Control.ReadCut(ctx); err != nil {
			return nil, err
		}
		before = tt.head
	}
}

// titleOf reads the ledger of one of the topology's stores.
func (s *Service) titleOf(ctx context.Context, id uint64) (*title, error) {
	in, err := s.Remote.Store(id)
	if err != nil {
		return nil, err
	}
	tt, err := s.readTitle(ctx, in, id)
	if err == nil && (tt.head.ID != id || tt.head.Damage != "") {
		at, _ := s.Control.Topology().Offload.Store(id)
		return nil, errNoLedger(at)
	}
	return tt, err
}

func (s *Service) mustOwn(ctx context.Context, id uint64) error {
	tt, err := s.titleOf(ctx, id)
	if err == nil && !tt.owned {
		at, _ := s.Control.Topology().Offload.Store(id)
		return errNotOwner(at)
	}
	return err
}

func errNoLedger(at cluster.OffloadStore) error {
	return cluster.Errorf(cluster.BadRequest, "%s lacks this cluster's latest record of ownership: see that it is mounted, and is the same place as before. "+
		"If that record is lost for good, run `shardline admin offload --take-over`", at.URL)
}

func errNotOwner(at cluster.OffloadStore) error {
	return cluster.Errorf(cluster.BadRequest, "this cluster may only read %s: it is a copy of the owner, has moved, or was put back to an earlier state. "+
		"Give a copy a store of its own, or run `shardline admin offload --take-over` on the one that is to own this", at.URL)
}

// append adds the entry that directly follows the title's, under a new token.
func (s *Service) append(ctx context.Context, tt *title, name string, takeOver bool, d deed) (*ledger.Head, error) {
	return s.ownerOf(tt, name, takeOver).Append(ctx, tt.head, d)
}

func (s *Service) ownerOf(tt *title, name string, takeOver bool) ledger.Owner {
	return ledger.Owner{Ledger: tt.Ledger, Name: name, TakeOver: takeOver, Edit: s.Control.Edit, Rand: s.Runtime.Rand}
}

var errNotAlone = errors.New("the cluster is not the store's only user")

// renew succeeds if the cluster is the owner and the only user, up to an entry that it adds now.
func (s *Service) renew(ctx context.Context, id uint64) error {
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	tt, err := s.titleOf(ctx, id)
	if err != nil {
		return err
	}
	if !tt.owned || tt.Shared {
		return errNotAlone
	}
	s.blanks.noteForeign(tt.head, s.Runtime.Now())
	_, err = s.append(ctx, tt, ownerName, false, s.here())
	if errors.Is(err, store.ErrFull) && tt.head.Number < s.lastLanded(id)+mostBlanks {
		return s.appendBlank(ctx, tt)
	}
	return err
}

// yield tells the owner that this cluster needs the objects too.
func (s *Service) yield(ctx context.Context, tt *title) error {
	tt.Shared = true
	if _, err := s.append(ctx, tt, otherName, true, tt.deed); err != nil {
		return err
	}
	return s.Control.Edit(ctx, func(t *cluster.Topology) error {
		for _, at := range t.Offload.Without(0).Stores {
			at.Yielded = at.ID == tt.head.ID || s.hasYielded(t, at)
			t.Offload = t.Offload.With(at)
		}
		t.YieldedAt = uint64(s.here().Site)
		return nil
	})
}

func (s *Service) hasYielded(t *cluster.Topology, at cluster.OffloadStore) bool {
	return at.Yielded && t.YieldedAt == uint64(s.here().Site)
}
