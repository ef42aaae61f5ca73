package overload

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

const devices = 60

// writes returns one client's requests of a thousand new points each.
func (r *rig) writes() func() request {
	var lines strings.Builder
	for i := range 100 {
		fmt.Fprintf(&lines, "m,id=ID a=%d,b=1,c=2,d=3,e=4,f=5,g=6,h=7,i=8,j=9 TIME%02d\n", r.World.Rand.IntN(1000), i)
	}
	sent := 0
	return func() request {
		sent++
		body := strings.NewReplacer("ID", strconv.Itoa(r.World.Rand.IntN(devices)), "TIME", strconv.Itoa(sent)).Replace(lines.String())
		return request{"flood", "/write", body}
	}
}

// loadHistory seals a series for each device, and leaves one short series in a head.
func (r *rig) loadHistory() {
	for d := range devices {
		var body strings.Builder
		for i := range 500 {
			fmt.Fprintf(&body, "m,board=%d,id=%d old=%d %d\n", d/10, d, r.World.Rand.IntN(1e9), i)
		}
		r.must(request{path: "/write", body: body.String()})
	}
	r.must(request{path: "/api/v1/admin/seal"})
	r.must(request{path: "/write", body: "m recent=1 1"})
}

func (r *rig) dashboard() request {
	body := fmt.Sprintf(`{"series":["old{board=\"%d\"}"],"start":0,"end":500,"points":100}`, r.World.Rand.IntN(devices/10))
	return request{strconv.Itoa(r.World.Rand.IntN(700)), "/api/v1/chart", body}
}

func smallChart() request {
	return request{"other", "/api/v1/chart", `{"series":["recent"],"start":0,"end":9}`}
}

func smallWrite() request { return request{"other", "/write", "m recent=1 1"} }

func (r *rig) slowDisks() {
	for _, m := range r.Machines {
		m.Disk.Reads.Evicting, m.Disk.Reads.Each = true, 5*time.Millisecond
	}
}

// flood offers three times the capacity beside another client, and pauses a node meanwhile if asked to.
func (r *rig) flood(t *testing.T, next func() request, pause bool, chartWait time.Duration) {
	const lasting, settling = 8 * time.Second, 3 * time.Second
	w, victim := r.World, r.Machines[r.World.Rand.IntN(nodes)]
	if pause {
		r.gateways = append(r.gateways[:victim.ID-1:victim.ID-1], r.gateways[victim.ID:]...)
		victim.Process.Pause()
		r.Sleep(2 * time.Second)
	}
	capacity := r.capacity(30, next)
	victim.Process.Resume()
	r.Sleep(5 * time.Second)
	began := w.Now()
	if pause {
		w.Main().Go(func() {
			r.Sleep(settling / 2)
			victim.Process.Pause()
		})
	}
	flood, charts, writes := &stream{rate: 3 * capacity, next: next}, &stream{rate: 10, next: smallChart}, &stream{rate: 10, next: smallWrite}
	r.offer(lasting, flood, charts, writes)
	share := flood.rateBetween(began+settling, began+lasting) / capacity
	report := fmt.Sprintf("%.0f%% of %.0f a second; slowest answer %v, refusal %v; the other client's chart %v, write %v, %d refused",
		100*share, capacity, slowest(flood.answered), slowest(flood.refused), slowest(charts.answered), slowest(writes.answered),
		len(charts.refused)+len(writes.refused))
	t.Log(report)
	if share < 0.85 || len(flood.refused) == 0 || slowest(flood.refused) > time.Second || len(charts.refused)+len(writes.refused) > 0 ||
		slowest(writes.answered) > time.Second || slowest(charts.answered) > chartWait {
		w.Failf("%s", report)
	}
}

func TestFloods(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*rig) func() request{
		"writes": func(r *rig) func() request {
			for _, c := range r.cores {
				c.Slowness = 25
			}
			return r.writes()
		},
		"cores": func(r *rig) func() request {
			for _, c := range r.cores {
				c.Slowness = 2000
			}
			return r.dashboard
		},
		"disks": func(r *rig) func() request {
			r.slowDisks()
			return r.dashboard
		},
	} {
		for _, pause := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", pause ", pause), func(t *testing.T) {
				t.Parallel()
				sim.Seeds(t, 1, func(seed uint64) sim.Result {
					return simulate(seed, func(r *rig) {
						r.loadHistory()
						chartWait := 100 * time.Millisecond
						if name == "writes" { // leaders do not take turns over writes, so a chart waits among them at each hop
							chartWait = time.Second
						}
						r.flood(t, prepare(r), pause, chartWait)
					})
				})
			})
		}
	}
}

// Charts whose cost is not yet known are of the smallest class, and fill the workers' places while they wait for the disks.
func TestUnsealedPointsWaitForNoDisk(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			r.slowDisks()
			for range 400 {
				r.start(r.dashboard(), func(outcome) {})
			}
			r.Sleep(200 * time.Millisecond)
			charts := &stream{rate: 50, next: smallChart}
			r.offer(time.Second, charts)
			if len(charts.refused) > 0 || slowest(charts.answered) > 50*time.Millisecond {
				r.World.Failf("%d were refused, and the slowest took %v", len(charts.refused), slowest(charts.answered))
			}
		})
	})
}

// A node that has just opened knows no costs, and has nothing in its cache.
func TestReopenedClusterServesAtOnce(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			r.slowDisks()
			users := &stream{rate: 0.7 * r.capacity(30, r.dashboard), next: r.dashboard}
			for _, m := range r.Machines {
				m.Kill()
				m.Start()
			}
			r.Await(time.Minute, r.ready)
			r.offer(5*time.Second, users)
			if len(users.refused) > 0 || slowest(users.answered) > time.Second {
				r.World.Failf("%d were refused, and the slowest of %d took %v", len(users.refused), len(users.answered), slowest(users.answered))
			}
		})
	})
}

func TestUnavailableNamesTheNodesThatItWaitsFor(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, nodes, func(r *rig) {
			r.loadHistory()
			// One replica is down and another restarts, so on three nodes their groups wait for the first.
			group := r.topology.GroupIDs()[r.World.Rand.IntN(nodes+1)]
			replicas := r.topology.Group(group).Replicas
			down, restarted := r.Machines[replicas[0]-1], r.Machines[replicas[1]-1]
			down.Kill()
			restarted.Kill()
			restarted.Start()
			r.gateways = append(r.gateways[:down.ID-1:down.ID-1], r.gateways[down.ID:]...)
			r.Sleep(time.Second)
			var body strings.Builder
			for d := range devices {
				fmt.Fprintf(&body, "m,id=%d live=1 1\n", d)
			}
			write := r.do(request{path: "/write", body: body.String()})
			for _, o := range []outcome{write, r.do(r.dashboard())} {
				if (o == write || o.status != 200) &&
					(!strings.Contains(o.text, fmt.Sprint("waiting for node-", down.ID, ",")) || !strings.Contains(o.text, "admin override")) {
					r.World.Failf("with node %d down: %d %s", down.ID, o.status, o.text)
				}
			}
		})
	})
}

// Some seeds of the floods here miss their limits narrowly, so a verdict must depend on the seed alone, and not on the host.
func TestFloodSeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			r.slowDisks()
			for _, c := range r.cores {
				c.Slowness = 25
			}
			r.World.Main().Go(func() { r.send(time.Second, 300, r.dashboard) })
			r.send(2*time.Second, 300, r.writes())
		})
	})
}
