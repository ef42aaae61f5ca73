package store

import (
	"context"
	"io"
	"sync"
	"time"
)

// detached makes a directory's calls on goroutines of their own. On a file server that hangs, a system call heeds no context.
// As with a bucket, a call that was given up may still take effect.
type detached struct {
	*directory
	hangs *hangs
}

// await returns what call does, unless ctx ends first. It then gives the result, once that comes, to discard, which may be nil.
func await[T any](ctx context.Context, d detached, key string, call func() (T, error), discard func(T)) (none T, _ error) {
	if !d.hangs.admit(key, time.Now()) {
		return none, errHung
	}
	var (
		result T
		err    error
		done   = make(chan struct{})
	)
	go func() {
		defer close(done)
		result, err = call()
	}()
	select {
	case <-done:
		d.hangs.returned(key, false)
		return result, err
	case <-ctx.Done():
	}
	d.hangs.abandon(key, time.Now())
	go func() {
		defer d.hangs.returned(key, true)
		if <-done; discard != nil && err == nil {
			discard(result)
		}
	}()
	return none, ctx.Err()
}

func (d detached) do(ctx context.Context, key string, call func() error) error {
	_, err := await(ctx, d, key, func() (struct{}, error) { return struct{}{}, call() }, nil)
	return err
}

func (d detached) Put(ctx context.Context, key string, size int64, body Body) error {
	return d.lend(ctx, key, body, func(body Body) error { return d.directory.Put(ctx, key, size, body) })
}

func (d detached) Create(ctx context.Context, key string, size int64, body Body) error {
	return d.lend(ctx, key, body, func(body Body) error { return d.directory.Create(ctx, key, size, body) })
}

// lend lets a call use a body only until it is given up.
func (d detached) lend(ctx context.Context, key string, body Body, call func(Body) error) error {
	return lend(body, func(lent io.Reader) error {
		return d.do(ctx, key, func() error { return call(func() (io.ReadCloser, error) { return io.NopCloser(lent), nil }) })
	})
}

func (d detached) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	file, err := await(ctx, d, key, func() (io.ReadCloser, error) { return d.directory.Get(ctx, key) }, func(r io.ReadCloser) { _ = r.Close() })
	if err != nil {
		return nil, err
	}
	return &detachedReader{ctx: ctx, from: d, key: key, file: file, lent: newLoan(file)}, nil
}

type detachedReader struct {
	ctx     context.Context
	from    detached
	key     string
	file    io.Closer
	lent    loan
	closing sync.Once
	buffer  []byte // which a read that was given up may still fill
}

func (r *detachedReader) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	if p = p[:min(len(p), 256<<10)]; len(r.buffer) < len(p) {
		r.buffer = make([]byte, len(p))
	}
	buffer := r.buffer[:len(p)]
	n, err := await(r.ctx, r.from, r.key, func() (int, error) { return r.lent.Read(buffer) }, nil)
	return copy(p, buffer[:n]), err
}

func (r *detachedReader) Close() error {
	go r.closing.Do(func() {
		r.lent.end()
		_ = r.file.Close()
	})
	return nil
}

func (d detached) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	own := make([]byte, len(p))
	err := d.do(ctx, key, func() error { return d.directory.ReadAt(ctx, key, own, offset) })
	if err == nil {
		copy(p, own)
	}
	return err
}

func (d detached) List(ctx context.Context, dir string) ([]Object, error) {
	return await(ctx, d, dir, func() ([]Object, error) { return d.directory.List(ctx, dir) }, nil)
}

func (d detached) Delete(ctx context.Context, keys ...string) error {
	keys = append([]string(nil), keys...)
	return d.do(ctx, "", func() error { return d.directory.Delete(ctx, keys...) })
}
