package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	// An object is read at least so often, and so far apart, before it counts as unreadable, unless it stalls.
	leastReads, readPause = 3, 2 * time.Second
	// rotMemory is for how long after one unreadable object those reads suffice, in the same store.
	rotMemory = 15 * time.Minute
)

// judgedStore is the one place that tells a damaged object from a store that is down. A store that checks its own data
// gives no wrong bytes for a rotten object, but only an error.
//
// A read fails with store.ErrUnreadable if its failure outlasts any outage, while the store answers otherwise. Callers
// must set no deadline that would cut that short, and need none, as a read that stalls fails.
type judgedStore struct {
	store.Store
	service *Service
	url     string
}

func (s *Service) openStore(at backups.Location) (judgedStore, error) {
	opened, err := s.Open(at)
	return judgedStore{opened, s, at.URL}, err
}

func (s judgedStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := s.getWatched(ctx, key)
	if err != nil {
		return nil, s.judge(ctx, key, err)
	}
	return judgedBody{body, func(err error) error { return s.judge(ctx, key, err) }}, nil
}

type judgedBody struct {
	io.ReadCloser
	judge func(error) error
}

func (b judgedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == nil || err == io.EOF { // a wrapped one is a broken connection
		return n, err
	}
	return n, b.judge(err)
}

// judge returns a failure as it is, unless it proves to be the object's own.
func (s judgedStore) judge(ctx context.Context, key string, failure error) error {
	rt, other := s.service.Runtime, archive.Ledger(s).Key(0)
	since := rt.Now()
	if errors.Is(failure, errStoreStalled) {
		since -= stallLimit
	}
	for reads := 1; !errors.Is(failure, fs.ErrNotExist) && !errors.Is(failure, store.ErrArchived); reads++ {
		if key == other || ctx.Err() != nil || errors.Is(failure, store.ErrDenied) && archive.IsCatalogue(key) { // S3 may deny a number that is free
			break
		}
		limited, cancel := rt.WithTimeout(ctx, briefly)
		up := answers(s.readWhole(limited, other), failure)
		if cancel(); !up {
			break
		}
		if (reads >= leastReads || errors.Is(failure, errStoreStalled)) && (isFinal(failure) || s.noteRot(rt.Now()-since > patience)) {
			return store.Unreadable(failure)
		}
		if reads > 1 && sched.Sleep(ctx, rt, readPause) != nil {
			break
		}
		again := s.readWhole(ctx, key)
		if again == nil {
			break
		}
		failure = again
	}
	return failure
}

// answers reports whether the outcome of reading another object clears the store of a failure. Stores of release 0.5.0 lack that object.
func answers(other, failure error) bool {
	return other == nil || errors.Is(other, fs.ErrNotExist) || isFinal(other) && !isFinal(failure)
}

// noteRot reports whether an object of the store has lately proved unreadable.
func (s judgedStore) noteRot(found bool) bool {
	svc := s.service
	svc.mu.Lock()
	defer svc.mu.Unlock()
	if found {
		svc.rottenTill[s.url] = svc.Runtime.Now() + rotMemory
	}
	return svc.Runtime.Now() < svc.rottenTill[s.url]
}

func (s judgedStore) readWhole(ctx context.Context, key string) error {
	body, err := s.getWatched(ctx, key)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}

// watchedBody fails once the store has kept one call waiting for stallLimit.
type watchedBody struct {
	body  io.ReadCloser
	key   string
	ctx   context.Context
	stop  context.CancelCauseFunc
	calls atomic.Int64 // odd during one
}

var errStoreStalled = fmt.Errorf("the store has sent nothing for %v", stallLimit)

func (s judgedStore) getWatched(ctx context.Context, key string) (_ io.ReadCloser, err error) {
	b := &watchedBody{key: key}
	b.ctx, b.stop = context.WithCancelCause(ctx)
	b.calls.Add(1)
	s.service.Runtime.Go(func() {
		for seen := int64(1); sched.Sleep(b.ctx, s.service.Runtime, stallLimit) == nil; seen = b.calls.Load() {
			if seen%2 == 1 && b.calls.Load() == seen {
				b.stop(errStoreStalled)
			}
		}
	})
	b.body, err = s.Store.Get(b.ctx, key)
	if err = b.endCall(err); err != nil {
		b.stop(nil)
		return nil, err
	}
	return b, nil
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.calls.Add(1)
	n, err := b.body.Read(p)
	return n, b.endCall(err)
}

func (b *watchedBody) endCall(err error) error {
	if b.calls.Add(1); err != nil && errors.Is(context.Cause(b.ctx), errStoreStalled) {
		return fmt.Errorf("%s: %w", b.key, errStoreStalled)
	}
	return err
}

func (b *watchedBody) Close() error {
	defer b.stop(nil)
	return b.body.Close()
}
