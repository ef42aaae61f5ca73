package home

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestLoansLengthenRunsWithinTheNodesMemory(t *testing.T) {
	const limit, sealSteps, steps = 10_000, 5, 5000
	for _, c := range []struct{ groups, leastMean int64 }{{1, 80}, {3, 100}, {12, 100}, {48, 100}} {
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
				}
				if sealing[i] > 0 && step >= endsAt[i] && !stalled {
					h.bytes, sealing[i] = h.bytes-sealing[i], 0
				}
				if sealing[i] == 0 && h.bytes >= limit*sealPercent(sooner(usualSealPercent, cluster.GroupID(i)), loan)/100 {
					sealing[i], endsAt[i], seals, bytes = h.bytes, step+sealSteps, seals+1, bytes+h.bytes
				}
				all += h.bytes
			}
			if percent := 100 * all / (limit * c.groups); percent > 90 && !stalled || percent > 125 {
				t.Fatalf("at step %d, %d heads have %d%% of their memory", step, c.groups, percent)
			}
			if step%3 == 0 {
				loan = loanFor(heads)
			}
		}
		if mean := 100 * bytes / seals / limit; mean < c.leastMean {
			t.Errorf("%d heads were sealed at %d%% of their limit, want at least %d%%", c.groups, mean, c.leastMean)
		}
	}
}
