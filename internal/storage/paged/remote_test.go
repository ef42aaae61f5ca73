package paged

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sim"
)

type slowStore struct {
	p              *sim.Process
	latency        time.Duration
	err            error
	requests, open int
	mostOpen       int
}

func (s *slowStore) ReadAt(_ context.Context, dst []byte, offset int64) error {
	s.requests++
	s.open += len(dst)
	s.mostOpen = max(s.mostOpen, s.open)
	s.p.Sleep(s.latency)
	s.open -= len(dst)
	if s.err == nil {
		copy(dst, content[offset:][:len(dst)])
	}
	return s.err
}

func (*slowStore) Near(int64, int64) bool { return false }

func simulateStore(t *testing.T, run func(p *sim.Process, store *slowStore, remote, local *File)) {
	simulate(t, func(p *sim.Process, _ *sim.Disk, local *File) {
		store := &slowStore{p: p, latency: usualLatency}
		run(p, store, local.pager.OpenRemote("f", int64(len(content)), store), local)
	})
}

func TestAnyMixOfRequestsGivesARemoteFile(t *testing.T) {
	simulateStore(t, func(_ *sim.Process, _ *slowStore, f, _ *File) {
		f.pager.Fit(smallCache, tuning.Bypass)
		r, v := rand.New(rand.NewPCG(1, 2)), f.viewFor(new(task))
		defer v.session.End()
		for at := 0; at < len(content); at += r.IntN(400 << 10) {
			to := min(at+1+r.IntN(1<<r.IntN(21)), len(content))
			v.Ahead(min(at+r.IntN(1<<20), to-1), to, slice.Kind(r.IntN(3)))
			need(t, v, at, to, to+r.IntN(1<<20))
		}
		need(t, v, len(content)-1, len(content), 0)
	})
}

func TestRequestsToAStoreGoSideBySideWithinHalfTheCache(t *testing.T) {
	simulateStore(t, func(p *sim.Process, store *slowStore, f, _ *File) {
		const cache, reads = 4 << 20, 200
		f.pager.Fit(cache, tuning.Bypass)
		v := f.viewFor(new(task))
		defer v.session.End()
		for k := range reads {
			v.Ahead(10*k*remoteBlock, 10*k*remoteBlock+1, slice.Points)
		}
		v.session.own.flush()
		p.Sleep(5 * usualLatency)
		if store.requests != reads || store.mostOpen > cache/2+remoteBlock {
			t.Errorf("%d requests were made, with up to %d bytes in flight", store.requests, store.mostOpen)
		}
	})
}

func TestNeighbouringReadsAreJoined(t *testing.T) {
	simulateStore(t, func(_ *sim.Process, store *slowStore, f, _ *File) {
		const runs, apart = 18, 50_000
		v := f.viewFor(new(task))
		defer v.session.End()
		for k := range runs {
			v.Ahead(k*apart, k*apart+100, slice.Points)
		}
		need(t, v, 0, (runs-1)*apart, 0)
		if store.requests != 1 {
			t.Errorf("they took %d requests", store.requests)
		}
	})
}

func TestAHungStoreIsNoFaultOfTheDisk(t *testing.T) {
	simulateStore(t, func(p *sim.Process, store *slowStore, remote, local *File) {
		store.latency, store.err = 10*time.Second, errors.New("no answer")
		var got error
		p.Go(func() {
			v := remote.viewFor(new(task))
			defer v.session.End()
			v.Ahead(0, len(content), slice.Points)
			got = failure(v, 0, 1)
		})
		p.Sleep(5 * time.Second)
		began := p.Now()
		need(t, local.viewFor(new(task)), 0, 1<<20, 0)
		if pager := local.pager; p.Now()-began > time.Second || pager.Stalled() || pager.Backlog() > 0 {
			t.Errorf("a local read took %v, and the disk's backlog is %v", p.Now()-began, pager.Backlog())
		}
		p.Sleep(20 * time.Second)
		if !errors.Is(got, store.err) || errors.Is(got, ErrUnreadable) {
			t.Errorf("the remote read ended with %v", got)
		}
		store.err = nil
		need(t, remote.viewFor(new(task)), 0, 1<<20, 0)
	})
}
