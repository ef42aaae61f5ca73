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
