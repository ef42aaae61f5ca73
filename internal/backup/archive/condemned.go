package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/storage/store"
)

// A lease cannot stop a delete that is already on its way: its sweep may have been frozen, or the request held up,
// for any time. Two rules make such a delete harmless.
//
//   - A key that a sweep has deleted is never used again, since it has the random Upload of the backup that chose it.
//   - A sweep lists keys under condemned/, then renews its lease, and only then deletes them. A backup reads those
//     lists once no sweep has a lease, and counts on none of their keys. So either the backup sees the list, or the
//     renewal fails.
//
// A list goes once its deletes have succeeded. That of a sweep which failed stays, as nobody can tell that it has ended.

const (
	condemnedDir      = "condemned"
	maxCondemnedBytes = 1 << 20 // of one list
	// deletesPerRenewal bounds what a sweep does on one look at its lease.
	deletesPerRenewal = 256
	// namedPrefix is beside the leases, since a full disk may have no room for another directory.
	namedPrefix = leaseDir + "/condemned-"
)

// sweep deletes objects that no backup needed while the lease was held. Until the store has room for their list, it
// deletes them one by one, the largest first.
func sweep(ctx context.Context, lease *Lease, objects []store.Object, namedKeys bool) error {
	slices.SortStableFunc(objects, func(a, b store.Object) int { return cmp.Compare(b.Size, a.Size) })
	keys := make([]string, len(objects))
	for i, o := range objects {
		keys[i] = o.Key
	}
	alone := condemnInList
	if namedKeys {
		alone = condemnInName
	}
	for ; len(keys) > 0; keys = keys[1:] {
		if err := deleteCondemned(ctx, lease, slices.Sorted(slices.Values(keys)), condemnInList); !errors.Is(err, store.ErrFull) {
			return err
		}
		if err := deleteCondemned(ctx, lease, keys[:1], alone); err != nil {
			return err
		}
	}
	return nil
}

func condemnInList(nonce uint64, keys []string) (list string, text []byte) {
	return fmt.Sprintf("%s/%016x", condemnedDir, nonce), []byte(strings.Join(keys, "\n"))
}

// condemnInName lists one key in an empty object, which takes no room.
func condemnInName(nonce uint64, keys []string) (list string, text []byte) {
	return fmt.Sprintf("%s%016x-%s", namedPrefix, nonce, strings.ReplaceAll(keys[0], "/", "_")), nil
}

func deleteCondemned(ctx context.Context, lease *Lease, keys []string, condemn func(uint64, []string) (string, []byte)) error {
	list, text := condemn(lease.rt.Rand(), keys)
	if err := Put(ctx, lease.store, list, text); err != nil {
		return err
	}
	if err := lease.Renew(ctx); err != nil {
		return errors.Join(err, lease.store.Delete(ctx, list))
	}
	if err := lease.store.Delete(ctx, keys...); err != nil {
		return err
	}
	return lease.store.Delete(ctx, list)
}

// readCondemned returns the condemned keys under a directory.
func readCondemned(ctx context.Context, in store.Store, dir string) (map[string]bool, error) {
	condemned := map[string]bool{}
	add := func(key string) {
		if strings.HasPrefix(key, dir+"/") {
			condemned[key] = true
		}
	}
	names, err := listTwice(ctx, in, leaseDir)
	if err != nil {
		return nil, err
	}
	for _, o := range names {
		if rest, ok := strings.CutPrefix(o.Key, namedPrefix); ok {
			_, key, _ := strings.Cut(rest, "-")
			add(strings.ReplaceAll(key, "_", "/"))
		}
	}
	lists, err := listTwice(ctx, in, condemnedDir)
	if err != nil {
		return nil, err
	}
	for _, list := range lists {
		text, err := readSmall(ctx, in, list.Key, maxCondemnedBytes)
		if err != nil && !IsDamage(err) { // one that has gone, or has been archived, is of a sweep that has ended
			return nil, err
		}
		for key := range strings.FieldsSeq(string(text)) {
			add(key)
		}
	}
	return condemned, nil
}

// readSmall returns the first bytes of an object.
func readSmall(ctx context.Context, from store.Store, key string, limit int64) ([]byte, error) {
	body, err := get(ctx, from, key)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, limit))
}
