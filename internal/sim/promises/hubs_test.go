package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// simulateHubs creates a cluster in which every small write goes by way of a hub.
func simulateHubs(seed uint64, main func(*rig)) sim.Result {
	return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 6, groups: 3, windows: 3, hubParts: 1} }, main)
}

func TestHubsKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateHubs(seed, func(r *rig) {
			for range 12 { // a crowd, whose late points and replays share bundles
				r.every(time.Duration(1+seed%2*20)*30*time.Millisecond, r.writeSome)
			}
			r.every(300*time.Millisecond, r.readSome)
			r.Torment(sim.Plan{For: 6 * time.Second, LoseData: true, Moments: []string{"write.Hub", "home.WriteBundle", "holder.Find"}})
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// No gateway has a crowd of its own, so only the hub can share their syncs.
func TestGatewaysShareSyncsAtAHubAndOutlastIt(t *testing.T) {
	t.Parallel()
	const voters = 5
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateHubs(seed, func(r *rig) {
			replicas := r.topologies[0].Groups[0].Replicas
			hub := r.Machines[replicas[len(replicas)-1]-1]
			gateways := slices.DeleteFunc(slices.Clone(r.Machines), func(m *sim.Machine) bool { return m == hub })
			posted, slowest := int64(0), time.Duration(0)
			for device := range 12 * len(gateways) {
				r.every(0, func() {
					took := r.post(gateways[device%len(gateways)], device, time.Minute)
					posted, slowest = posted+1, max(slowest, took)
				})
			}
			r.Sleep(time.Second / 2)
			if got := r.topology().Control.Replicas; len(got) != voters {
				r.World.Failf("the control voters are %v, want %d", got, voters)
			}
			postedBefore, syncsBefore := posted, r.syncs()
			r.Sleep(time.Second / 2)
			if posts, syncs := posted-postedBefore, r.syncs()-syncsBefore; 2*syncs > posts {
				r.World.Failf("%d posts took %d syncs", posts, syncs)
			}
			if seed%2 == 0 {
				hub.Process.Pause()
			} else {
				hub.Kill()
			}
			r.Sleep(time.Second)
			r.stopClients()
			r.wantPosts(gateways[0], posted)
			if slowest > time.Second {
				r.World.Failf("a post took %v", slowest)
			}
		})
	})
}
