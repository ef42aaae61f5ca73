package client

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
)

func TestAResumeNamesItsLastPoint(t *testing.T) {
	next := map[string]int64{"": 0, `{"name":"power","labels":{"turbine":"T7"},"t":0}`: 1}
	times, err := drain(t, newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		from, known := next[r.URL.Query().Get("after")]
		if !known {
			t.Errorf("resumed with %s", r.URL)
		}
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s", End: 50})
		_ = out.WritePoints(power.canonical(), []int64{from}, []float64{0})
		if _ = out.Flush(); from == 1 {
			_ = out.Close()
		}
	}))
	if !errors.Is(err, io.EOF) || !slices.Equal(times, []int64{0, 1}) {
		t.Errorf("got %v, %v", times, err)
	}
}

func TestAResumeIgnoresWhatTheCallerDidToTheLabels(t *testing.T) {
	c := connect(t, Config{}, newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		after := r.URL.Query().Get("after")
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s", End: 50})
		if after == "" {
			_ = out.WritePoints(power.canonical(), []int64{0}, []float64{0})
			_ = out.Flush()
			return
		}
		if after != `{"name":"power","labels":{"turbine":"T7"},"t":0}` {
			t.Errorf("resumed after %s", after)
		}
		_ = out.Close()
	}))
	e, err := c.Export(t.Context(), Scope{})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	first, err := e.Next()
	if err != nil {
		t.Fatal(err)
	}
	first.Labels["site"] = "north"
	if _, err := e.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("got %v", err)
	}
}

func TestAnOpenExportRenewsItsSnapshot(t *testing.T) {
	renewed := make(chan struct{}, 1)
	c := connect(t, Config{}, newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("renew") != "true" {
			_ = arrowio.NewWriter(w, arrowio.Header{Snapshot: "s"}).Close()
			return
		}
		select {
		case renewed <- struct{}{}:
		default:
		}
	}))
	c.renewEvery = time.Millisecond
	e, err := c.Export(t.Context(), Scope{})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	select {
	case <-renewed:
	case <-time.After(30 * time.Second):
		t.Error("the snapshot was not renewed")
	}
}

func TestAResumeKeepsItsURLShortEnoughForAProxy(t *testing.T) {
	long := Series{Name: "power", Labels: map[string]string{"a": strings.Repeat("я", 2000)}}
	var answers atomic.Int64
	times, err := drain(t, newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		if len(r.RequestURI) > 8<<10 {
			w.WriteHeader(http.StatusRequestURITooLong)
			return
		}
		out, k := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s", End: 50}), answers.Add(1)
		_ = out.WritePoints(long.canonical(), []int64{0, 1}[:k], make([]float64, k))
		if _ = out.Flush(); k == 2 {
			_ = out.Close()
		}
	}))
	if !errors.Is(err, io.EOF) || !slices.Equal(times, []int64{0, 1}) {
		t.Errorf("got %v, %v", times, err)
	}
}
