package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// bare is a store that neither lists, replaces nor deletes.
type bare struct {
	store.Store
	inner  store.Store
	create func(key string, pass func() error) error
	absent error
}

func (s *bare) Create(ctx context.Context, key string, size int64, body store.Body) error {
	pass := func() error { return s.inner.Create(ctx, key, size, body) }
	if s.create != nil {
		return s.create(key, pass)
	}
	return pass()
}

func (s *bare) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := s.inner.Get(ctx, key)
	if errors.Is(err, fs.ErrNotExist) && s.absent != nil {
		err = s.absent
	}
	return body, err
}

func newStore() *bare {
	in, _ := store.Open(backups.Location{URL: "file:///s"}, vfs.NewMem(), sched.Real)
	return &bare{inner: in}
}

// site is a cluster. A copy of the value is a copy of the cluster.
type site struct {
	topology cluster.Topology
	random   *rand.Rand
}

func newSite() *site { return &site{random: rand.New(rand.NewPCG(1, 2))} }

func (s *site) owner(in store.Store) Owner {
	edit := func(_ context.Context, change func(*cluster.Topology) error) error { return change(&s.topology) }
	return Owner{Ledger: Ledger{in, "d"}, Name: "c", Edit: edit, Rand: s.random.Uint64}
}

func add(t *testing.T, by Owner, state int) error {
	_, err := by.Append(t.Context(), read(t, by.Ledger, 0), state)
	return err
}

func read(t *testing.T, l Ledger, known uint64) *Head {
	t.Helper()
	head, err := l.Read(t.Context(), known)
	want(t, err, nil)
	return head
}

func want(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestTheLatestEntryIsFoundFromAnyEarlierOne(t *testing.T) {
	for _, absent := range []error{nil, store.ErrDenied} {
		in, s := newStore(), newSite()
		in.absent = absent
		by, state := s.owner(in), ""
		for number := uint64(1); number < 40; number++ {
			if number%5 < 2 {
				_, err := by.AppendBlank(t.Context(), read(t, by.Ledger, 0))
				want(t, err, nil)
			} else {
				want(t, add(t, by, int(number)), nil)
				state = fmt.Sprint(number)
			}
			for known := range number + 1 {
				if head := read(t, by.Ledger, known); head.Number != number || string(head.State) != state || head.Blank != min(number, number/5*5+1) {
					t.Fatalf("from %d of %d: %+v", known, number, head)
				}
			}
		}
		if len(s.topology.StoreTokens) > 2 {
			t.Errorf("the cluster keeps %v", s.topology.StoreTokens)
		}
	}
}

func TestALateEntryIsRefused(t *testing.T) {
	by := newSite().owner(newStore())
	for later := range 4 {
		stale := read(t, by.Ledger, 0)
		for range later + 1 {
			want(t, add(t, by, 1), nil)
		}
		_, err := by.Append(t.Context(), stale, 2)
		want(t, err, ErrOvertaken)
		_, err = by.AppendBlank(t.Context(), stale)
		want(t, err, ErrOvertaken)
	}
	want(t, add(t, by, 1), nil)
}

func TestOfAClusterAndItsCopyTheFirstToUseAStoreKeepsIt(t *testing.T) {
	for before := range 3 {
		in, first := newStore(), newSite()
		for range before {
			want(t, add(t, first.owner(in), 1), nil)
		}
		second := *first
		want(t, add(t, first.owner(in), 1), nil)
		taker := second.owner(in)
		want(t, add(t, taker, 2), ErrNotOwner)
		_, err := taker.AppendBlank(t.Context(), read(t, taker.Ledger, 0))
		want(t, err, ErrNotOwner)
		want(t, add(t, first.owner(in), 1), nil)

		taker.TakeOver = true
		want(t, add(t, taker, 2), nil)
		want(t, add(t, first.owner(in), 1), ErrNotOwner)
		want(t, add(t, second.owner(in), 2), nil)
	}
}

// A create fails before or after it takes effect, or takes effect just before a later one.
func TestNoFailureCostsAClusterItsStore(t *testing.T) {
	in, s, broken := newStore(), newSite(), errors.New("no answer")
	by, random := s.owner(in), rand.New(rand.NewPCG(3, 4))
	var held []func() error
	in.create = func(key string, pass func() error) error {
		if key == by.Key(0) {
			return pass()
		}
		switch random.IntN(6) {
		case 0:
			held = append(held, pass)
			return broken
		case 1:
			_ = pass()
			return broken
		case 2:
			_ = pass() // and the request is repeated
		case 3:
			for _, late := range slices.Backward(held) {
				_ = late()
			}
			held = nil
		}
		return pass()
	}
	for state := range 500 {
		err := add(t, by, state)
		if head := read(t, by.Ledger, 0); errors.Is(err, ErrNotOwner) || !errors.Is(err, broken) && (err == nil) != (string(head.State) == fmt.Sprint(state)) {
			t.Fatalf("adding %d gave %v, and the ledger has %s", state, err, head.State)
		}
	}
	in.create = func(key string, pass func() error) error {
		if key == by.Key(0) {
			return pass()
		}
		return store.ErrFull
	}
	for range 3 * mostTokens {
		want(t, add(t, by, 0), store.ErrFull)
	}
	if in.create = nil; len(s.topology.StoreTokens) > mostTokens+1 {
		t.Errorf("the cluster keeps %d tokens", len(s.topology.StoreTokens))
	}
	want(t, add(t, by, 0), nil)
}

func TestAClusterRemembersTheStoresThatItUsedLast(t *testing.T) {
	s, used, left := newSite(), newStore(), newStore()
	want(t, add(t, s.owner(left), 0), nil)
	for i := range 2 * mostLedgers {
		if want(t, add(t, s.owner(newStore()), 0), nil); i%(mostLedgers-1) == 0 {
			want(t, add(t, s.owner(used), 0), nil)
		}
	}
	want(t, add(t, s.owner(left), 0), ErrNotOwner)
}

func TestAClusterNeverForgetsItsOffloadStore(t *testing.T) {
	s := newSite()
	by := s.owner(newStore())
	want(t, add(t, by, 0), nil)
	s.topology.Offload = s.topology.Offload.With(cluster.OffloadStore{ID: read(t, by.Ledger, 0).ID})
	for range mostLedgers + 1 {
		want(t, add(t, s.owner(newStore()), 0), nil)
	}
	want(t, add(t, by, 0), nil)
}

func TestAStoreThatIgnoresTheConditionGetsNoEntry(t *testing.T) {
	in := newStore()
	in.create = func(_ string, pass func() error) error { _ = pass(); return nil }
	by := newSite().owner(in)
	if err := add(t, by, 1); !strings.Contains(fmt.Sprint(err), "If-None-Match") || read(t, by.Ledger, 0).Number != 0 {
		t.Errorf("got %v", err)
	}
}

func TestADamagedEntryNeverPassesForAnother(t *testing.T) {
	in := newStore()
	by := newSite().owner(in)
	want(t, errors.Join(add(t, by, 1), add(t, by, 2)), nil)
	data, err := store.ReadSmall(t.Context(), in, by.Key(2), maxEntryBytes)
	want(t, err, nil)
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		want(t, in.inner.Put(t.Context(), by.Key(2), int64(len(damaged)), store.InMemory(damaged)), nil)
		if head, err := by.Read(t.Context(), 0); err == nil && (head.Number != 2 || head.Damage == "" && string(head.State) != "2") {
			t.Fatalf("%s was read as %+v", damaged, head)
		}
	}
	want(t, add(t, by, 3), ErrNotOwner)
	by.TakeOver = true
	want(t, add(t, by, 3), nil)
	if head := read(t, by.Ledger, 0); head.Damage != "" || head.Blank != 2 {
		t.Errorf("after a take-over: %+v", head)
	}
}

func FuzzEntry(f *testing.F) {
	data, _ := (&Head{Number: 1, Owners: map[string]Hex{"c": 7}, State: []byte("{}")}).encode()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if head, err := decode(data, 1); err == nil && head.Number != 1 {
			t.Fatalf("%s was read as %+v", data, head)
		}
	})
}
