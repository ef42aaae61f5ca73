package promises

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/node"
)

// sendSum writes a statistic of the hour 0 into a rule's own series, as a logger would.
func (r *rig) sendSum() {
	var b batch.Builder
	b.AddColumn(plant("hourly", 0), "a_sum", []int64{modelHour(0)}, []float64{1}, 0)
	r.Must(r.writeBuilt(&b))
}

// expectOfRules runs a case that returns how a promise was broken.
func expectOfRules(t *testing.T, main func(*rig) error) (broken error) {
	t.Parallel()
	if result := simulate(1, []int{3}, func(r *rig) { broken = main(r) }); result.Err != nil {
		t.Fatal(result.Err)
	}
	return broken
}

func TestARuleKeepsTheStatisticsThatOthersSentWhileItWasDeleted(t *testing.T) {
	broken := expectOfRules(t, func(r *rig) error {
		r.putHours(1, 2)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 2))
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hourly") })
		r.Sleep(time.Minute)
		r.sendSum()
		r.applyRules(hourlyRule)
		r.Sleep(2 * time.Minute)
		if r.hasPoints("a_sum", sumsAt(anHour, 1, 2))() == nil {
			return errors.New("the sum is erased")
		}
		return r.hasPoints("a_sum", sumsAt(anHour, 0, 2))()
	})
	knownbug.Expect(t, "sent_statistics_are_erased", broken, "the sum is erased")
}

func TestStatisticsThatOthersSentHoldUpNoOtherRule(t *testing.T) {
	broken := expectOfRules(t, func(r *rig) error {
		r.putHours(1, 2)
		r.applyRules(hourlyRule)
		r.applyRules(strings.NewReplacer("hourly", "highest", "[sum]", "[max]").Replace(hourlyRule))
		r.settlesAt("a_max", sumsAt(anHour, 1, 2))
		r.sendSum()
		r.Sleep(2 * time.Minute)
		r.putHours(0, 1)
		r.Sleep(2 * time.Minute)
		if r.hasPoints("a_max", sumsAt(anHour, 1, 2))() == nil {
			return errors.New("the other rule leaves the hour out")
		}
		return r.hasPoints("a_max", sumsAt(anHour, 0, 2))()
	})
	knownbug.Expect(t, "sent_means_stop_other_rules", broken, "the other rule leaves the hour out")
}
