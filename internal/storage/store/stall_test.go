package store

import (
	"io"
	"net/http"
	"testing"
	"time"
)

func TestAnAnswerThatStallsFails(t *testing.T) {
	b := mockBucket(t, "path", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "1000")
		_, _ = io.WriteString(w, "<")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	b.transport.patience = 100 * time.Millisecond
	body, err := b.Get(t.Context(), "key")
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	if _, err := io.ReadAll(body); err == nil {
		t.Error("an object was read")
	}
	if _, err := b.List(t.Context(), "dir"); err == nil {
		t.Error("a listing was read")
	}
}
