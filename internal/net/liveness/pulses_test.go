package liveness

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestFellowFollowersPulseSlowlyUntilTheirLeaderIsLost(t *testing.T) {
	const leader, fellow = 1, 2
	var ps Pulses
	both, now := []cluster.NodeID{leader, fellow}, time.Duration(0)
	// tick runs a busy node for 20 pulses, in which it hears the leader always and the fellow when idle ones would.
	tick := func() (sent [3]int) {
		for i := range 20 {
			now += PulseInterval
			ps.Hear(leader, Pulse{Watching: true, Eager: true}, now)
			if i%10 == 0 {
				ps.Hear(fellow, Pulse{Watching: true}, now)
			}
			ps.Judge(now, 0, 0, true)
			for _, p := range ps.due(nil, now, false) {
				sent[p.id]++
			}
		}
		return sent
	}
	ps.Watch(both, both[:1], now)
	if sent := tick(); sent[leader] != 20 || sent[fellow] != 2 || ps.Silent(fellow) {
		t.Errorf("with a leader, the pulses are %v and the fellow's silence is %v", sent, ps.Silent(fellow))
	}
	ps.Watch(both, both, now)
	if sent := tick(); sent[fellow] != 20 || !ps.Silent(fellow) {
		t.Errorf("with none, the pulses are %v and the fellow's silence is %v", sent, ps.Silent(fellow))
	}
}

// An idle node stops hearing a busy one's quick pulses: as it has gone deaf, as that has no more work, or as that has
// none and is of a release which does not say so.
func TestQuickPulsesThatBreakOffAreAskedFor(t *testing.T) {
	for _, cause := range []string{"deaf", "rests", "rests unannounced"} {
		var (
			nodes [2]Pulses // the idle one, and the busy one
			sent  int
		)
		for i := range nodes {
			other := []cluster.NodeID{cluster.NodeID(1 - i)}
			nodes[i].Watch(other, other, 0)
		}
		const change, end = time.Second, 10 * time.Second
		for now := PulseInterval; now < end; now += PulseInterval {
			for i := range nodes {
				nodes[i].Judge(now, 0, 0, i == 1 && (now < change || cause == "deaf"))
				if i == 1 && cause == "rests unannounced" {
					nodes[i].list[0].toldUrgent = false
				}
				nodes[i].Due(now, Pulse{}, func(to cluster.NodeID, m Pulse) {
					if now > 2*change {
						sent++
					}
					if to == 1 || now < change || cause != "deaf" {
						nodes[to].Hear(cluster.NodeID(i), m, now)
					}
				})
			}
			if silent := nodes[1].Silent(0); silent && cause != "deaf" || !silent && cause == "deaf" && now > change+2*silenceLimit {
				t.Fatalf("%s: at %v, the idle node's silence is %v", cause, now, silent)
			}
		}
		if most := 2 * int(end/IdleInterval); cause != "deaf" && sent > most {
			t.Errorf("%s: two idle nodes sent %d pulses, want at most %d", cause, sent, most)
		}
	}
}
