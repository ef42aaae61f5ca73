package overload

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

const (
	farmNodes                 = 18
	turbines, sensors, points = 12, 24, 600
)

// loadFarm seals two spans of a farm, and leaves a point of each series in its head.
func (r *rig) loadFarm(farm, turbines int) {
	post := func(turbine, from, to int) {
		var body strings.Builder
		for i := from; i < to; i++ {
			fields := make([]string, sensors)
			for s := range fields {
				fields[s] = fmt.Sprintf("s%d=%d", s, r.World.Rand.IntN(1e6))
			}
			fmt.Fprintf(&body, "m,farm=%d,id=%d %s %d\n", farm, turbine, strings.Join(fields, ","), time.Duration(i)*8*time.Hour/points)
		}
		r.must(request{path: "/write", body: body.String()})
	}
	for turbine := range turbines {
		post(turbine, 0, points-1)
	}
	r.must(request{path: "/api/v1/admin/seal"})
	for turbine := range turbines {
		post(turbine, points-1, points)
	}
	r.Sleep(time.Second)
}

func (r *rig) turbineBoard(farm, turbine int) request {
	body := fmt.Sprintf(`{"series":["{farm=\"%d\",id=\"%d\"}"],"start":0,"end":%d,"points":20}`, farm, turbine, 8*time.Hour)
	return request{fmt.Sprint(r.World.Rand.IntN(700)), "/api/v1/chart", body}
}

func (r *rig) farmBoard() request { return r.turbineBoard(0, r.World.Rand.IntN(turbines)) }

// helped returns how many series have been sent to helpers.
func (r *rig) helped() (count float64) {
	for _, m := range r.Machines {
		families, err := r.running[m.Process].metrics.Gather()
		r.Must(err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "shardline_query_series_helped_total" && metric.GetLabel()[0].GetValue() == "sent" {
					count += metric.GetCounter().GetValue()
				}
			}
		}
	}
	return count
}

func (r *rig) slowCores(slowness float64) {
	for _, c := range r.cores {
		c.Slowness = slowness
	}
}

// busiest returns a function that tells the busiest machine's work since, over the mean.
func (r *rig) busiest() func() float64 {
	var before []time.Duration
	for _, c := range r.cores {
		before = append(before, c.Busy)
	}
	return func() float64 {
		var most, all time.Duration
		for i, c := range r.cores {
			most, all = max(most, c.Busy-before[i]), all+c.Busy-before[i]
		}
		return float64(most) * float64(len(r.cores)) / float64(all)
	}
}

// The farm's own nodes answer about 130 a second.
func TestTheOtherCellsHelpAFarmThroughTwiceItsBurst(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateInCells(seed, farmNodes, time.Hour, func(r *rig) {
			r.loadFarm(0, turbines)
			r.slowCores(400)
			if r.offer(time.Second, &stream{rate: 5, next: r.farmBoard}); r.helped() > 0 {
				r.World.Failf("a farm was helped in the calm")
			}
			burst, busiest := &stream{rate: 260, next: r.farmBoard}, r.busiest()
			r.World.Main().Go(func() {
				r.Sleep(time.Second) // each gateway first has to see a few of its charts
				busiest = r.busiest()
			})
			r.offer(5*time.Second, burst)
			report := fmt.Sprintf("%d were refused, the slowest took %v, and a node did %.2f times the mean", len(burst.refused), slowest(burst.answered), busiest())
			if t.Log(report); len(burst.refused) > 0 || slowest(burst.answered) > time.Second || busiest() > 1.5 {
				r.World.Failf("%s", report)
			}
			r.Sleep(tuning.HelpFor)
			before := r.helped()
			if r.offer(time.Second, &stream{rate: 5, next: r.farmBoard}); r.helped() > before {
				r.World.Failf("the farm is still helped")
			}
		})
	})
}

func linesOf(o outcome) string {
	var answer struct{ Series json.RawMessage }
	if err := json.Unmarshal([]byte(o.text), &answer); err != nil || o.status != http.StatusOK || len(answer.Series) < 1000 {
		return fmt.Sprintf("%d %.300s", o.status, o.text)
	}
	return string(answer.Series)
}

// byUse returns the machines, those that have the most slices first.
func (r *rig) byUse() []*sim.Machine {
	return slices.SortedStableFunc(slices.Values(r.Machines), func(a, b *sim.Machine) int { return len(slicesOn(b)) - len(slicesOn(a)) })
}

func slicesOn(m *sim.Machine) []string {
	return slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".slice") })
}

// pause stops a machine a second into the burst. No client uses it.
func (r *rig) pause(m *sim.Machine) {
	r.gateways = slices.DeleteFunc(slices.Clone(r.gateways), func(other *sim.Machine) bool { return other == m })
	r.World.Main().Go(func() {
		r.Sleep(time.Second)
		m.Process.Pause()
	})
}

func TestHelpersChangeNoAnswer(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*rig){
		"helpers are paused": func(r *rig) {
			for _, m := range r.byUse()[6:] {
				if m.ID%3 == 0 {
					r.pause(m)
				}
			}
		},
		"a holder is paused": func(r *rig) { r.pause(r.byUse()[0]) },
		"a holder's copies rot": func(r *rig) {
			m := r.byUse()[0]
			for _, path := range slicesOn(m) {
				m.Disk.Damage(path)
			}
			m.Disk.Reads.Evicting = true
		},
		"the slices are rewritten": func(r *rig) { r.must(request{path: "/api/v1/admin/seal"}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Seeds(t, 1, func(seed uint64) sim.Result {
				return simulateInCells(seed, farmNodes, time.Hour, func(r *rig) {
					const few = 4
					r.readsAnswers = true
					r.loadFarm(0, few)
					r.must(request{path: "/write", body: "m,farm=0,id=1 s1=7e6,s2=-7e6 12345678901234"}) // a late point
					r.must(request{path: "/api/v1/admin/delete", body: `{"series":["{id=\"2\"}"],"start":"1970-01-01T01:00:00Z","end":"1970-01-01T01:30:00Z"}`})
					board := func(i int) request { // every other one has one run of each series
						req := r.turbineBoard(0, i/2)
						if i%2 == 1 {
							req.body = strings.Replace(req.body, fmt.Sprintf(`%d,"points":20`, 8*time.Hour), fmt.Sprintf(`%d,"points":5`, time.Hour-1), 1)
						}
						return req
					}
					var want []string
					for i := range 2 * few {
						want = append(want, linesOf(r.do(board(i))))
					}
					r.slowCores(800)
					meanwhile(r)
					burst := &stream{rate: 150, next: func() request { return board(r.World.Rand.IntN(2 * few)) }}
					r.offer(3*time.Second, burst)
					for _, o := range burst.answered {
						if got := linesOf(o); !slices.Contains(want, got) || len(got) < 1000 {
							r.World.Failf("a board is now %.300s", got)
						}
					}
					if r.helped() < 1000 {
						r.World.Failf("only %v series were helped", r.helped())
					}
				})
			})
		})
	}
}

func TestFewBoardsAreHelpedWhileAllCellsAreBusy(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateInCells(seed, 12, time.Hour, func(r *rig) {
			const farms = 24
			for farm := range farms {
				r.loadFarm(farm, 1)
			}
			r.slowCores(800)
			byCell, top := [2][]int{}, r.running[r.Machines[0].Process].Control.Topology()
			for farm := range farms {
				cell := placement.CellOf(top, top.Homes().Of(series.NewDevice(map[string]string{"farm": fmt.Sprint(farm), "id": "0"})))
				byCell[cell] = append(byCell[cell], farm)
			}
			flood := &stream{rate: 300, next: func() request {
				some := byCell[r.World.Rand.IntN(2)]
				return r.turbineBoard(some[r.World.Rand.IntN(len(some))], 0)
			}}
			r.offer(6*time.Second, flood)
			if helped := r.helped() / sensors; len(flood.refused) == 0 || helped > float64(len(flood.answered))/8 {
				r.World.Failf("%d boards were answered, %d refused, and %.0f helped", len(flood.answered), len(flood.refused), helped)
			}
		})
	})
}
