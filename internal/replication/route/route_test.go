package route

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/sim"
)

// rig is a group on nodes 1 to 3, whose leader the script names, and a caller on node 4.
type rig struct {
	*sim.Fleet
	leader cluster.NodeID
	term   uint64
	halted cluster.NodeID // as its pulses say
	caller *Router
	behind bool // the caller has not heard of the group
}

// Run implements sim.Program.
func (r *rig) Run(ctx context.Context, m *sim.Machine) error {
	topology := &cluster.Topology{Nodes: make([]cluster.Node, 4), Groups: []cluster.Group{{Replicas: []cluster.NodeID{1, 2, 3}}}}
	router := New(Config{
		Runtime: m.Process, Net: m.Net,
		Peers: liveness.New(liveness.Config{Runtime: m.Process, Net: m.Net, Halted: func(id cluster.NodeID) bool { return id == r.halted }}),
		Topology: func() *cluster.Topology {
			if r.behind && m.ID == 4 {
				return &cluster.Topology{Nodes: topology.Nodes}
			}
			return topology
		},
		Status: func(cluster.GroupID) consensus.Status {
			if m.ID == 4 {
				return consensus.Status{}
			}
			return consensus.Status{Running: true, Leading: r.leader == m.ID, Leader: r.leader, Term: r.term}
		},
	})
	if m.ID == 4 {
		r.caller = router
	}
	m.Net.Handle("who", func(context.Context, cluster.NodeID, []byte) ([]byte, error) {
		if r.leader != m.ID {
			return nil, &cluster.Error{Code: cluster.NotLeader, Leader: r.leader}
		}
		return []byte{byte(m.ID)}, nil
	})
	return m.Process.Wait(ctx, nil, time.Hour)
}

// Repaired implements sim.Program.
func (r *rig) Repaired(*sim.Machine) bool { return true }

// ask returns the node that answered as the leader within a second, or zero.
func (r *rig) ask() cluster.NodeID { return r.askFor(time.Second) }

func (r *rig) askFor(limit time.Duration) (answered cluster.NodeID) {
	p := r.Machines[3].Process
	p.Do(2*limit, func() {
		ctx, cancel := p.WithTimeout(context.Background(), limit)
		defer cancel()
		reply, err := ToLeader(ctx, r.caller, 0, func(ctx context.Context, leader cluster.NodeID) ([]byte, error) {
			return r.caller.Network().Call(ctx, leader, "who", nil)
		})
		if err == nil {
			answered = cluster.NodeID(reply[0])
		} else if !cluster.Is(err, cluster.Unavailable) {
			r.World.Failf("got %v, want an answer or Unavailable", err)
		}
	})
	return answered
}

func (r *rig) electLater(leader cluster.NodeID) {
	r.World.Main().Go(func() {
		r.Sleep(300 * time.Millisecond)
		r.leader, r.term = leader, r.term+1
	})
}

func (r *rig) hearLater() {
	r.behind = true
	r.World.Main().Go(func() {
		r.Sleep(300 * time.Millisecond)
		r.behind = false
	})
}

func TestACallFindsTheLeader(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*rig)
		want  cluster.NodeID
	}{
		"that the first replica names":        {func(r *rig) { r.leader = 3 }, 3},
		"after a killed one":                  {func(r *rig) { r.Machines[0].Kill(); r.electLater(2) }, 2},
		"after a paused one":                  {func(r *rig) { r.Machines[0].Process.Pause(); r.electLater(3) }, 3},
		"around a cut link":                   {func(r *rig) { r.Network.Cut(4, 1); r.Network.Cut(1, 4) }, 1},
		"of a group that is news":             {(*rig).hearLater, 1},
		"or says that it knows no such group": {func(r *rig) { r.behind = true }, 0},
		"or says that there is none":          {func(r *rig) { r.leader = 0 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := &rig{leader: 1, term: 1}
			result := sim.Simulate(1, r, func(f *sim.Fleet) {
				r.Fleet = f
				for range 4 {
					f.Add()
				}
				f.Sleep(time.Second)
				c.fault(r)
				if got := r.ask(); got != c.want {
					f.World.Failf("node %d answered, want %d", got, c.want)
				}
			})
			if result.Err != nil {
				t.Fatal(result.Err)
			}
		})
	}
}

func TestACallThatHasLongWaitedFindsANewLeaderAfterOnePause(t *testing.T) {
	sim.Seeds(t, 20, func(seed uint64) sim.Result {
		r := &rig{term: 1}
		return sim.Simulate(seed, r, func(f *sim.Fleet) {
			r.Fleet = f
			for range 4 {
				f.Add()
			}
			f.Sleep(time.Second)
			r.Machines[0].Kill()
			elected := f.World.Now() + f.World.Between(3*time.Second, 4*time.Second)
			f.World.Main().Go(func() {
				f.Sleep(elected - f.World.Now())
				r.leader, r.term = 3, 2
			})
			if got, took := r.askFor(6*time.Second), f.World.Now()-elected; got != 3 || took > maxRetryPause+30*time.Millisecond {
				f.World.Failf("node %d answered, %v after the election", got, took)
			}
		})
	})
}
