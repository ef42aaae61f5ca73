package activity

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

func (r *Report) usageOf(name string) Usage {
	if i := slices.IndexFunc(r.Clients, func(c Client) bool { return c.Name == name }); i >= 0 {
		return r.Clients[i].Usage
	}
	return Usage{}
}

func TestLeadersAreFoundAmongAnyNumberOfClients(t *testing.T) {
	const crowd, every = 100_000, 100
	tracker := NewTracker(sim.NewWorld(1).Main())
	leading := map[string]Usage{"costly": {Requests: 1, Cores: time.Second}, "refused": {Requests: 1, Refused: 1}, "writer": {Requests: 1, WrittenBytes: 9}}
	want := Usage{Requests: crowd, Cores: crowd * time.Millisecond}
	for i := range crowd {
		tracker.Count(fmt.Sprint(i), Usage{Requests: 1, Cores: time.Millisecond})
		for name, used := range leading {
			if i >= crowd/2 && i%every == 0 { // they come when the ledger has long been full
				tracker.Count(name, used)
				want.Add(used)
			}
		}
		if held := len(tracker.recent[0].named); held > mostClients {
			t.Fatalf("it holds %d clients", held)
		}
	}
	r := tracker.Report("a")
	got := r.Others
	for _, c := range r.Clients {
		got.Add(c.Usage)
	}
	if got != want || r.Clients[0].Name != "costly" || len(r.Clients) > leaders*len(Orders) {
		t.Errorf("%d clients, led by %s, come to %+v, want %+v", len(r.Clients), r.Clients[0].Name, got, want)
	}
	for name := range leading {
		if got := r.usageOf(name).Requests; got != crowd/2/every {
			t.Errorf("%s has %d requests", name, got)
		}
	}
}

func TestAReportHasTheLastMinutesAndTheOldestQueries(t *testing.T) {
	w := sim.NewWorld(1)
	a, b := NewTracker(w.Main()), NewTracker(w.Main())
	err := w.Run(func() {
		a.Count("early", Usage{Requests: 1})
		a.Begin(Query{Asks: "ended"}).End()
		b.Begin(Query{Asks: "oldest", Age: time.Second})
		for range 2 * MostRunning {
			w.Main().Sleep(3 * time.Second)
			a.Begin(Query{})
			a.Count("steady", Usage{Requests: 1})
		}
		b.Count("steady", Usage{Refused: 1})
		var sum Sum
		for name, tracker := range map[string]*Tracker{"a": a, "b": b} {
			report := tracker.Report(name)
			sum.Add(&report)
		}
		r := sum.Report()
		// It is now 10:00, so the minutes from 6:00 on count.
		if want := []Client{{"steady", Usage{Requests: 81, Refused: 1}}}; !slices.Equal(r.Clients, want) {
			w.Failf("the clients are %+v", r.Clients)
		}
		if want := (Query{Node: "b", Asks: "oldest", Age: 601 * time.Second}); r.Running[0] != want || len(r.Running) != MostRunning || r.RunningCount != 2*MostRunning+1 {
			w.Failf("%d of %d queries are listed, led by %+v", len(r.Running), r.RunningCount, r.Running[0])
		}
		w.Main().Sleep(Window)
		if left := a.Report("a").Clients; len(left) > 0 {
			w.Failf("after a quiet time, the clients are %+v", left)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
