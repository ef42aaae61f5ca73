package sim

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/storage/store"
)

// StoreFault is how an object store misbehaves.
type StoreFault string

// The faults of a store. The last three strike only some calls.
const (
	StoreWell    StoreFault = ""
	StoreSlow    StoreFault = "slow store"
	StoreDown    StoreFault = "store down"
	StoreHangs   StoreFault = "hanging store"
	StoreRefuses StoreFault = "throttling store" // also after it has done what was asked
	StoreLies    StoreFault = "lying store"      // with wrong bytes, missing objects and short listings
	StoreSpoils  StoreFault = "spoiling store"   // it confirms an upload that it has dropped or damaged
)

// StoreFaults lists them all.
var StoreFaults = []StoreFault{StoreSlow, StoreDown, StoreHangs, StoreRefuses, StoreLies, StoreSpoils}

// Stores is the condition of the object stores that a fleet's machines use.
type Stores struct {
	Fault StoreFault
	// Around, if set, is called on a machine's process before and after each call, with the call's name.
	Around func(m *Machine, call string)
}

// Wrap returns a store as the present process of a machine sees it. Each call is a moment for a fault, as "store.Put" is.
func (s *Stores) Wrap(m *Machine, inner store.Store) store.Store {
	return faultyStore{inner, s, m, m.Process}
}

type faultyStore struct {
	store.Store
	*Stores
	machine *Machine
	process *Process
}

var errStore = errors.New("the store refuses")

func (s faultyStore) strikes(fault StoreFault) bool {
	return s.Fault == fault && s.process.world.Chance(0.5)
}

func (s faultyStore) call(ctx context.Context, name string, do func() error) error {
	w := s.process.world
	leg := func() error {
		if s.Around != nil {
			s.Around(s.machine, name)
		}
		delay := w.Between(time.Millisecond, 15*time.Millisecond)
		if s.Fault == StoreSlow {
			delay = w.Between(0, 2*time.Second)
		}
		for more := true; more; more, delay = s.Fault == StoreHangs, time.Second {
			if err := sched.Sleep(ctx, s.process, delay); err != nil {
				return err
			}
		}
		if s.Fault == StoreDown || s.strikes(StoreRefuses) {
			return errStore
		}
		return nil
	}
	if err := leg(); err != nil {
		return err
	}
	s.machine.fleet.spring(s.machine, "store."+name)
	result := do()
	if err := leg(); err != nil {
		return err
	}
	return result
}

func (s faultyStore) Put(ctx context.Context, key string, size int64, body store.Body) error {
	return s.call(ctx, "Put", func() error {
		if s.strikes(StoreSpoils) {
			if s.process.world.Chance(0.5) {
				return nil
			}
			body = store.InMemory(make([]byte, size))
		}
		return s.Store.Put(ctx, key, size, body)
	})
}

func (s faultyStore) Create(ctx context.Context, key string, size int64, body store.Body) error {
	return s.call(ctx, "Create", func() error { return s.Store.Create(ctx, key, size, body) })
}

func (s faultyStore) Get(ctx context.Context, key string) (body io.ReadCloser, _ error) {
	err := s.call(ctx, "Get", func() (err error) {
		body, err = s.Store.Get(ctx, key)
		return err
	})
	return body, err
}

func (s faultyStore) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	return s.call(ctx, "ReadAt", func() error {
		err := s.Store.ReadAt(ctx, key, p, offset)
		if w := s.process.world; s.strikes(StoreLies) {
			if p[w.Rand.IntN(len(p))]++; w.Chance(0.2) {
				return fs.ErrNotExist
			}
		}
		return err
	})
}

func (s faultyStore) List(ctx context.Context, dir string) (objects []store.Object, _ error) {
	err := s.call(ctx, "List", func() (err error) {
		objects, err = s.Store.List(ctx, dir)
		return err
	})
	return slices.DeleteFunc(objects, func(store.Object) bool { return s.strikes(StoreLies) }), err
}

func (s faultyStore) Delete(ctx context.Context, keys ...string) error {
	return s.call(ctx, "Delete", func() error { return s.Store.Delete(ctx, keys...) })
}
