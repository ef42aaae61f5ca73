package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/storage/store"
)

// patientStore is the store of the node that runs an action. Each call persists, so no action ends on a passing failure.
type patientStore struct {
	store.Store
	action *action
}

// persist shows the operator what is being waited for.
func (s patientStore) persist(ctx context.Context, call func() error) (err error) {
	show := func(trouble string) {
		s.action.update(func(p *backups.Progress, _ *backups.Result) { p.Trouble = trouble })
	}
	shown := false
	_ = s.action.persist(ctx, func() error {
		err = call()
		if err == nil || isFinal(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) || ctx.Err() != nil {
			return nil
		}
		shown = true
		show(err.Error())
		return err
	})
	if shown {
		show("")
	}
	return err
}

func (s patientStore) Put(ctx context.Context, key string, size int64, body store.Body) error {
	return s.persist(ctx, func() error { return s.Store.Put(ctx, key, size, body) })
}

func (s patientStore) Create(ctx context.Context, key string, size int64, body store.Body) error {
	return s.persist(ctx, func() error { return s.Store.Create(ctx, key, size, body) })
}

func (s patientStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	b := &patientBody{store: s, ctx: ctx, key: key}
	if err := s.persist(ctx, b.open); err != nil {
		return nil, err
	}
	return b, nil
}

// patientBody reads an object, which never changes, again from its start if the answer breaks off.
type patientBody struct {
	store patientStore
	ctx   context.Context
	key   string
	body  io.ReadCloser // nil after a failure
	read  int64
}

func (b *patientBody) open() error {
	body, err := b.store.Store.Get(b.ctx, b.key)
	if err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, body, b.read); err != nil {
		_ = body.Close()
		return fmt.Errorf("read %s again: %w", b.key, err)
	}
	b.body = body
	return nil
}

func (b *patientBody) Read(p []byte) (n int, _ error) {
	ended := false
	err := b.store.persist(b.ctx, func() (err error) {
		if b.body == nil {
			if err := b.open(); err != nil {
				return err
			}
		}
		n, err = b.body.Read(p)
		b.read, ended = b.read+int64(n), err == io.EOF // a wrapped one is a broken connection
		if err == nil || ended {
			return nil
		}
		if _ = b.Close(); n > 0 && !isFinal(err) {
			return nil
		}
		return fmt.Errorf("read %s: %w", b.key, err)
	})
	if ended {
		return n, io.EOF
	}
	return n, err
}

func (b *patientBody) Close() error {
	body := b.body
	if b.body = nil; body == nil {
		return nil
	}
	return body.Close()
}

func (s patientStore) List(ctx context.Context, dir string) (objects []store.Object, _ error) {
	err := s.persist(ctx, func() (err error) {
		objects, err = s.Store.List(ctx, dir)
		return err
	})
	return objects, err
}

func (s patientStore) Delete(ctx context.Context, keys ...string) error {
	return s.persist(ctx, func() error { return s.Store.Delete(ctx, keys...) })
}
