package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/node/local"
)

// twins is a lone node's directory with one backup, and a copy of that directory. They run in turn, at one address.
type twins struct {
	t              *testing.T
	original, copy local.Options
	to, shared     string
}

func newTwins(t *testing.T) twins {
	port := must(child.FreePorts(2))
	w := twins{t: t, to: "file://" + t.TempDir()}
	w.original, w.copy = local.Options{Nodes: 1, Dir: t.TempDir(), Port: port}, local.Options{Nodes: 1, Dir: t.TempDir(), Port: port}
	w.on(w.original, func(s *site) {
		s.write("m power=1 1")
		w.shared = w.backUp(s)
	})
	if err := os.CopyFS(w.copy.Dir, os.DirFS(w.original.Dir)); err != nil {
		t.Fatal(err)
	}
	return w
}

func (w twins) on(opts local.Options, run func(*site)) {
	s := openSite(w.t, opts)
	defer s.Stop()
	run(s)
}

func (w twins) backUp(s *site, flags ...string) string {
	return backupID.FindString(s.shardline(append([]string{"backup", "--to", w.to}, flags...)...))
}

func (w twins) wantListed(s *site, ids ...string) {
	w.t.Helper()
	if listed := backupID.FindAllString(s.shardline("backup", "list", "--to", w.to), -1); !slices.Equal(listed, ids) {
		w.t.Fatalf("the store has %q, want %q", listed, ids)
	}
	for _, id := range ids {
		s.shardline("backup", "verify", "--to", w.to, "--backup", id)
	}
}

func (w twins) wantRefused(s *site) {
	s.fails("--take-over", "backup", "--to", w.to)
	s.fails("--take-over", "backup", "prune", "--to", w.to, "--keep", "1", "--yes")
	s.fails("--take-over", "backup", "prune", "--to", w.to, "--backup", w.shared, "--yes")
	s.fails("--backup", "restore", "--from", w.to, "--match", "power")
}

// Nothing tells the two apart, so this holds whichever of them is the original.
func TestAnIdenticalCopyLosesAStoreOnceTheOriginalUsesIt(t *testing.T) {
	w, own, taken := newTwins(t), "", ""
	w.on(w.original, func(s *site) { own = w.backUp(s) })
	w.on(w.copy, func(s *site) {
		w.wantRefused(s)
		w.wantListed(s, w.shared, own)
		taken = w.backUp(s, "--take-over")
	})
	w.on(w.original, func(s *site) {
		w.wantRefused(s)
		w.wantListed(s, w.shared, own, taken)
	})
}

func TestACopyElsewhereKeepsItsBackupsApart(t *testing.T) {
	w, second := newTwins(t), ""
	w.copy.Port = 0
	w.on(w.copy, func(s *site) {
		s.wantText(s.shardline("backup", "verify", "--to", w.to), w.shared) // it may be the original, which has moved
		s.wantText(s.shardline("backup", "--to", w.to), "or is a copy", "Uploaded 0 files")
		s.write("m power=-1 2")
		second = w.backUp(s)
		s.shardline("backup", "prune", "--to", w.to, "--keep", "1", "--yes")
		w.wantListed(s, w.shared, second)
		s.wantText(s.shardline("backup", "verify", "--to", w.to), second)
	})
	w.on(w.original, func(s *site) {
		want := s.export(s.client, nil)
		s.shardline("admin", "delete", "power", "--yes")
		s.wantText(s.shardline("restore", "--from", w.to, "--match", "power"), w.shared)
		s.wantPoints(s.export(s.client, nil), want)
		own := w.backUp(s)
		s.shardline("backup", "prune", "--to", w.to, "--keep", "1", "--yes")
		w.wantListed(s, second, own)
	})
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
