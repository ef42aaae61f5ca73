package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// replacingNode gives snapshots, and passes replacements to its handler.
func replacingNode(t *testing.T, handle http.HandlerFunc) *fakeNode {
	return newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != chartPath {
			handle(w, r)
		}
		_, _ = io.WriteString(w, `{"snapshot":"s"}`)
	})
}

func replacementOf(size int) *Replacement {
	return &Replacement{Arrow: io.NewSectionReader(strings.NewReader(strings.Repeat("x", size)), 0, int64(size))}
}

func TestAReplacementIsWithdrawnBeforeItIsRepeated(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var tries atomic.Int64
	nodes, withdrawn := make([]*fakeNode, 2), make(chan struct{})
	for i := range nodes {
		nodes[i] = replacingNode(t, func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if tries.Add(1) == 1 {
				nodes[i].paused.Store(true)
				<-r.Context().Done()
				close(withdrawn)
			}
			<-withdrawn
		})
	}
	if _, err := connect(t, Config{}, nodes...).Replace(ctx, replacementOf(1)); err != nil {
		t.Error(err)
	}
}

func TestAReplacementThatWasNotSentWholeIsNoFirstTry(t *testing.T) {
	var tries atomic.Int64
	n := replacingNode(t, func(_ http.ResponseWriter, r *http.Request) {
		if tries.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		if _, _ = io.Copy(io.Discard, r.Body); r.URL.Query().Has("unchanged_since") {
			t.Error("the second try has a condition")
		}
	})
	if _, err := connect(t, Config{Silence: time.Minute}, n).Replace(t.Context(), replacementOf(64<<20)); err != nil {
		t.Error(err)
	}
}

func TestAStreamThatWasSentWholeIsRepeatedOnlyWithACondition(t *testing.T) {
	var tries atomic.Int64
	n := replacingNode(t, func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); tries.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		if !r.URL.Query().Has("unchanged_since") {
			t.Error("the second try has no condition")
		}
	})
	if _, err := connect(t, Config{Silence: time.Minute}, n).Replace(t.Context(), replacementOf(100)); err != nil || tries.Load() != 2 {
		t.Errorf("%d tries: %v", tries.Load(), err)
	}
}

func TestATryThatIsOvertakenHalfSentCanNeverArrive(t *testing.T) {
	o := &once{snapshot: "s"}
	first, second := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("ab")), httptest.NewRequest(http.MethodPost, "/", strings.NewReader("ab"))
	o.begin(first)
	_, _ = first.Body.Read(make([]byte, 1))
	o.begin(second)
	if rest, _ := io.ReadAll(first.Body); len(rest) > 0 || second.URL.Query().Has("unchanged_since") {
		t.Errorf("the first went on with %q, and the second is %s", rest, second.URL)
	}
}
