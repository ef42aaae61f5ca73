package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node/local"
)

// The copy is made after the cluster has moved and has said so in the store, and before it has taken that over.
func TestACopyOfAClusterThatHadYieldedWarnsTheOwner(t *testing.T) {
	t.Parallel()
	dir, copied, store := t.TempDir(), t.TempDir(), t.TempDir()
	open := func(dir string) *site { return openSite(t, local.Options{Nodes: 1, Groups: 1, Dir: dir}) }
	first := open(dir)
	first.shardline("admin", "offload", "--to", "file://"+store, "--after", "30d")
	first.Stop()
	moved := open(dir)
	awaitSharedStore(t, store)
	time.Sleep(time.Second) // the topology notes it after the store
	moved.Stop()
	moved.check(os.CopyFS(copied, os.DirFS(dir)))
	owner := open(dir)
	owner.shardline("admin", "offload", "--take-over")
	open(copied)
	awaitSharedStore(t, store)
}

func awaitSharedStore(t *testing.T, dir string) {
	t.Helper()
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		latest, _ := os.ReadFile(slices.Max(must(filepath.Glob(filepath.Join(dir, "offload", "*", "owner", "0*")))))
		if bytes.Contains(latest, []byte(`"shared"`)) {
			return
		}
	}
	t.Fatal("nobody has said in the store that it is shared")
}
