package admission_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/sim"
)

func simulateWorld(t *testing.T, main func(*sim.World, *sim.Process)) {
	t.Helper()
	w := sim.NewWorld(1)
	if err := w.Run(func() { main(w, w.Main()) }); err != nil {
		t.Fatal(err)
	}
}

func TestRequestsThatAnOutageHeldUpAreNoFlood(t *testing.T) {
	for _, tc := range []struct {
		outage, since time.Duration
		refuses       bool
	}{
		{outage: 3 * time.Second},
		{outage: 3 * time.Second, since: 3 * time.Second, refuses: true},
		{outage: 300 * time.Millisecond, refuses: true}, // one node's failure holds up too little
	} {
		for _, kind := range []string{"query", "query that awaited its snapshot"} {
			simulateWorld(t, func(w *sim.World, main *sim.Process) {
				l := limiter.New(main, 100*time.Millisecond, memory.Share{})
				request := func() limiter.Request {
					return limiter.Request{Cost: admission.Cost{Cores: 200 * time.Millisecond}, Began: main.Now(), Timeout: 2500 * time.Millisecond}
				}
				r := request()
				held, _ := l.Enter(context.Background(), r)
				if kind == "query" {
					held.Stall()
				} else {
					l.Patience = func(admission.Cost) time.Duration { return 0 }
				}
				main.Sleep(tc.outage)
				held.Moves()
				held.Release()
				main.Sleep(tc.since)
				refused := 0
				for range 12 {
					main.Go(func() {
						p, err := l.Enter(context.Background(), request())
						if err != nil {
							refused++
							return
						}
						main.Sleep(150 * time.Millisecond)
						p.Release()
					})
				}
				main.Sleep(5 * time.Second)
				if refused > 0 != tc.refuses {
					w.Failf("%s, %+v: %d were refused", kind, tc, refused)
				}
			})
		}
	}
}
