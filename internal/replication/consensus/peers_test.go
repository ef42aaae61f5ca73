package consensus

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestFellowFollowersPulseSlowlyUntilTheirLeaderIsLost(t *testing.T) {
	const leader, fellow = 1, 2
	var ps peers
	both, now := []cluster.NodeID{leader, fellow}, time.Duration(0)
	// tick runs a busy node for 20 pulses, in which it hears the leader always and the fellow when idle ones would.
	tick := func() (sent [3]int) {
		for i := range 20 {
			now += pulseInterval
			ps.hear(leader, pulse{Watching: true, Eager: true}, now)
			if i%10 == 0 {
				ps.hear(fellow, pulse{Watching: true}, now)
			}
			ps.judge(now, 0, 0, true)
			for _, p := range ps.due(nil, now, false) {
				sent[p.id]++
			}
		}
		return sent
	}
	ps.watch(both, both[:1], now)
	if sent := tick(); sent[leader] != 20 || sent[fellow] != 2 || ps.silent(fellow) {
		t.Errorf("with a leader, the pulses are %v and the fellow's silence is %v", sent, ps.silent(fellow))
	}
	ps.watch(both, both, now)
	if sent := tick(); sent[fellow] != 20 || !ps.silent(fellow) {
		t.Errorf("with none, the pulses are %v and the fellow's silence is %v", sent, ps.silent(fellow))
	}
}
