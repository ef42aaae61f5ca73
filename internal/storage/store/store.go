// Package store keeps named objects in a directory or in an S3-compatible store.
package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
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
// A missing object is fs.ErrNotExist, and a failure that will not pass by itself is cluster.BadRequest. Such a failure
// may also be ErrFull, ErrArchived or ErrDenied.
type Store interface {
	// Put stores an object whole and durably, or not at all. It reads the body to its end, and never after it has returned.
	Put(ctx context.Context, key string, size int64, body Body) error
	// Create is Put for a key that is free. Of any number of calls at once, one succeeds, and the others fail with fs.ErrExist.
	Create(ctx context.Context, key string, size int64, body Body) error
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	// ReadAt fills p, which is not empty, from an offset in an object. It fails with ErrShort if the object ends sooner.
	ReadAt(ctx context.Context, key string, p []byte, offset int64) error
	// List returns the objects at any depth under a directory, sorted by key.
	List(ctx context.Context, dir string) ([]Object, error)
	// Delete also succeeds if an object is gone already. It goes on past one that it may not delete.
	Delete(ctx context.Context, keys ...string) error
	// KeepsDeleted reports whether deleting is known to free no space, as in a bucket with versioning.
	KeepsDeleted(ctx context.Context) bool
}

// The failures that callers treat apart.
var (
	ErrFull     = errors.New("the store is full")
	ErrArchived = errors.New("the object is archived")
	ErrDenied   = errors.New("access is denied")
	ErrShort    = errors.New("the object ends too soon")
	// ErrUnreadable is no store's own answer, since one failure does not show it. See Unreadable.
	ErrUnreadable = errors.New("the object cannot be read")
)

// Unreadable marks the failure to read an object as lasting, and as no fault of the store as a whole.
func Unreadable(failure error) error {
	return refusal{cluster.Errorf(cluster.BadRequest, "%v", failure), errors.Join(ErrUnreadable, failure)}
}

// refusal is a cluster.BadRequest of one of those kinds.
type refusal struct {
	cause *cluster.Error
	kind  error
}

func (r refusal) Error() string   { return r.cause.Error() }
func (r refusal) Unwrap() []error { return []error{r.cause, r.kind} }

// Body opens the contents of an object at their start. It may be called more than once.
type Body func() (io.ReadCloser, error)

// InMemory returns data as a Body.
func InMemory(data []byte) Body {
	return func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
}

// ReadSmall returns the first bytes of an object.
func ReadSmall(ctx context.Context, from Store, key string, limit int64) ([]byte, error) {
	body, err := from.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, limit))
}

// Object describes a stored object.
type Object struct {
	Key      string
	Size     int64
	Modified time.Time // by the store's clock; zero if it went during the listing
	Archived bool      // its class of storage cannot be read without a request that takes hours
	// MayBeArchived says that its class does not tell, as with S3's Intelligent-Tiering. A read does.
	MayBeArchived bool
}

// Bytes returns the size of all the objects.
func Bytes(objects []Object) (total int64) {
	for _, o := range objects {
		total += o.Size
	}
	return total
}

// Open returns the store at a location, and touches nothing. A directory is on fs.
func Open(at backups.Location, fs vfs.FS, rt sched.Runtime) (Store, error) {
	return open(at, fs, rt, narrowTransport)
}

// MostReads is how many calls of ReadAt at once a store from OpenForQueries is made for.
const MostReads = 640

// OpenForQueries is Open for a store whose reads requests wait for.
func OpenForQueries(at backups.Location, fs vfs.FS, rt sched.Runtime) (Store, error) {
	return open(at, fs, rt, wideTransport)
}

func open(at backups.Location, fs vfs.FS, rt sched.Runtime, newTransport func(secure bool) (*http.Transport, error)) (Store, error) {
	// The errors do not repeat a URL, as it may hold a password.
	u, err := url.Parse(at.URL)
	switch {
	case err != nil || u.Scheme != "file" && u.Scheme != "s3":
		return nil, cluster.Errorf(cluster.BadRequest, "a store is written file:///DIR or s3://BUCKET/PREFIX")
	case u.User != nil || u.RawQuery != "" || u.Fragment != "":
		return nil, cluster.Errorf(cluster.BadRequest, "a store's URL takes no user, query or fragment: put credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case u.Scheme == "s3":
		return openBucket(at, u.Host, strings.Trim(path.Clean("/"+u.Path), "/"), newTransport)
	case u.Host != "" && u.Host != "localhost" || !path.IsAbs(u.Path):
		return nil, cluster.Errorf(cluster.BadRequest, "a directory is written file:///DIR, with three slashes")
	}
	d := &directory{fs: fs, rt: rt, root: path.Clean(u.Path)}
	if rt != sched.Real { // a simulation has no system calls
		return d, nil
	}
	return detached{d, hangsOf(d.root)}, nil
}

func sortByKey(objects []Object) []Object {
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return objects
}
