package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// mockBucket sends every request to the handler, whatever its host, and looks up no name.
func mockBucket(t *testing.T, addressing string, handler http.HandlerFunc) *bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	at := backups.Location{Endpoint: "http://localhost", Region: "here", KeyID: "id", Secret: "secret", Addressing: addressing}
	b, err := openBucket(at, "bucket", "prefix", func(bool) (*http.Transport, error) {
		return &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
		}}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func answering(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/xml")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func s3Error(code string) string { return "<Error><Code>" + code + "</Code></Error>" }

func TestAnswersThatAreNotS3sFailAndMayPass(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
	}{
		{200, s3Error("InternalError")}, {200, "<html><body>Sign in</body></html>"}, {200, "<ListAllMyBucketsResult/>"}, {200, "<ListBucketResult/>"},
		{200, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents>"}, {404, ""}, {404, "<html>Not found</html>"}, {404, "no route"},
		{401, ""}, {403, ""}, {403, "<html><body>Try again soon<hr></body></html>"}, {405, "no"}, {501, ""},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			b, ctx := mockBucket(t, "", answering(c.status, c.body)), t.Context()
			_, listed := b.List(ctx, "a")
			_, got := b.Get(ctx, "a/b")
			for call, err := range map[string]error{"list": listed, "get": got, "put": b.Put(ctx, "a/b", 0, InMemory(nil)), "delete": b.Delete(ctx, "a/b")} {
				if err == nil || errors.Is(err, fs.ErrNotExist) || cluster.Is(err, cluster.BadRequest) {
					t.Errorf("%s: %v", call, err)
				}
			}
		})
	}
}

func TestS3sOwnFailuresKeepTheirKind(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		want   error
	}{{404, "NoSuchKey", fs.ErrNotExist}, {403, "InvalidObjectState", ErrArchived}, {403, "QuotaExceeded", ErrFull}, {507, "Full", ErrFull}, {403, "AccessDenied", ErrDenied}} {
		_, err := mockBucket(t, "", answering(c.status, s3Error(c.code))).Get(t.Context(), "a")
		if !errors.Is(err, c.want) || cluster.Is(err, cluster.BadRequest) != (c.status != 404) {
			t.Errorf("%s: %v", c.code, err)
		}
	}
}

func TestARangePastTheEndOfAnObjectIsShort(t *testing.T) {
	b := mockBucket(t, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "a", time.Unix(1e9, 0), strings.NewReader("abc"))
	})
	for offset, want := range []error{nil, nil, ErrShort, ErrShort} {
		if err := b.ReadAt(t.Context(), "a", make([]byte, 2), int64(offset)); !errors.Is(err, want) {
			t.Errorf("at %d: %v", offset, err)
		}
	}
}

func TestAPutHasItsChecksum(t *testing.T) {
	var got string
	b := mockBucket(t, "", func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got = r.Header.Get("Content-MD5") + " " + string(body)
	})
	if err := b.Put(t.Context(), "a", 3, InMemory([]byte("abc"))); err != nil || got != "kAFQmDzST7DWlj99KOF/cg== abc" { // RFC 1321's example
		t.Errorf("sent %q: %v", got, err)
	}
}

// The server denies a request without reading its body, and so cuts a long one off.
func TestAPutStoresNewKeysWhereEveryPutNeedsACondition(t *testing.T) {
	for _, size := range []int64{3, 16 << 20} {
		var stored sync.Map
		b := mockBucket(t, "", func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("If-None-Match") == "" {
				answering(403, s3Error("AccessDenied"))(w, r)
				return
			}
			got, _ := io.Copy(io.Discard, r.Body)
			if _, taken := stored.LoadOrStore(r.URL.Path, got); taken {
				answering(412, s3Error("PreconditionFailed"))(w, r)
			}
		})
		for _, key := range []string{"a", "b"} {
			err := b.Put(t.Context(), key, size, InMemory(make([]byte, size)))
			if got, _ := stored.Load("/bucket/prefix/" + key); err != nil || got != size {
				t.Errorf("%s has %v of %d bytes: %v", key, got, size, err)
			}
		}
		if err := b.Put(t.Context(), "a", 1, InMemory([]byte{1})); !errors.Is(err, ErrDenied) {
			t.Errorf("replacing an object got %v", err)
		}
	}
}

// The server denies every request but one kind, which it fails for the time being.
func TestAPassingFailureAfterADenialIsNoDenial(t *testing.T) {
	for name, fails := range map[string]func(*http.Request) bool{
		"the put with a condition": func(r *http.Request) bool { return r.Header.Get("If-None-Match") != "" },
		"the look at the key":      func(r *http.Request) bool { return r.Method == http.MethodGet },
	} {
		b := mockBucket(t, "", func(w http.ResponseWriter, r *http.Request) {
			if fails(r) {
				answering(503, s3Error("SlowDown"))(w, r)
			} else {
				answering(403, s3Error("AccessDenied"))(w, r)
			}
		})
		if err := b.Put(t.Context(), "a", 1, InMemory([]byte{1})); err == nil || cluster.Is(err, cluster.BadRequest) {
			t.Errorf("when %s fails, a put gets %v", name, err)
		}
	}
}

func TestAListingTellsArchivedObjects(t *testing.T) {
	listing := "<ListBucketResult><IsTruncated>false</IsTruncated>"
	for _, class := range []string{"DEEP_ARCHIVE", "GLACIER", "GLACIER_IR", "INTELLIGENT_TIERING", "STANDARD", "UNKNOWN"} {
		listing += fmt.Sprintf("<Contents><Key>prefix/a/%s</Key><Size>1</Size><StorageClass>%[1]s</StorageClass></Contents>", class)
	}
	got, err := mockBucket(t, "", answering(200, listing+"</ListBucketResult>")).List(t.Context(), "a")
	want := []Object{
		{Key: "a/DEEP_ARCHIVE", Size: 1, Archived: true}, {Key: "a/GLACIER", Size: 1, Archived: true}, {Key: "a/GLACIER_IR", Size: 1},
		{Key: "a/INTELLIGENT_TIERING", Size: 1, MayBeArchived: true}, {Key: "a/STANDARD", Size: 1}, {Key: "a/UNKNOWN", Size: 1, MayBeArchived: true},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestVersioningShowsInDeletesWhenItsSettingIsSecret(t *testing.T) {
	b := mockBucket(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodDelete {
			answering(403, s3Error("AccessDenied"))(w, r)
			return
		}
		w.Header().Set("X-Amz-Delete-Marker", "true")
		w.WriteHeader(http.StatusNoContent)
	})
	before := b.KeepsDeleted(t.Context())
	if err := b.Delete(t.Context(), "a"); err != nil || before || !b.KeepsDeleted(t.Context()) {
		t.Errorf("before the delete it was %v: %v", before, err)
	}
}

func TestAddressing(t *testing.T) {
	for style, want := range map[string]string{"": "localhost/bucket/prefix/a", "path": "localhost/bucket/prefix/a", "virtual": "bucket.localhost/prefix/a"} {
		var got string
		b := mockBucket(t, style, func(_ http.ResponseWriter, r *http.Request) { got = r.Host + r.URL.Path })
		if err := b.Put(t.Context(), "a", 0, InMemory(nil)); err != nil || got != want {
			t.Errorf("%q reached %s: %v", style, got, err)
		}
	}
}
