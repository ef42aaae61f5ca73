package home

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestLoansLengthenRunsWithinTheNodesMemory(t *testing.T) {
	const limit, sealSteps, steps = 10_000, 5, 5000
	for _, c := range []struct{ groups, capacity, leastMean, fullest int64 }{ // the last three are percentages of the heads' limits
		{1, 200, 80, 90}, {3, 200, 100, 90}, {12, 200, 100, 90}, {48, 200, 100, 90},
		{12, 70, 80, 72}, {12, 1, 60, 72}, // the heap is short
	} {
		var (
			heads              = make([]fullness, c.groups)
			sealing, endsAt    = make([]int64, c.groups), make([]int, c.groups)
			loan, seals, bytes int64
		)
		for step := range steps + 500 {
			stalled, all := step > steps, int64(0)
			for i := range heads {
				h := &heads[i]
				if h.limit = limit; h.bytes < limit*(100+loan)/100 {
					h.bytes += 100
				} else if !stalled && c.capacity < 100 {
					t.Fatalf("%+v: at step %d, a head had no room", c, step)
				}
				if sealing[i] > 0 && step >= endsAt[i] && !stalled {
					h.bytes, sealing[i] = h.bytes-sealing[i], 0
				}
				if sealing[i] == 0 && h.bytes >= limit*sealPercent(sooner(usualSealPercent, cluster.GroupID(i)), loan)/100 {
					sealing[i], endsAt[i], seals, bytes = h.bytes, step+sealSteps, seals+1, bytes+h.bytes
				}
				all += h.bytes
			}
			if percent := 100 * all / (limit * c.groups); percent > c.fullest && !stalled || percent > 125 {
				t.Fatalf("at step %d, %d heads have %d%% of their memory", step, c.groups, percent)
			}
			if step%3 == 0 {
				loan = loanFor(heads, func(int64) int64 { return limit * c.groups * c.capacity / 100 })
			}
		}
		if mean := 100 * bytes / seals / limit; mean < c.leastMean {
			t.Errorf("%d heads were sealed at %d%% of their limit, want at least %d%%", c.groups, mean, c.leastMean)
		}
	}
}
