package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
)

func TestNestedPreparationsDoNotWaitForEachOther(t *testing.T) {
	h := start(t, Config{MemoryBytes: 16 << 20, InfluxQL: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for range 3 {
			release, err := w.(mounted).Prepare(r.Context(), 1<<30, func() {})
			if err != nil {
				t.Error(err)
				return
			}
			defer release()
		}
	})})
	h.do("GET /query", "")
}

func TestALongCalendarIsListedOnATurn(t *testing.T) {
	cores := gate.NewCores(sched.Real, 2)
	h := start(t, Config{Turns: cores})
	var turns []gate.Turn
	for range 2 {
		turn, err := cores.Take(t.Context(), admission.Flow{Client: "other", Class: admission.Parses}, 0)
		if err != nil {
			t.Fatal(err)
		}
		turns = append(turns, turn)
	}
	ask := func(start string) reply {
		return h.do("POST /api/v1/aggregate", `{"series": ["a"], "start": "`+start+`", "end": "now", "every": "15m", "timezone": "Europe/Vienna", "functions": ["mean"]}`)
	}
	reachesStore := func(r reply) {
		if !strings.Contains(r.body, "real nodes") {
			t.Errorf("got %v", r)
		}
	}
	reachesStore(ask("now-1d"))
	done := make(chan reply)
	go func() { done <- ask("now-2y") }()
	eventually(t, "the calendar waits for a core", func() bool { return cores.Waiters() == 1 })
	for _, turn := range turns {
		turn.Leave()
	}
	reachesStore(<-done)
}
