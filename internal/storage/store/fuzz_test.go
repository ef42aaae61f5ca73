package store

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Open makes no request, so no location here is ever reached.
func FuzzLocation(f *testing.F) {
	f.Add("file:///mnt/a%20b/../c/", "")
	f.Add("s3://bucket/a/../../b//", "http://127.0.0.1:1/")
	f.Add("s3://user:password@bucket?x", "127.0.0.1")
	f.Fuzz(func(t *testing.T, url, endpoint string) {
		opened, err := Open(backups.Location{URL: url, Endpoint: endpoint, KeyID: "id", Secret: "secret"}, vfs.NewMem(), sched.Real)
		if err != nil {
			if !cluster.Is(err, cluster.BadRequest) {
				t.Fatalf("got %v, want a bad request", err)
			}
			return
		}
		switch s := opened.(type) {
		case *directory:
			if !path.IsAbs(s.root) {
				t.Fatalf("%q is the directory %q", url, s.root)
			}
		case *bucket:
			if path.IsAbs(s.prefix) || slices.Contains(strings.Split(s.prefix, "/"), "..") {
				t.Fatalf("%q has the prefix %q", url, s.prefix)
			}
		}
	})
}
