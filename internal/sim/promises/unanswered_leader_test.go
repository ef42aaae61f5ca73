package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

// A replacement's leader always asks the gateway whether it still waits. Here no answer comes for some seconds.
func TestAReplacementOutlastsAnUnansweredQuestion(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *stalledReplacement, leader cluster.NodeID){
		"deaf leader": func(s *stalledReplacement, leader cluster.NodeID) {
			for _, m := range s.Machines {
				s.Network.Cut(m.ID, leader)
			}
		},
		"muted leader":   func(s *stalledReplacement, leader cluster.NodeID) { s.Machines[leader-1].Net.OnlyAnswers = true },
		"walled gateway": func(s *stalledReplacement, _ cluster.NodeID) { s.gateway.Net.Walled = true },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Seeds(t, 6, func(seed uint64) sim.Result {
				return stallReplacement(seed, func(s *stalledReplacement) {
					s.breakAsItCommits(func(leader cluster.NodeID) { fault(s, leader) })
					s.Sleep(s.World.Between(100*time.Millisecond, 5*time.Second))
					s.Network.Heal()
					for _, m := range s.Machines {
						m.Net.OnlyAnswers, m.Net.Walled = false, false
					}
					s.wait()
					s.Must(s.err)
					s.Await(recoveryLimit, s.ready)
					s.wantValues(2)
				})
			})
		})
	}
}

// breakAsItCommits returns once the replacement's last call has reached a leader, and has caused the fault.
func (s *stalledReplacement) breakAsItCommits(fault func(leader cluster.NodeID)) {
	broken := false
	for _, m := range s.Machines {
		m.Net.OnCall = func(method string) {
			if method == "home.Replace" && !broken {
				broken = true
				fault(m.ID)
			}
		}
	}
	for limit := s.World.Now() + home.StagedLife; !broken; s.Sleep(50 * time.Millisecond) {
		if s.World.Now() > limit {
			s.World.Failf("it was never committed")
		}
	}
}
