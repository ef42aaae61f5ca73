package control

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Each node's use is a fixed share and a cost for each round. The tick must come to rest at one that leaves no node busy, and is
// no longer than the rule needs: half of it would have to be safe whatever the use is for.
func TestTheTickSettlesWhereNoNodeIsBusy(t *testing.T) {
	type load struct{ fixed, roundSeconds float64 }
	use := func(l load, tick time.Duration) float64 { return l.fixed + l.roundSeconds/tick.Seconds() }
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		loads := make([]load, 1+rng.IntN(5))
		needed := make([]time.Duration, len(loads))
		for i := range loads {
			loads[i], needed[i] = load{0.7 * rng.Float64() * rng.Float64(), 0.02 * rng.Float64() * rng.Float64()}, ShortestTick<<rng.IntN(4)
		}
		var leader needs
		var ticks []time.Duration
		tick := ShortestTick << rng.IntN(4)
		for now := time.Duration(0); now < 20*useSpan; now += useSpan {
			for i, l := range loads {
				needed[i] = tickFor(needed[i], tick, use(l, tick))
				leader.note(int64(needed[i]), now+needLife)
			}
			tick = leader.longest(now)
			ticks = append(ticks, tick)
		}
		most := 0.0
		for _, l := range loads {
			most = max(most, use(l, tick))
		}
		restless := tick != ticks[len(ticks)-2] || tick != ticks[len(ticks)-3]
		if restless || most > busyShare && tick < LongestTick || 2*most <= busyShare && tick > ShortestTick {
			t.Fatalf("%+v had the ticks %v, and one uses %.2f of its cores", loads, ticks, most)
		}
	}
}

func TestABusyNodeNeedsALongerTickTheFewerItsCoresAndTheMoreItsPeers(t *testing.T) {
	for _, c := range []struct{ cores, nodes, ms int }{{64, 3, 24}, {4, 6, 24}, {8, 18, 24}, {1, 4, 48}, {4, 16, 48}, {2, 16, 96}, {1, 60, 96}} {
		if got := busyTick(c.cores, c.nodes); got != time.Duration(c.ms)*time.Millisecond {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestANodeOfAnEarlierReleaseKeepsTheLongestTick(t *testing.T) {
	var leader needs
	leader.note(int64(ShortestTick), time.Second)
	leader.note(0, time.Second)
	if asked, told := leader.longest(0), new(Client).Tick(); asked != LongestTick || told != LongestTick {
		t.Errorf("its need makes a tick of %v, and its silence as the leader one of %v", asked, told)
	}
}
