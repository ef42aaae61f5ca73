package remote

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// mostDamaged is how many objects a node remembers, and recheckWidth how many of them it reads at once.
const mostDamaged, recheckWidth = 64, 8

// IsDamage reports whether the failure of a request is about its object, and not about the store.
func IsDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errWrongBytes) || errors.Is(err, store.ErrShort) ||
		errors.Is(err, store.ErrArchived) || durable.Unreadable(err)
}

// Name tells an object from all others.
type Name struct {
	Key      string
	Object   cluster.Object
	Checksum uint64
}

// damage is the objects that reads have found damaged, each with the blocks that show it.
type damage struct {
	mu    locks.Mutex[damage]
	found map[Name]blocks
}

func (d *damage) note(b blocks) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.found) < mostDamaged && !b.uploading {
		d.found[b.name] = b
	}
}

func (d *damage) list() []blocks {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.SortedFunc(maps.Values(d.found), func(a, b blocks) int {
		return cmp.Or(cmp.Compare(a.name.Key, b.name.Key), cmp.Compare(a.name.Object.Store, b.name.Object.Store))
	})
}

// Damaged returns the objects that reads on this node have found damaged.
func (c *Client) Damaged() (names []Name) {
	for _, b := range c.damage.list() {
		names = append(names, b.name)
	}
	return names
}

// Forget takes an object out of Damaged.
func (c *Client) Forget(name Name) {
	c.damage.mu.Lock()
	defer c.damage.mu.Unlock()
	delete(c.damage.found, name)
}

// Recheck forgets the damaged objects that have been mended. It returns when ctx ends, even if a directory hangs.
func (c *Client) Recheck(ctx context.Context) {
	all, done := c.damage.list(), make(chan struct{})
	if len(all) == 0 {
		return
	}
	c.cfg.Runtime.Go(func() {
		defer close(done)
		_ = sched.Each(c.cfg.Runtime, len(all), recheckWidth, func(i int) error {
			if all[i].try(ctx) == nil {
				c.Forget(all[i].name)
			}
			return nil
		})
	})
	_ = c.cfg.Runtime.Wait(ctx, done, sched.Forever)
}

// CheckEnd reads the last block from the store, with one request. IsDamage can judge its failure.
func (f *File) CheckEnd(ctx context.Context) error { return f.blocksOf(f.size-1, 1).try(ctx) }

func (b blocks) try(ctx context.Context) error {
	c := b.client
	if err := c.requests.Acquire(ctx, c.cfg.Runtime); err != nil {
		return err
	}
	defer c.requests.Release()
	got := c.request(ctx, b)
	if got.err == nil {
		buffers.Put(got.frames)
	}
	return got.err
}
