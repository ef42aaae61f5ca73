package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/shardline/shardline/internal/backup/store"
	"github.com/shardline/shardline/internal/model/backups"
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
		if err == nil || isFinal(err) || errors.Is(err, fs.ErrNotExist) || ctx.Err() != nil {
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

func (s patientStore) Get(ctx context.Context, key string) (body io.ReadCloser, _ error) {
	err := s.persist(ctx, func() (err error) {
		body, err = s.Store.Get(ctx, key)
		return err
	})
	return body, err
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
