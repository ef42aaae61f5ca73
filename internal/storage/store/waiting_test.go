package store

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/shardline/shardline/internal/base/locks"
)

// waitingBody is like a slice that waits for its turn at the disk.
type waitingBody struct{ io.Reader }

func (b waitingBody) Read(p []byte) (int, error) {
	locks.CheckNoneHeld()
	return b.Reader.Read(p)
}

// Only a build with the tag checked knows which locks are held.
func TestAPutHoldsNoLockWhileItsBodyWaits(t *testing.T) {
	b := mockBucket(t, "path", func(_ http.ResponseWriter, r *http.Request) {
		if got, _ := io.ReadAll(r.Body); string(got) != "abc" {
			t.Errorf("the store got %q", got)
		}
	})
	body := func() (io.ReadCloser, error) { return io.NopCloser(waitingBody{bytes.NewReader([]byte("abc"))}), nil }
	if err := b.Put(t.Context(), "key", 3, body); err != nil {
		t.Fatal(err)
	}
}
