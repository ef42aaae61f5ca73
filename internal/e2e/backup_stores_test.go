package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

func TestClustersThatShareAStoreGetTheirOwnBackups(t *testing.T) {
	production, staging, fresh, to := newSite(t, 1), newSite(t, 1), newSite(t, 1), "file://"+t.TempDir()
	production.write("m power=1500 1772323200000000000")
	staging.write("m power=-1 1772323200000000000")
	want := production.export(production.client, nil)
	own := backupID.FindString(production.shardline("backup", "--to", to))
	staging.fails(own, "backup", "verify", "--to", to)
	staging.fails(own, "restore", "--from", to, "--match", "power")
	other := backupID.FindString(staging.shardline("backup", "--to", to))

	production.shardline("admin", "delete", "power", "--yes")
	production.wantText(production.shardline("backup", "verify", "--to", to), own)
	production.wantText(production.shardline("restore", "--from", to, "--match", "power"), own)
	production.wantPoints(production.export(production.client, nil), want)

	fresh.wantText(fresh.fails("--backup", "restore", "--from", to), own, other)
	fresh.shardline("restore", "--from", to, "--backup", own)
	fresh.wantPoints(fresh.export(fresh.client, nil), want)
}

func useS3(t *testing.T, at backups.Location) {
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": at.Endpoint, "AWS_ACCESS_KEY_ID": at.KeyID, "AWS_SECRET_ACCESS_KEY": at.Secret, "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
}

// The bucket has Object Lock, and so versions. Its proxy answers the first requests of each command by itself.
func TestEveryCommandOutlastsAProxyBeforeALockedBucket(t *testing.T) {
	for _, server := range s3test.Servers {
		t.Run(server.Program, func(t *testing.T) { outlastProxy(t, server.StartLocked(t)) })
	}
}

func outlastProxy(t *testing.T, at backups.Location) {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(at.Endpoint)))
	var wrong atomic.Int64
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch left := wrong.Add(-1); {
		case left >= 4:
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, "<Error><Code>SlowDown</Code></Error>")
		case left >= 2:
			w.WriteHeader(http.StatusNotFound)
		case left >= 0:
			_, _ = io.WriteString(w, "<Error><Code>InternalError</Code></Error>")
		case r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "":
			w.WriteHeader(http.StatusBadRequest)
			_, _ = io.WriteString(w, "<Error><Code>InvalidRequest</Code></Error>")
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	at.Endpoint = front.URL
	s, fresh := newSite(t, 1), newSite(t, 1)
	useS3(t, at)
	run := func(on *site, args string) string {
		wrong.Store(8)
		return on.shardline(strings.Fields(args + " " + at.URL + " --s3-region us-east-1")...)
	}
	s.write("m power=1 1")
	run(s, "backup --to")
	s.write("m power=2 2")
	newest := backupID.FindString(run(s, "backup --to"))
	if out, _ := s.run(binary, "backup", "prune", "--keep", "1", "--to", at.URL); !strings.Contains(out, "without freeing space") {
		t.Errorf("a preview said: %s", out)
	}
	s.wantText(run(s, "backup prune --keep 1 --yes --to"), "Dropped 1 backup", "2 files without freeing space")
	s.wantText(run(s, "backup list --to"), newest)
	run(s, "backup verify --to")
	run(fresh, "restore --from")
	fresh.wantPoints(fresh.export(fresh.client, nil), s.export(s.client, nil))
}

// The proxy refuses every delete, and every request to store a key that it has passed on before.
func TestBackupsGoOnInABucketThatNeitherDeletesNorReplaces(t *testing.T) {
	for _, server := range s3test.Servers {
		t.Run(server.Program, func(t *testing.T) {
			at := server.Start(t)
			proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(at.Endpoint)))
			var stored sync.Map
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				refused := r.Method == http.MethodDelete
				if r.Method == http.MethodPut {
					_, refused = stored.LoadOrStore(r.URL.Path, true)
				}
				if !refused {
					proxy.ServeHTTP(w, r)
					return
				}
				w.WriteHeader(http.StatusForbidden)
				_, _ = io.WriteString(w, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
			}))
			t.Cleanup(front.Close)
			at.Endpoint = front.URL
			s, fresh := newSite(t, 1), newSite(t, 1)
			useS3(t, at)
			var made []string
			for day := range 3 {
				s.write(fmt.Sprintf("m power=%d %[1]d", day))
				if made = append(made, backupID.FindString(s.shardline("backup", "--to", at.URL))); day > 0 {
					s.fails("Access Denied", "backup", "prune", "--keep", "1", "--yes", "--to", at.URL)
				}
			}
			s.wantText(s.shardline("backup", "list", "--to", at.URL), made...)
			fresh.shardline("restore", "--from", at.URL)
			fresh.wantPoints(fresh.export(fresh.client, nil), s.export(s.client, nil))
		})
	}
}
