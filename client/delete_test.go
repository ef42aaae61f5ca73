package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
)

func TestDeleteGoesOnUnderOneID(t *testing.T) {
	answers := []string{
		`{"series":1,"points":5,"progress":0.25}` + "\n", // and the connection ends
		`{"series":2,"points":7,"progress":0.5}` + "\n" + `{"code":"unavailable","message":"no leader"}` + "\n",
		`{"series":3,"points":9,"start":4,"end":6}` + "\n",
	}
	var (
		mu  sync.Mutex
		ids []string
	)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct{ ID string }
		if json.NewDecoder(r.Body).Decode(&body) != nil {
			return // a health check
		}
		mu.Lock()
		defer mu.Unlock()
		_, _ = fmt.Fprint(w, answers[len(ids)])
		ids = append(ids, body.ID)
	}))
	defer node.Close()
	c, err := New(Config{URLs: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Delete(t.Context(), Deletion{Selectors: []string{"power"}, Start: Nanos(1772323200)}); !errors.Is(err, BadRequest) {
		t.Errorf("a start in seconds got %v", err)
	}
	var fractions []float64
	done, err := c.Delete(t.Context(), Deletion{Selectors: []string{"power"}, Progress: func(_ Deleted, f float64) { fractions = append(fractions, f) }})
	if err != nil || done != (Deleted{Series: 3, Points: 9, Start: 4, End: 6}) || !slices.Equal(fractions, []float64{0.25, 0.5}) {
		t.Errorf("got %+v after %v: %v", done, fractions, err)
	}
	mu.Lock()
	defer mu.Unlock()
	if len(ids) != 3 || ids[0] == "" || len(slices.Compact(ids)) != 1 {
		t.Errorf("the tries had the IDs %q", ids)
	}
}
