package admission_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/sim"
)

const shortTurn = 500 * time.Microsecond

func simulateWorld(t *testing.T, main func(*sim.World, *sim.Process)) {
	t.Helper()
	w := sim.NewWorld(1)
	if err := w.Run(func() { main(w, w.Main()) }); err != nil {
		t.Fatal(err)
	}
}

// compute takes so many short turns.
func compute(p *sim.Process, c *gate.Cores, flow admission.Flow, excess bool, turns int) {
	for born := p.Now(); turns > 0; turns-- {
		turn, _ := c.Take(context.Background(), flow, born, excess)
		p.Spend(shortTurn)
		turn.Leave()
	}
}

// besideFlood returns how long 100 turns of one client take, and what share of two cores is used meanwhile, when so many
// nodes have those cores and each has a flood of excess requests in five classes.
func besideFlood(t *testing.T, nodes int) (took time.Duration, used float64) {
	simulateWorld(t, func(w *sim.World, main *sim.Process) {
		machine, over := sim.NewCores(2), false
		var p *sim.Process
		var c *gate.Cores
		for range nodes {
			node := w.NewProcess()
			node.Cores = machine
			cores := gate.NewCores(node, 2)
			for i := range 20 {
				node.Go(func() {
					for !over {
						compute(node, cores, admission.Flow{Client: "flood", Class: admission.Class(1 + i%5)}, true, 10)
					}
				})
			}
			p, c = node, cores
		}
		main.Sleep(time.Second)
		p.Go(func() {
			began := p.Now()
			compute(p, c, admission.Flow{Client: "other", Class: 1}, false, 100)
			took = p.Now() - began
		})
		main.Sleep(2 * time.Second)
		used, over = machine.Busy.Seconds()/2/main.Now().Seconds(), true
		main.Sleep(10 * time.Second)
	})
	return took, used
}

func TestExcessTakesWhatOthersLeave(t *testing.T) {
	const alone = 100 * shortTurn
	for _, c := range []struct {
		nodes     int
		longest   time.Duration
		leastUsed float64
	}{{1, 2 * alone, 0.999}, {16, 6 * alone, 0.85}} {
		took, used := besideFlood(t, c.nodes)
		if took == 0 || took > c.longest || used < c.leastUsed {
			t.Errorf("with %d nodes on the cores, %v of work took %v, and %.2f of them was used", c.nodes, alone, took, used)
		}
	}
}

func TestOnlyOtherProcessesStarveANode(t *testing.T) {
	for _, own := range []bool{true, false} {
		simulateWorld(t, func(w *sim.World, main *sim.Process) {
			node, neighbour := w.NewProcess(), w.NewProcess()
			node.Cores = sim.NewCores(2)
			neighbour.Cores = node.Cores
			busy := map[bool]*sim.Process{true: node, false: neighbour}[own]
			for range 20 {
				busy.Go(func() { busy.Spend(time.Second) })
			}
			var rested time.Duration
			node.Go(func() {
				c := gate.NewCores(node, 2)
				node.Sleep(time.Second)
				pace := c.Pace(context.Background())
				node.Sleep(10 * time.Millisecond)
				began := node.Now()
				_ = pace()
				rested = node.Now() - began
			})
			main.Sleep(20 * time.Second)
			if rested > 25*time.Millisecond == own || rested > 50*time.Millisecond {
				t.Errorf("its own threads are the busy ones: %v. It gives way for %v", own, rested)
			}
		})
	}
}

func TestExcessIsWhatOneClientAsksBeyondAModestNumber(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l := limiter.New(p, opening, memory.Share{Most: 128 << 20})
		large, small := admission.Cost{Cores: 10 * time.Millisecond}, admission.Cost{Cores: time.Millisecond}
		first, _ := enter(p, l, "a", large)
		_, _ = enter(p, l, "a", large)
		slight, _ := enter(p, l, "a", small)
		other, _ := enter(p, l, "b", large)
		if first.Excess() {
			t.Error("two large requests and a small one are an excess")
		}
		third, _ := enter(p, l, "a", large)
		if !first.Excess() || !third.Excess() || slight.Excess() || other.Excess() {
			t.Errorf("with three: the first %v, the third %v, a small one %v, another client's %v", first.Excess(), third.Excess(), slight.Excess(), other.Excess())
		}
		third.Release()
		if first.Excess() {
			t.Error("the excess has outlasted the third")
		}
	})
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
		for _, kind := range []string{"write", "query", "query that awaited its snapshot"} {
			simulateWorld(t, func(w *sim.World, main *sim.Process) {
				l := limiter.New(main, 100*time.Millisecond, memory.Share{})
				if kind == "write" {
					l.RunTime = 150 * time.Millisecond
				}
				request := func() limiter.Request {
					return limiter.Request{Cost: admission.Cost{Cores: 200 * time.Millisecond}, Began: main.Now(), Timeout: 2500 * time.Millisecond}
				}
				r := request()
				if kind == "query that awaited its snapshot" {
					main.Sleep(tc.outage)
					l.HeldUp(r.Began)
				}
				held, _ := l.Enter(context.Background(), r)
				if r.Began == main.Now() {
					held.Stall()
					main.Sleep(tc.outage)
				}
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
