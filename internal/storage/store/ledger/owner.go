package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// An entry has a token for each owner, which the owner draws anew for each entry that it adds. The cluster commits the
// token before it creates the entry, so after a crash at any step it still has the ledger's latest. A copy of the cluster
// lacks the first token that the original draws after the copy was made.

const (
	// mostLedgers is how many a cluster remembers. It forgets the one that it has left alone the longest, but no offload store.
	mostLedgers = 128
	// mostTokens bounds one ledger's tokens, while entry after entry fails to arrive.
	mostTokens = 32
)

var (
	// ErrOvertaken says that another entry has come first. Read the ledger again.
	ErrOvertaken = errors.New("the store's catalogue has changed meanwhile")
	// ErrNotOwner says that the ledger has a token under the owner's name that the cluster does not know, or has lost its latest.
	ErrNotOwner = errors.New("the cluster does not own the store")
)

// Owner adds entries to a ledger, in the name of a cluster.
type Owner struct {
	Ledger
	// Name is what the owner is known by. The first cluster that uses a name has it. Those that use different ones share the ledger.
	Name string
	// TakeOver has the name pass to this cluster, whoever had it.
	TakeOver bool
	Edit     func(context.Context, func(*cluster.Topology) error) error
	Rand     func() uint64
}

// Claimed reports whether any cluster has the name.
func (h *Head) Claimed(name string) bool {
	_, claimed := h.Owners[name]
	return claimed
}

// Admits reports whether the name is free, or belongs to the cluster with that topology.
func (h *Head) Admits(name string, t *cluster.Topology) bool {
	return h.Damage == "" && (!h.Claimed(name) || slices.ContainsFunc(t.StoreTokens, h.isTokenOf(name)))
}

// Lacks reports whether the store has confirmed a later entry to the cluster than the one that has its token here.
// If h is the latest, the store has lost that entry.
func (h *Head) Lacks(name string, t *cluster.Topology) bool {
	i := slices.IndexFunc(t.StoreTokens, h.isTokenOf(name))
	return i >= 0 && slices.ContainsFunc(t.StoreTokens, func(token cluster.StoreToken) bool {
		return token.Store == h.ID && token.Landed && token.Entry > t.StoreTokens[i].Entry
	})
}

func (h *Head) isTokenOf(name string) func(cluster.StoreToken) bool {
	return func(token cluster.StoreToken) bool { return token.Store == h.ID && Hex(token.Value) == h.Owners[name] }
}

// Check fails as Append would before it changes anything.
func (o Owner) Check(ctx context.Context, head *Head) error {
	return o.ifAdmitted(ctx, head, func(*cluster.Topology) {})
}

func (o Owner) ifAdmitted(ctx context.Context, head *Head, change func(*cluster.Topology)) error {
	err := o.Edit(ctx, func(t *cluster.Topology) error {
		if !o.TakeOver && (!head.Admits(o.Name, t) || head.Lacks(o.Name, t)) {
			return ErrNotOwner
		}
		change(t)
		return nil
	})
	if !errors.Is(err, ErrNotOwner) {
		return err
	}
	// The cluster itself may have gone on, and forgotten that token.
	switch last, err := o.findLast(ctx, head.Number); {
	case err != nil:
		return err
	case last > head.Number:
		return ErrOvertaken
	}
	return ErrNotOwner
}

// Append adds an entry that directly follows head. After an error other than this package's, it may yet arrive.
func (o Owner) Append(ctx context.Context, head *Head, state any) (*Head, error) {
	next := &Head{Number: head.Number + 1, Blank: head.Blank, ID: head.ID, Owners: map[string]Hex{}}
	if next.ID == 0 {
		next.ID = o.Rand() | 1
	}
	token := cluster.StoreToken{Store: next.ID, Entry: next.Number, Value: o.Rand()}
	maps.Copy(next.Owners, head.Owners)
	next.Owners[o.Name] = Hex(token.Value)
	var err error
	if next.State, err = json.Marshal(state); err != nil {
		return nil, err
	}
	data, err := next.encode()
	if err == nil {
		err = o.tryCondition(ctx)
	}
	if err == nil {
		err = o.ifAdmitted(ctx, head, func(t *cluster.Topology) { t.StoreTokens = withToken(t, token, head.isTokenOf(o.Name)) })
	}
	if err != nil {
		return nil, err
	}
	if err := o.create(ctx, next.Number, data); err != nil {
		return next, err
	}
	_ = o.Edit(ctx, func(t *cluster.Topology) error { // the entry stands without this, but its loss would go unnoticed
		if i := slices.Index(t.StoreTokens, token); i >= 0 {
			t.StoreTokens = slices.Clone(t.StoreTokens)
			t.StoreTokens[i].Landed = true
		}
		return nil
	})
	return next, nil
}

// AppendBlank is Append for a store that has no space. It renews no token.
func (o Owner) AppendBlank(ctx context.Context, head *Head) (*Head, error) {
	next := *head
	next.Number, next.Blank = head.Number+1, head.Number+1
	err := o.tryCondition(ctx)
	if err == nil {
		err = o.Check(ctx, head)
	}
	if err != nil {
		return nil, err
	}
	return &next, o.create(ctx, next.Number, nil)
}

// withToken adds a token, and leaves out those of its ledger that can no longer be the latest.
func withToken(t *cluster.Topology, fresh cluster.StoreToken, inForce func(cluster.StoreToken) bool) []cluster.StoreToken {
	var others, kept, pending []cluster.StoreToken
	var ledgers []uint64
	for _, token := range t.StoreTokens {
		switch _, offloads := t.Offload.Store(token.Store); {
		case token.Store != fresh.Store && offloads:
			others = append(others, token)
		case token.Store != fresh.Store:
			others, ledgers = append(others, token), append(ledgers, token.Store)
		case inForce(token):
			kept = append(kept, token)
		case token.Entry >= fresh.Entry && token != fresh && !token.Landed:
			pending = append(pending, token)
		}
	}
	if len(slices.Compact(ledgers)) >= mostLedgers {
		others = slices.DeleteFunc(others, func(token cluster.StoreToken) bool { return token.Store == ledgers[0] })
	}
	pending = append(pending, fresh)
	return slices.Concat(others, kept, pending[max(0, len(pending)-mostTokens):])
}

// tryCondition makes sure that the store refuses to create an object twice. It uses the number 0, which is no entry.
func (l Ledger) tryCondition(ctx context.Context) error {
	for range 2 {
		if err := l.Store.Create(ctx, l.Key(0), 0, store.InMemory(nil)); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return cluster.Errorf(cluster.BadRequest, "the store has created %s twice, so it ignores the header If-None-Match. "+
		"Without that, two writers could undo each other's work: upgrade its server, or use another store", l.Key(0))
}

// create knows its own entry if a repeated request finds that there.
func (l Ledger) create(ctx context.Context, number uint64, data []byte) error {
	err := l.Store.Create(ctx, l.Key(number), int64(len(data)), store.InMemory(data))
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	stored, err := store.ReadSmall(ctx, l.Store, l.Key(number), int64(len(data))+1)
	if err == nil && (len(data) == 0 || !bytes.Equal(stored, data)) { // a blank one may be anyone's
		return ErrOvertaken
	}
	return err
}
