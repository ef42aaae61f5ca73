package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/uncached"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

func open(t *testing.T, at backups.Location) store.Store {
	s, err := store.Open(at, vfs.Default, sched.Real)
	check(t, err)
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func bodyOf(open func() io.Reader) store.Body {
	return func() (io.ReadCloser, error) { return io.NopCloser(open()), nil }
}

func TestDirectory(t *testing.T) {
	checkStore(t, open(t, backups.Location{URL: "file://" + t.TempDir() + "/new%20dir"}))
}

func TestBucket(t *testing.T) {
	for _, server := range s3test.Servers {
		t.Run(server.Program, func(t *testing.T) { checkBucket(t, server.Start(t)) })
		t.Run(server.Program+" with Object Lock", func(t *testing.T) { checkCreate(t, open(t, server.StartLocked(t))) })
	}
}

func checkBucket(t *testing.T, at backups.Location) {
	checkStore(t, open(t, at))

	wrongSecret, wrongBucket := at, at
	wrongSecret.Secret, wrongBucket.URL = "not-the-secret", "s3://no-such-bucket"
	for _, wrong := range []backups.Location{wrongSecret, wrongBucket} {
		if _, err := open(t, wrong).List(t.Context(), "a"); !cluster.Is(err, cluster.BadRequest) || strings.Contains(err.Error(), wrong.Secret) {
			t.Errorf("listing %v: %v", wrong, err)
		}
	}
}

func checkStore(t *testing.T, s store.Store) {
	ctx, random := t.Context(), rand.NewChaCha8([32]byte{})
	list := func(dir string) (got []string) {
		objects, err := s.List(ctx, dir)
		check(t, err)
		for _, o := range objects {
			got = append(got, fmt.Sprint(o.Key, " ", o.Size))
		}
		return got
	}
	var want, keys []string
	for i, size := range []int{1, 4095, 4096, 4097, uncached.ChunkBytes, 2*uncached.ChunkBytes + 4096, 3*uncached.ChunkBytes - 1} {
		key, data := fmt.Sprint("a/b/", i), make([]byte, size)
		_, _ = random.Read(data)
		check(t, s.Put(ctx, key, int64(size), bodyOf(func() io.Reader { return iotest.HalfReader(bytes.NewReader(data)) })))
		body, err := s.Get(ctx, key)
		check(t, err)
		got, err := io.ReadAll(body)
		check(t, errors.Join(err, body.Close()))
		if !bytes.Equal(got, data) {
			t.Errorf("an object of %d bytes came back changed", size)
		}
		want, keys = append(want, fmt.Sprint(key, " ", size)), append(keys, key)
	}
	checkCreate(t, s)
	checkRanges(t, s)
	check(t, s.Put(ctx, "ab/c", 1, store.InMemory([]byte("x"))))
	check(t, s.Put(ctx, "ab/empty", 0, store.InMemory(nil)))

	// A body that fails leaves nothing, and replaces nothing, also if only its last byte is lacking.
	broken := errors.New("the body broke")
	for _, key := range []string{"a/new", keys[0]} {
		body := bodyOf(func() io.Reader {
			return io.MultiReader(bytes.NewReader(make([]byte, 200_000)), iotest.ErrReader(broken))
		})
		if err := s.Put(ctx, key, 200_001, body); !errors.Is(err, broken) {
			t.Errorf("a broken body gave: %v", err)
		}
	}
	if got := list("a"); !slices.Equal(got, want) {
		t.Errorf("listed %q, want %q", got, want)
	}
	if _, err := s.Get(ctx, "a/new"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object gave: %v", err)
	}
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := s.List(cancelled, "a"); err == nil {
		t.Error("a listing that was cancelled passed for whole")
	}
	check(t, s.Delete(ctx, append(keys, "a/new")...))
	if got := slices.Concat(list("a"), list("none"), list("ab")); !slices.Equal(got, []string{"ab/c 1", "ab/empty 0"}) {
		t.Errorf("after deleting, listed %q", got)
	}
	if s.KeepsDeleted(ctx) {
		t.Error("it is taken to keep what is deleted")
	}
}

// checkCreate has many writers race for each key. The first of them has an empty object.
func checkCreate(t *testing.T, s store.Store) {
	const keys, writers = 3, 4 // SeaweedFS takes a second for each writer that waits
	create := func(key string, size int) error {
		return s.Create(t.Context(), key, int64(size), store.InMemory(make([]byte, size)))
	}
	for k := range keys {
		key, errs := fmt.Sprint("raced/", k), make([]error, writers)
		_ = sched.Each(sched.Real, writers, writers, func(i int) error {
			errs[i] = create(key, i)
			return nil
		})
		stored, err := store.ReadSmall(t.Context(), s, key, writers)
		check(t, err)
		for i, err := range errs {
			if won := i == len(stored); won && err != nil || !won && !errors.Is(err, fs.ErrExist) {
				t.Fatalf("%s has the object of writer %d, and the writers got %v", key, len(stored), errs)
			}
		}
		if err := create(key, 0); !errors.Is(err, fs.ErrExist) {
			t.Fatalf("a later writer got %v", err)
		}
	}
}

func checkRanges(t *testing.T, s store.Store) {
	const text = "0123456789"
	check(t, s.Put(t.Context(), "ranged", int64(len(text)), store.InMemory([]byte(text))))
	for _, r := range [][2]int{{0, 1}, {0, 10}, {3, 7}, {9, 10}, {9, 11}, {10, 11}} {
		got := make([]byte, r[1]-r[0])
		err := s.ReadAt(t.Context(), "ranged", got, int64(r[0]))
		if within := r[1] <= len(text); within != (err == nil) || within && string(got) != text[r[0]:r[1]] {
			t.Errorf("the range %v gave %q, %v", r, got, err)
		}
	}
	if err := s.ReadAt(t.Context(), "absent", make([]byte, 1), 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a range of a missing object gave: %v", err)
	}
}

// slowBody takes long over each read, as a file on a busy disk does.
type slowBody struct {
	began   func()
	reading atomic.Bool
}

func (b *slowBody) Read(p []byte) (int, error) {
	b.reading.Store(true)
	defer b.reading.Store(false)
	b.began()
	time.Sleep(200 * time.Millisecond)
	return len(p), nil
}

func TestAPutThatIsRefusedEarlyHasLetGoOfItsBody(t *testing.T) {
	began := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-began
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	s := open(t, backups.Location{URL: "s3://bucket", Endpoint: server.URL, Region: "here", KeyID: "id", Secret: "secret"})
	body := &slowBody{began: sync.OnceFunc(func() { close(began) })}
	passes := []io.Reader{strings.NewReader("for the checksum"), body}
	next := func() (pass io.Reader) {
		pass, passes = passes[0], passes[1:]
		return pass
	}
	if err := s.Put(t.Context(), "key", 64<<20, bodyOf(next)); err == nil || body.reading.Load() {
		t.Errorf("got %v; still reading: %v", err, body.reading.Load())
	}
}

// Open makes no request, so these reach no address.
func TestBadLocationsAreRefusedWithoutRepeatingSecrets(t *testing.T) {
	for _, at := range []backups.Location{
		{URL: "/tmp/x"}, {URL: "file://relative/x"}, {URL: "file:x"}, {URL: "s3://"}, {URL: "s3://key:hunter2@bucket"}, {URL: "s3://bucket?secret=hunter2"},
		{URL: "s3://key:hunter2/x@bucket"}, {URL: "s3://bucket"}, {URL: "s3://bucket", KeyID: "key"},
		{URL: "s3://bucket", KeyID: "key", Secret: "hunter2", Endpoint: "127.0.0.1:1"},
		{URL: "s3://bucket", KeyID: "key", Secret: "hunter2", Endpoint: "http://127.0.0.1:1", Addressing: "dns"},
		{URL: "s3://bucket", KeyID: "key", Secret: "hunter2", Endpoint: "http://key:hunter2@127.0.0.1:1"},
	} {
		if _, err := store.Open(at, vfs.NewMem(), sched.Real); !cluster.Is(err, cluster.BadRequest) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s at %q: %v", at.URL, at.Endpoint, err)
		}
	}
}
