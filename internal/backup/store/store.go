// Package store keeps named objects in a directory or in an S3-compatible store.
package store

import (
	"context"
	"io"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Store is objects under keys like paths. What a call has changed, every later call sees, on any node.
//
// A missing object is fs.ErrNotExist, and a failure that will not pass by itself is cluster.BadRequest.
type Store interface {
	// Put stores an object whole and durably, or not at all. It reads the body to its end, and never after it has returned.
	Put(ctx context.Context, key string, size int64, body io.Reader) error
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	// List returns the objects at any depth under a directory, sorted by key.
	List(ctx context.Context, dir string) ([]Object, error)
	// Delete also succeeds if an object is gone already.
	Delete(ctx context.Context, keys ...string) error
}

// Object describes a stored object.
type Object struct {
	Key      string
	Size     int64
	Modified time.Time // by the store's clock; zero if it went during the listing
}

// Open returns the store at a location, and touches nothing. A directory is on fs.
func Open(at backups.Location, fs vfs.FS, rt sched.Runtime) (Store, error) {
	// The errors do not repeat a URL, as it may hold a password.
	u, err := url.Parse(at.URL)
	switch {
	case err != nil || u.Scheme != "file" && u.Scheme != "s3":
		return nil, cluster.Errorf(cluster.BadRequest, "a store of backups is written file:///DIR or s3://BUCKET/PREFIX")
	case u.User != nil || u.RawQuery != "" || u.Fragment != "":
		return nil, cluster.Errorf(cluster.BadRequest, "a store's URL takes no user, query or fragment: put credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case u.Scheme == "s3":
		return openBucket(at, u.Host, strings.Trim(path.Clean("/"+u.Path), "/"))
	case u.Host != "" && u.Host != "localhost" || !path.IsAbs(u.Path):
		return nil, cluster.Errorf(cluster.BadRequest, "a directory is written file:///DIR, with three slashes")
	}
	return &directory{fs: fs, rt: rt, root: path.Clean(u.Path)}, nil
}

func sortByKey(objects []Object) []Object {
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return objects
}
