package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/storage/store"
)

// A listing that wrongly lacks a catalogue, a lease or a condemned key would make needed objects look free. So nothing
// is concluded from the absence of such a key unless two listings lack it, and nothing is deleted unless they also show
// a witness: a key that has just been stored beside the others.

const witnessPrefix = catalogueDir + "/witness-" // it sorts after every ID, so a listing that is cut short lacks it

// listTwice returns the objects that either of two listings has, sorted by key.
func listTwice(ctx context.Context, in store.Store, dir string) ([]store.Object, error) {
	first, err := in.List(ctx, dir)
	if err != nil {
		return nil, err
	}
	second, err := in.List(ctx, dir)
	if err != nil {
		return nil, err
	}
	both := append(second, first...)
	slices.SortStableFunc(both, byKey)
	return slices.CompactFunc(both, func(a, b store.Object) bool { return a.Key == b.Key }), nil
}

func byKey(a, b store.Object) int { return strings.Compare(a.Key, b.Key) }

func unlisted(key string) error {
	return fmt.Errorf("the store's listing lacks %s, which has just been stored", key)
}

// listWitnessed lists the catalogues' directory, and fails unless that is up to date.
func listWitnessed(ctx context.Context, lease *Lease) ([]store.Object, error) {
	witness := fmt.Sprintf("%s%016x", witnessPrefix, lease.rt.Rand())
	if err := Put(ctx, lease.store, witness, nil); err != nil {
		return nil, err
	}
	spent := []string{witness}
	defer func() { _ = lease.store.Delete(ctx, spent...) }() // or a later prune does
	objects, err := listBackups(ctx, lease.store)
	if err != nil {
		return nil, err
	}
	own := slices.IndexFunc(objects, func(o store.Object) bool { return o.Key == witness })
	if own < 0 {
		return nil, unlisted(witness)
	}
	for _, o := range objects {
		if strings.HasPrefix(o.Key, witnessPrefix) && objects[own].Modified.Sub(o.Modified) > LeaseLife {
			spent = append(spent, o.Key)
		}
	}
	return objects, nil
}
