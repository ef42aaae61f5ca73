package offload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

func newSweeper() *sweeper {
	return &sweeper{Service: &Service{Config: Config{Runtime: sched.Real}, blanks: newBlanks()}}
}

// answers is a store that fails the reads of some keys.
type answers struct {
	store.Store
	errs map[string]error
}

func (a answers) Get(_ context.Context, key string) (io.ReadCloser, error) {
	return io.NopCloser(strings.NewReader("")), a.errs[key]
}

func TestEachObjectThatAListingLacksGetsItsOwnVerdict(t *testing.T) {
	down := errors.New("down")
	in := answers{errs: map[string]error{"a": nil, "b": fs.ErrNotExist, "c": store.ErrDenied, "d": down, "e": down}}
	w, suspects := newSweeper(), map[string]*cluster.FileRef{}
	for key := range in.errs {
		suspects[key] = new(cluster.FileRef)
	}
	w.lost = []string{"a", "e"}
	if lost := w.confirmLost(t.Context(), in, suspects); !slices.Equal(lost, []string{"b", "c", "e"}) {
		t.Errorf("got %q", lost)
	}
}

// keepsFirst is a file system on which one file may not be removed.
type keepsFirst struct{ vfs.FS }

func (k keepsFirst) Remove(name string) error {
	if name == "/a/0" {
		return fs.ErrPermission
	}
	return k.FS.Remove(name)
}

func TestAnObjectThatCannotBeDeletedKeepsNoOther(t *testing.T) {
	in, err := store.Open(backups.Location{URL: "file:///"}, keepsFirst{vfs.NewMem()}, sched.Real)
	keys := make([]string, 600)
	for i := 0; i < len(keys) && err == nil; i++ {
		keys[i] = fmt.Sprint("a/", i)
		err = in.Put(t.Context(), keys[i], 0, store.InMemory(nil))
	}
	if err != nil {
		t.Fatal(err)
	}
	err = newSweeper().delete(t.Context(), in, keys, time.Hour)
	if left, _ := in.List(t.Context(), "a"); err == nil || len(left) != 1 {
		t.Errorf("%d objects are left: %v", len(left), err)
	}
}
