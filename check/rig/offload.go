package rig

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

func offloads(o Options) bool { return o.Offload }

// startStore comes before the nodes, which need its address.
func (c *Cluster) startStore(ctx context.Context) error {
	at, stop, err := s3test.MinIO.Run(ctx, filepath.Join(c.opts.Dir, "store"))
	if err != nil {
		return err
	}
	c.store = s3test.NewProxy(at)
	c.env, c.stopStore = append(c.env, c.store.Environment()...), func() {
		c.store.Close()
		stop()
	}
	return nil
}

func (c *Cluster) offload(ctx context.Context, through int) error {
	return c.operate(ctx, through, "admin", "offload", "--to", c.store.URL, "--after", "1s", "--delete-after", "1m")
}

// awaitStoreReads returns once queries depend on the store.
func (s *strike) awaitStoreReads() error {
	return s.awaitStatus(func(st *admin.Status) bool { return st.Offload != nil && st.Offload.CacheMisses > 0 })
}

// harmStore lets any request fail meanwhile, as nearly all of the load's points are old enough to be offloaded.
func harmStore(fault s3test.Fault) func(*strike) error {
	return func(s *strike) error {
		if err := s.awaitStoreReads(); err != nil {
			return err
		}
		s.Nodes, s.From = s.spared, s.Client.Record.Now()
		s.store.Set(fault)
		if fault == s3test.Down {
			s.hold(3 * outage)
		} else {
			s.sleep(2 * outage)
		}
		s.store.Set(s3test.Well)
		s.sleep(2 * settling)
		return nil
	}
}

// crashWhileOffloading kills all nodes, and so whichever is at work, before and after each kind of request that an upload or a deletion makes.
func (s *strike) crashWhileOffloading() error {
	for _, step := range []struct{ method, suffix string }{{http.MethodPut, ".blocks"}, {http.MethodPut, ".catalogue"}, {http.MethodDelete, ".blocks"}} {
		for _, after := range []bool{false, true} {
			err := s.crashAt(func(r *http.Request, answered bool) bool {
				return answered == after && r.Method == step.method && strings.HasSuffix(r.URL.Path, step.suffix) && !strings.HasSuffix(r.URL.Path, "/0000000000.catalogue")
			})
			if err != nil {
				return fmt.Errorf("%s of a %s: %w", step.method, step.suffix, err)
			}
		}
	}
	return nil
}

func (s *strike) crashAt(moment func(r *http.Request, answered bool) bool) error {
	var sprung atomic.Bool
	reached, killed := make(chan struct{}), make(chan struct{})
	s.store.Watch.Store(new(func(r *http.Request, answered bool) {
		if moment(r, answered) && !sprung.Swap(true) {
			close(reached)
			<-killed
		}
	}))
	defer s.store.Watch.Store(nil)
	ctx, cancel := context.WithTimeout(s.ctx, 4*recovery)
	defer cancel()
	select {
	case <-reached:
	case <-ctx.Done():
		close(killed)
		return errors.New("no such request came")
	}
	return s.aside(s.Kind+", kill-all", s.spared, func(s *strike) error {
		return s.down(0, func() error { close(killed); return nil })
	})
}

// recall turns offloading off, kills a node meanwhile, and shows that no request needs the store afterwards. It then turns it on again.
func (s *strike) recall() error {
	if err := errors.Join(s.awaitStoreReads(), s.operate(s.ctx, s.spared[0], "admin", "offload", "--off")); err != nil {
		return err
	}
	if err := s.aside("recall, and kill", s.spared[1:2], (*strike).crash); err != nil {
		return err
	}
	if err := s.operate(s.ctx, s.spared[0], "admin", "offload", "--wait"); err != nil {
		return err
	}
	s.store.Set(s3test.Down)
	s.sleep(2 * outage)
	s.store.Set(s3test.Well)
	return s.offload(s.ctx, s.spared[0])
}
