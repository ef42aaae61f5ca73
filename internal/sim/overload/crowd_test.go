package overload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/sim"
)

const crowdNodes = 96

// crowd is a large cluster with a light load through four gateways, of which none is a control voter.
type crowd struct {
	*rig

	calls map[string]int // by method
	sent  int
}

func onACrowd(t *testing.T, seeds int, main func(*crowd)) {
	sim.Seeds(t, seeds, func(seed uint64) sim.Result {
		return simulateOn(seed, crowdNodes, 2*crowdNodes, func(r *rig) {
			c := &crowd{rig: r, calls: map[string]int{}}
			for _, m := range r.Machines {
				m.Net.OnCall = func(method string) { c.calls[method]++ }
			}
			r.gateways = slices.DeleteFunc(r.gateways, func(m *sim.Machine) bool { return slices.Contains(r.topology.Control.Replicas, m.ID) })[:4]
			r.Must(c.load(5 * time.Second).failures())
			main(c)
		})
	})
}

func (c *crowd) load(lasting time.Duration) outcomes {
	return c.send(lasting, 10, func() request {
		if c.sent++; c.sent%2 == 0 {
			return request{"reader", "/api/v1/chart", fmt.Sprintf(`{"series":["v{id=\"%d\"}"],"start":0,"end":"now"}`, c.sent%crowdNodes)}
		}
		var body strings.Builder
		for i := range 10 {
			fmt.Fprintf(&body, "m,id=%d v=1 %d\n", (c.sent*5+i)%(2*crowdNodes), c.sent)
		}
		return request{"agent", "/write", body.String()}
	})
}

func (c *crowd) leader() *sim.Machine { return c.Machines[c.topology.Control.Replicas[0]-1] }

// Messages are so dear here that heartbeats alone take a quarter of the control leader's cores.
func TestALargeClusterRecoversFromAnOutageOfAllItsNodes(t *testing.T) {
	t.Parallel()
	onACrowd(t, 2, func(c *crowd) {
		for _, cores := range c.cores {
			cores.Message = 5 * time.Millisecond
		}
		c.load(5 * time.Second)
		for _, m := range c.Machines {
			m.Process.Pause()
		}
		c.Sleep(20 * time.Second)
		for _, m := range c.Machines {
			m.Process.Resume()
		}
		c.load(10 * time.Second)
		c.Must(c.load(5*time.Second).wantNone("failed or were late", func(o outcome) bool { return o.failed() || o.late() }))
		c.Await(time.Minute, c.ready)
	})
}

// For a new rule each group's leader calls the control group, and has only its heartbeats to find that one's leader by.
func TestBackgroundWorkOfALargeClusterFindsTheControlLeader(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*crowd){
		"paused": func(c *crowd) { c.leader().Process.Pause() },
		"killed": func(c *crowd) { c.leader().Kill() },
		"cut off from some": func(c *crowd) {
			for _, m := range c.Machines[crowdNodes-20:] {
				if !slices.Contains(c.topology.Control.Replicas, m.ID) {
					c.Network.Cut(m.ID, c.leader().ID)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onACrowd(t, 1, func(c *crowd) {
				fault(c)
				gateway, done := c.gateways[0].Process, false
				gateway.Go(func() {
					_, err := c.running[gateway].ChangeRetention(context.Background(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: "old", Keep: time.Hour}})
					done = err == nil
				})
				c.Await(15*time.Second, func() error {
					if !done {
						return errors.New("some group has yet to apply the rule")
					}
					return nil
				})
			})
		})
	}
}

func TestGatewaysCopyTheLabelsOfAllGroupsFromAScout(t *testing.T) {
	t.Parallel()
	onACrowd(t, 2, func(c *crowd) {
		c.load(15 * time.Second)
		scouts := c.topology.Groups[0].Replicas
		c.gateways = slices.DeleteFunc(slices.Clone(c.Machines[crowdNodes-4:]), func(m *sim.Machine) bool { return slices.Contains(scouts, m.ID) })[:1]
		clear(c.calls)
		c.Must(c.load(20 * time.Second).failures())
		if c.calls["query.Labels"] > 0 || c.calls["query.Lists"] != 1 || c.calls["query.Scout"] > 10 {
			c.World.Failf("the calls were %v", c.calls)
		}
	})
}

// Seals of all groups at once would meet the backlog that a stall leaves.
func TestAStallOfALargeClusterIsNotTheEndOfABurst(t *testing.T) {
	t.Parallel()
	onACrowd(t, 1, func(c *crowd) {
		sealed := func() error {
			for _, m := range c.Machines {
				if slices.ContainsFunc(m.Disk.Files(), func(path string) bool { return strings.HasSuffix(path, ".slice") }) {
					return nil
				}
			}
			return errors.New("no slice was made")
		}
		for part := range 20 {
			var body strings.Builder
			for i := range 1000 {
				fmt.Fprintf(&body, "m,id=0 w=1 %d\n", 1000*part+i)
			}
			c.must(request{"agent", "/write", body.String()})
		}
		c.Sleep(time.Second)
		for _, m := range c.Machines {
			m.Process.Pause()
		}
		c.Sleep(20 * time.Second)
		for _, m := range c.Machines {
			m.Process.Resume()
		}
		if c.Sleep(2800 * time.Millisecond); sealed() == nil {
			c.World.Failf("a head was sealed just after the stall")
		}
		c.Await(10*time.Second, sealed)
	})
}
