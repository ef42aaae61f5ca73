package consensus

import (
	"math/rand/v2"
	"testing"
	"time"
)

var usualTuning = Tuning{CheckpointBytes: 8 << 20, CheckpointEntries: 20_000}

// A group fills its heads at a steady rate, and seals all but the last second.
func TestCheckpointsFollowSealsAndKeepTheLogShort(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		headRate, period := int64(5000<<rng.IntN(8)), 60+rng.IntN(540)
		logRate, entryRate := headRate*int64(10+rng.IntN(50))/10, 1+rng.Int64N(headRate/200)
		g := growth{lastingBytes: rng.Int64N(headRate * int64(period) / 8)}
		longest := max(usualTuning.CheckpointBytes, 2*g.lastingBytes) + logRate*int64(period) + bufferedWeight*headRate
		var age time.Duration
		var sealed, rewritten int64
		for second := 1; second <= 20*period; second++ {
			if second%period == 0 {
				sealed, g.buffered = sealed+g.buffered, 0
			}
			g.sinceBytes, g.sinceEntries, g.buffered = g.sinceBytes+logRate, g.sinceEntries+entryRate, g.buffered+headRate
			if age += time.Second; g.earnsCheckpoint(usualTuning, age) {
				rewritten += g.buffered
				g.sinceBytes, g.sinceEntries, age = 0, 0, 0
			}
			if g.sinceBytes > longest {
				t.Fatalf("%+v has over %d bytes of log", g, longest)
			}
		}
		if rewritten > sealed/6 {
			t.Fatalf("checkpoints had %d of %d bytes, at %d a second and a seal each %d s, with %+v", rewritten, sealed, headRate, period, g)
		}
	}
}

func TestHeadsThatAreNeverSealedStillGetCheckpoints(t *testing.T) {
	const head = 10 << 20
	for name, c := range map[string]struct {
		growth
		age time.Duration
	}{
		"replays":      {growth{sinceBytes: (bufferedWeight + 1) * head, buffered: head}, 0},
		"tiny entries": {growth{sinceEntries: head / 64, buffered: head}, 0},
		"idle":         {growth{sinceEntries: 1, buffered: head}, longestAge + 1},
	} {
		if !c.earnsCheckpoint(usualTuning, c.age) {
			t.Errorf("%s: none is due", name)
		}
	}
}
