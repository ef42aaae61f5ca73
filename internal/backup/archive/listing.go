package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/storage/store"
)

// listing is objects by their keys.
type listing map[string]store.Object

func byKey(objects []store.Object) listing {
	l := make(listing, len(objects))
	for _, o := range objects {
		l[o.Key] = o
	}
	return l
}

// listData lists a directory, and reads a byte of each object that may be archived, to learn whether it is.
// One whose read fails otherwise stays in doubt. After many of those, the store counts as failing.
func listData(ctx context.Context, in store.Store, dir string) ([]store.Object, error) {
	const width, mostFailures = 16, 32
	objects, err := in.List(ctx, dir)
	if err != nil {
		return nil, err
	}
	var doubtful []*store.Object
	for i := range objects {
		if objects[i].MayBeArchived {
			doubtful = append(doubtful, &objects[i])
		}
	}
	if len(doubtful) == 0 {
		return objects, nil
	}
	var failures atomic.Int64
	// Only buckets have such objects, and a simulation has no bucket.
	err = sched.Each(sched.Real, len(doubtful), width, func(i int) error {
		if failures.Load() > mostFailures {
			return nil
		}
		o := doubtful[i]
		switch err := in.ReadAt(ctx, o.Key, make([]byte, 1), 0); {
		case err == nil, errors.Is(err, store.ErrArchived):
			o.MayBeArchived, o.Archived = false, err != nil
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, store.ErrShort):
		case failures.Add(1) > mostFailures:
			return err
		}
		return nil
	})
	return objects, err
}

// check fails with a Damage if a blob's object is missing, archived or of the wrong size. The listing can only vouch
// for an object. Any other is judged by its bytes.
func (l listing) check(ctx context.Context, in store.Store, b Blob) error {
	switch listed, has := l[b.Key]; {
	case listed.Archived:
		return &Damage{b.Key, isArchived}
	case has && listed.Size == b.Size && !listed.MayBeArchived:
		return nil
	}
	return b.Copy(ctx, in, io.Discard)
}

// read returns the first bytes of an object. S3 denies a request for an absent key, if that request may not list the bucket.
func (l listing) read(ctx context.Context, from store.Store, key string, limit int64) ([]byte, error) {
	data, err := store.ReadSmall(ctx, from, key, limit)
	if _, listed := l[key]; errors.Is(err, store.ErrDenied) && l != nil && !listed {
		err = fs.ErrNotExist
	}
	return data, asDamage(key, err)
}
