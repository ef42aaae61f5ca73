package store

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
)

// hangingStore hangs in the calls for which hangs holds, until the test ends.
func hangingStore(t *testing.T, hangs func(path string) bool) Store {
	limited, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	s, err := Open(backups.Location{URL: "file://" + t.TempDir()}, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hangs(op.Path) {
			<-limited.Done()
		}
		return nil
	})), sched.Real)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func briefly(t *testing.T, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	return call(ctx)
}

func TestNoCallToADirectoryThatHangsOutlastsItsContext(t *testing.T) {
	s := hangingStore(t, func(string) bool { return true })
	for i, call := range []func(context.Context) error{
		func(ctx context.Context) error { return s.Put(ctx, "a", 0, InMemory(nil)) },
		func(ctx context.Context) error { return s.Create(ctx, "b", 0, InMemory(nil)) },
		func(ctx context.Context) error { _, err := s.Get(ctx, "c"); return err },
		func(ctx context.Context) error { return s.ReadAt(ctx, "d", make([]byte, 1), 0) },
		func(ctx context.Context) error { _, err := s.List(ctx, ""); return err },
		func(ctx context.Context) error { return s.Delete(ctx, "e") },
	} {
		if err := briefly(t, call); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("call %d got %v", i, err)
		}
	}
}

func TestHungCallsAreFewAndKeepNothingSoundOutForLong(t *testing.T) {
	h, now := newHangs(), time.Now()
	hang := func(key string) (admitted bool) {
		if admitted = h.admit(key, now); admitted {
			h.abandon(key, now)
		}
		return admitted
	}
	for range 1000 {
		hang("bad")
	}
	if h.threads != mostForKey || !h.admit("sound", now) {
		t.Fatalf("one object holds %d threads, or keeps another out", h.threads)
	}
	for i := range 10_000 {
		hang(strconv.Itoa(i % 100))
		h.returned("sound", false)
	}
	if h.threads > mostForAll {
		t.Fatalf("a hundred objects hold %d threads beside sound ones", h.threads)
	}
	for end := now.Add(24 * time.Hour); now.Before(end); now = now.Add(time.Second) {
		hang(now.String())
	}
	if h.threads > 4*mostForAll {
		t.Fatalf("a lost mount holds %d threads after a day", h.threads)
	}
	if now = now.Add(longestRest); !h.admit("sound", now) {
		t.Fatal("no call tries the mount again")
	}
	if h.returned("sound", false); !h.admit("other", now) || !h.admit("bad", now) {
		t.Error("the mended mount stays shut")
	}
}
