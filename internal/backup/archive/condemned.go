package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/shardline/shardline/internal/backup/store"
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
)

// deleteCondemned deletes objects that no backup needed while the lease was held.
func deleteCondemned(ctx context.Context, lease *Lease, objects []store.Object) error {
	ctx, cancel := lease.rt.WithTimeout(ctx, leaseLife/2)
	defer cancel()
	keys := make([]string, len(objects))
	for i, o := range objects {
		keys[i] = o.Key
	}
	list := fmt.Sprintf("%s/%016x", condemnedDir, lease.rt.Rand())
	if err := Put(ctx, lease.store, list, []byte(strings.Join(keys, "\n"))); err != nil {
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

func readCondemned(ctx context.Context, in store.Store, dir string) (map[string]bool, error) {
	lists, err := in.List(ctx, condemnedDir)
	if err != nil {
		return nil, err
	}
	condemned := map[string]bool{}
	for _, list := range lists {
		text, err := readSmall(ctx, in, list.Key, maxCondemnedBytes)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for key := range strings.FieldsSeq(string(text)) {
			if strings.HasPrefix(key, dir+"/") {
				condemned[key] = true
			}
		}
	}
	return condemned, nil
}

// readSmall returns the first bytes of an object.
func readSmall(ctx context.Context, from store.Store, key string, limit int64) ([]byte, error) {
	body, err := from.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, limit))
}
