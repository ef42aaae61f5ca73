package promises

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

// stalledReplacement is one whose sender has fallen silent after its first steps, at a gateway that does not lead the group.
type stalledReplacement struct {
	*rig
	gateway *sim.Machine
	wait    func()
	err     error
}

// stallReplacement replaces values of 1 by 2.
func stallReplacement(seed uint64, main func(*stalledReplacement)) sim.Result {
	return stallReplacementIn(seed, shape{nodes: 4, groups: 1, windows: 1}, main)
}

func stallReplacementIn(seed uint64, of shape, main func(*stalledReplacement)) sim.Result {
	return simulateShape(seed, func(*sim.World) shape { return of }, func(r *rig) {
		s := &stalledReplacement{rig: r}
		s.gateway = r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return !slices.Contains(r.topology().Groups[0].Replicas, m.ID) })]
		rows := func(v float64) (rows []chart.Line) {
			for _, name := range []string{"a", "b", "c", "d"} {
				of := series.Series{Name: name, Device: series.NewDevice(map[string]string{"stalled": "yes"})}
				rows = append(rows, chart.Line{Series: of, T: []int64{sim.Epoch.UnixNano()}, V: []float64{v}})
			}
			return rows
		}
		replace := func(next func() (*chart.Line, series.Type, error)) error {
			return r.on(s.gateway, 2*home.StagedLife, func(ctx context.Context, n *node.Node) error {
				_, err := n.Replace(ctx, &chart.Replacement{Next: next}, 1)
				return err
			})
		}
		r.Must(replace(eachRow(rows(1))))
		next, sent := eachRow(rows(2)), 0
		s.wait = r.aside(func() {
			s.err = replace(func() (*chart.Line, series.Type, error) {
				if sent++; sent == 4 {
					s.gateway.Process.Sleep(home.StagedLife * 3 / 4)
				}
				return next()
			})
		})
		for sent < 4 && s.err == nil {
			r.Sleep(10 * time.Millisecond)
		}
		r.Must(s.err)
		main(s)
	})
}

func (s *stalledReplacement) wantValues(want float64) {
	req := chart.Request{Scope: chart.Scope{Selectors: []string{`{stalled="yes"}`}, End: sim.Epoch.UnixNano() + 1, Timeout: requestLimit}, Method: chart.LTTB, Points: 10}
	lines, _, err := s.chart(s.Any(), req)
	s.Must(err)
	if len(lines) != 4 || slices.ContainsFunc(lines, func(l chart.Line) bool { return !slices.Equal(l.V, []float64{want}) }) {
		s.World.Failf("got %v, want four series with the value %v", lines, want)
	}
}

func TestAReplacementWhoseGatewayDiedHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return stallReplacement(seed, func(s *stalledReplacement) {
			s.gateway.Kill()
			s.Sleep(time.Duration(seed%2) * home.StagedLife / 6) // so it is asked either while it is down, or once it is back
			s.gateway.Start()
			s.Await(home.StagedLife/2, s.ready)
			s.wantValues(1)
			s.wait()
		})
	})
}

func TestAReplacementOutlastsItsSendersSilence(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return stallReplacement(seed, func(s *stalledReplacement) {
			s.wait()
			s.Must(s.err)
			s.wantValues(2)
		})
	})
}

func TestALongReplacementOutlastsAnyOtherNode(t *testing.T) {
	t.Parallel()
	restart := func(s *stalledReplacement, m *sim.Machine) {
		m.Kill()
		s.Sleep(s.World.Between(0, 2*time.Second))
		m.Start()
	}
	for name, fault := range map[string]func(*stalledReplacement, *sim.Machine){
		"restart": restart,
		"death":   func(_ *stalledReplacement, m *sim.Machine) { m.Retire() },
		"pause": func(s *stalledReplacement, m *sim.Machine) {
			m.Process.Pause()
			s.Sleep(s.World.Between(time.Second, home.StagedLife))
			m.Process.Resume()
		},
		"restarts in turn": func(s *stalledReplacement, _ *sim.Machine) {
			for _, m := range s.Machines {
				if m != s.gateway {
					restart(s, m)
					s.Sleep(s.World.Between(5*time.Second, 25*time.Second))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Seeds(t, 12, func(seed uint64) sim.Result {
				return stallReplacement(seed, func(s *stalledReplacement) {
					if seed%2 == 0 { // during its last step or its entry
						s.Sleep(home.StagedLife*3/4 - 10*time.Millisecond + s.World.Between(0, 40*time.Millisecond))
					}
					fault(s, s.Machines[s.topology().Groups[0].Replicas[seed/2%2]-1])
					s.wait()
					s.Must(s.err)
					s.Await(recoveryLimit, s.ready)
					s.wantValues(2)
				})
			})
		})
	}
}

func TestStepsThatNoLeaderAndNoGatewayKnowsHoldUpNoStart(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return stallReplacement(seed, func(s *stalledReplacement) {
			s.cutPower(nil)
			s.Await(home.StagedLife/4, s.ready)
			s.wantValues(1)
			s.wait()
		})
	})
}

// No leader lasts for the 15 s that one waits with a young step.
func TestAnOrphanedStepEndsWhileLeadersChange(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return stallReplacementIn(seed, shape{nodes: 4, groups: 1, windows: 1, floorDelay: time.Minute}, func(s *stalledReplacement) {
			s.gateway.Kill()
			if seed%2 == 0 {
				s.gateway.Start()
			}
			for range 5 {
				s.Await(recoveryLimit, s.leaderless)
				leader := s.leaderOf(0)
				leader.Process.Pause()
				s.Sleep(2 * time.Second)
				leader.Process.Resume()
				s.Sleep(6 * time.Second)
			}
			restarted := s.Machines[s.topology().Groups[0].Replicas[2]-1]
			restarted.Kill()
			restarted.Start()
			if seed%2 == 1 {
				s.gateway.Start()
			}
			s.Await(10*time.Second, s.ready)
			s.wantValues(1)
			s.wait()
		})
	})
}

func TestALongReplacementOutlastsASplit(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return stallReplacement(seed, func(s *stalledReplacement) {
			if seed%2 == 0 { // during its last step or its entry
				s.Sleep(home.StagedLife*3/4 - s.World.Between(0, 200*time.Millisecond))
			}
			s.announceSplit(s.gateway)
			s.Await(recoveryLimit, s.hasGroups(2))
			s.wait()
			s.Must(s.err)
			s.wantValues(2)
		})
	})
}

func TestALongReplacementOutlastsAMoveOfItsDevices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return stallReplacement(seed, func(s *stalledReplacement) {
			s.announceSplit(s.gateway)
			s.Await(recoveryLimit, s.hasGroups(2))
			s.moveAllTo(cluster.GroupID(seed % 2))
			s.wait()
			s.Must(s.err)
			s.wantValues(2)
		})
	})
}
