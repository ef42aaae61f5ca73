package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
)

func TestNoCallToADirectoryThatHangsOutlastsItsContext(t *testing.T) {
	hang, mend := context.WithTimeout(t.Context(), 20*time.Second)
	defer mend()
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { <-hang.Done(); return nil }))
	s, err := Open(backups.Location{URL: "file://" + t.TempDir()}, fs, sched.Real)
	if err != nil {
		t.Fatal(err)
	}
	calls := []func(context.Context) error{
		func(ctx context.Context) error { return s.Put(ctx, "a", 0, InMemory(nil)) },
		func(ctx context.Context) error { return s.Create(ctx, "a", 0, InMemory(nil)) },
		func(ctx context.Context) error { _, err := s.Get(ctx, "a"); return err },
		func(ctx context.Context) error { return s.ReadAt(ctx, "a", make([]byte, 1), 0) },
		func(ctx context.Context) error { _, err := s.List(ctx, ""); return err },
		func(ctx context.Context) error { return s.Delete(ctx, "a") },
	}
	for i := range mostAbandoned + 1 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		want := map[bool]error{false: context.DeadlineExceeded, true: errHung}[i == mostAbandoned]
		if err := calls[i%len(calls)](ctx); !errors.Is(err, want) || hang.Err() != nil {
			t.Fatalf("call %d got %v, and the hang %v", i, err, hang.Err())
		}
		cancel()
	}
	for mend(); errors.Is(s.Put(t.Context(), "b", 0, InMemory(nil)), errHung); {
		time.Sleep(time.Millisecond)
	}
	if err := s.Put(t.Context(), "b", 0, InMemory(nil)); err != nil {
		t.Error(err)
	}
}
