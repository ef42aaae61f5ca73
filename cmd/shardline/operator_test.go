package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

// failingFirst returns a client of two nodes, of which the first fails at its first order and the second counts those that it gets.
func failingFirst(t *testing.T, fault http.HandlerFunc) (*admin.Client, *atomic.Int32) {
	var failed atomic.Bool
	var orders atomic.Int32
	first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path != "/health" || failed.Load() {
			failed.Store(true)
			fault(w, r)
		}
	}))
	second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/health" {
			orders.Add(1)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(first.Close)
	t.Cleanup(second.Close)
	node, err := (&operatorFlags{URL: []string{first.URL, second.URL}}).connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return node, &orders
}

func die(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestARevocationGoesOnThroughAnotherURL(t *testing.T) {
	for name, fault := range map[string]http.HandlerFunc{
		"killed":  die,
		"cut off": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"paused":  func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		node, orders := failingFirst(t, fault)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		if err := node.Revoke(ctx, admin.Revocation{Name: "leaked"}); err != nil || orders.Load() != 1 {
			t.Errorf("%s: got %v, and the other node %d orders", name, err, orders.Load())
		}
		cancel()
	}
}

func TestAChangeWhoseAnswerIsLostIsNotRepeated(t *testing.T) {
	node, orders := failingFirst(t, die)
	_, err := node.CreateToken(t.Context(), &admin.NewToken{})
	if err == nil || !strings.Contains(err.Error(), "may have been made") || orders.Load() != 0 {
		t.Errorf("got %v, and the other node %d orders", err, orders.Load())
	}
	if _, err := node.Grants(t.Context()); err != nil {
		t.Errorf("a listing got %v", err)
	}
}
