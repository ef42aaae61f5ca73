package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/node/local"
)

// withCopy stops a lone node, and starts it and a copy of its directory.
func withCopy(t *testing.T) (original, clone *site) {
	dir, copied := t.TempDir(), t.TempDir()
	first := openSite(t, local.Options{Nodes: 1, Dir: dir})
	first.Stop()
	first.check(os.CopyFS(copied, os.DirFS(dir)))
	clone = openSite(t, local.Options{Nodes: 1, Dir: copied})
	return openSite(t, local.Options{Nodes: 1, Dir: dir}), clone
}

func TestACopyOfAClusterKeepsItsBackupsApart(t *testing.T) {
	to := "file://" + t.TempDir()
	original, clone := withCopy(t)
	original.write("m power=1500 1772323200000000000")
	clone.write("m power=-1 1772323200000000000")
	want := original.export(original.client, nil)
	own := backupID.FindString(original.shardline("backup", "--to", to))
	clone.fails(own, "restore", "--from", to, "--match", "power")
	clone.wantText(clone.shardline("backup", "--to", to), "A copy of this cluster")
	second := backupID.FindString(clone.shardline("backup", "--to", to))

	clone.shardline("backup", "prune", "--to", to, "--keep", "1", "--yes")
	if kept := backupID.FindAllString(clone.shardline("backup", "list", "--to", to), -1); len(kept) != 2 {
		t.Errorf("the store has %q, want %s and %s", kept, own, second)
	}
	clone.wantText(clone.shardline("backup", "verify", "--to", to), second)
	original.shardline("admin", "delete", "power", "--yes")
	original.wantText(original.shardline("restore", "--from", to, "--match", "power"), own)
	original.wantPoints(original.export(original.client, nil), want)
}

// pruneOnACopy returns an error if a copy of a stopped cluster drops that cluster's only backup.
func pruneOnACopy(t *testing.T, sameAddress bool) error {
	dir, copied, to := t.TempDir(), t.TempDir(), "file://"+t.TempDir()
	opts := local.Options{Nodes: 1, Dir: dir, Port: must(child.FreePorts(2))}
	original := openSite(t, opts)
	shared := backupID.FindString(original.shardline("backup", "--to", to))
	original.Stop()
	original.check(os.CopyFS(copied, os.DirFS(dir)))
	clone := openSite(t, local.Options{Nodes: 1, Dir: copied, Port: map[bool]int{true: opts.Port}[sameAddress]})
	clone.shardline("backup", "--to", to)
	clone.shardline("backup", "prune", "--to", to, "--keep", "1", "--yes")
	clone.Stop()
	if original = openSite(t, opts); !strings.Contains(original.shardline("backup", "list", "--to", to), shared) {
		return errors.New("the original has no backup left")
	}
	original.wantText(original.shardline("backup", "verify", "--to", to), shared)
	return nil
}

func TestACopysPruneSparesTheBackupsFromBeforeIt(t *testing.T) {
	if err := pruneOnACopy(t, false); err != nil {
		t.Error(err)
	}
}

// Nothing tells this copy from a cluster that was restarted.
func TestACopyWithTheSameAddressSparesTheBackupsFromBeforeIt(t *testing.T) {
	knownbug.Expect(t, "copy_shares_backups", pruneOnACopy(t, true))
}

// A member's address leads to another cluster, as a loopback address does from the operator's machine.
func TestABackupFailsOverToNoOtherCluster(t *testing.T) {
	meant, stranger, store := newSite(t, 1), newSite(t, 1), backups.Location{URL: "file://" + t.TempDir()}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	list := must(json.Marshal(backups.Request{Action: backups.List, Store: store}))
	resp, err := http.Post(meant.URLs()[0]+admin.BackupPath, "application/json", bytes.NewReader(list))
	meant.check(err)
	defer resp.Body.Close()
	var first admin.BackupNews
	meant.check(json.NewDecoder(resp.Body).Decode(&first))
	first.Nodes, first.Result = []string{stranger.Nodes()[0].HTTP}, nil

	calls := make(chan struct{}, 1)
	dying := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		select {
		case calls <- struct{}{}:
			_ = json.NewEncoder(w).Encode(first)
		default: // the stranger has been asked
			cancel()
		}
	}))
	defer dying.Close()
	result, err := (&admin.Client{URL: dying.URL}).Backups(ctx, backups.Request{Action: backups.Create, Store: store}, nil, func(backups.Progress) {})
	if err == nil {
		t.Errorf("another cluster was backed up: %+v", result.Backups)
	}
}
