package promises

import (
	"context"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// sendSums writes statistics of some hours into a rule's own series, as a logger would.
func (r *rig) sendSums(value float64, hours ...int) {
	var b batch.Builder
	for _, hour := range hours {
		b.AddColumn(plant("hourly", 0), "a_sum", []int64{modelHour(hour)}, []float64{value}, 0)
	}
	r.Await(recoveryLimit, func() error { return r.writeBuilt(&b) })
}

func (r *rig) replaceSum(value float64, hour int) {
	t := modelHour(hour)
	r.surely(func(ctx context.Context, n *node.Node) error {
		rows := []*chart.Line{{Series: series.Series{Name: "a_sum", Device: plant("hourly", 0)}, T: []int64{t}, V: []float64{value}}}
		_, err := n.Replace(ctx, &chart.Replacement{Range: &chart.Range{Start: t, End: t + 1}, Next: func() (row *chart.Line, _ series.Type, _ error) {
			if len(rows) == 0 {
				return nil, 0, io.EOF
			}
			row, rows = rows[0], rows[1:]
			return row, series.Float, nil
		}}, 1<<20)
		return err
	})
}

func (r *rig) deleteRawHours(from, to int) {
	r.deleteSurely(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(from), End: modelHour(to)})
}

func (r *rig) deleteHourlyRule() {
	r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hourly") })
	r.Sleep(time.Minute)
}

func TestARuleKeepsTheStatisticsThatOthersSentWhileItWasDeleted(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(1, 3)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 3))
		r.deleteHourlyRule()
		r.sendSums(1, 0, 2) // the second is a replay, and stays the rule's
		r.deleteRawHours(2, 3)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 0, 2))
	})
}

func TestStatisticsThatOthersSentHoldUpNoOtherRule(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(1, 2)
		r.applyRules(hourlyRule)
		r.applyRules(strings.NewReplacer("hourly", "highest", "[sum]", "[max]").Replace(hourlyRule))
		r.settlesAt("a_max", sumsAt(anHour, 1, 2))
		r.sendSums(7, 0)
		r.Sleep(2 * time.Minute)
		r.putHours(0, 1)
		r.settlesAt("a_max", sumsAt(anHour, 0, 2))
		r.settlesAt("a_sum", sumsAt(anHour, 0, 2))
		r.deleteRawHours(0, 1) // whose sum is now the rule's
		r.settlesAt("a_sum", sumsAt(anHour, 1, 2))
	})
}

func TestStatisticsThatOthersSentOutlastARestoreOrAPromotion(t *testing.T) {
	t.Parallel()
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.putHours(1, 3)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 3))
		h.backUp(r, false)
		r.sendSums(1, 0)
		r.deleteRawHours(2, 3)
		h.backUp(r, false)
	}, func(r *rig) { r.settlesAt("a_sum", sumsAt(anHour, 0, 2)) })
}

func TestARestoredClusterNoticesTheStatisticsSentToADeletedRule(t *testing.T) {
	t.Parallel()
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.putHours(1, 2)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 2))
		r.deleteHourlyRule()
		h.backUp(r, false)
	}, func(r *rig) {
		r.sendSums(1, 0)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 0, 2))
	})
}

// An hour with points has their sum. Any other has what a client sent since it last had points, or nothing.
func TestARuleErasesOnlyItsOwnStatistics(t *testing.T) {
	t.Parallel()
	const hours = 8
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 2} }, func(r *rig) {
			rng, own, sent := r.World.Rand, sumsAt(anHour, hours, hours+1), map[int64]float64{}
			r.putHours(hours, hours+1)
			r.applyRules(hourlyRule)
			r.settlesAt("a_sum", own)
			for step := range 14 {
				hour := rng.IntN(hours)
				at, isPaused := modelHour(hour), rng.IntN(4) == 0
				if isPaused {
					r.deleteHourlyRule()
				}
				switch op, isFree := rng.IntN(5), own[at]+sent[at] == 0; {
				case op == 0 && isFree:
					sent[at] = float64(2 + step)
					r.sendSums(sent[at], hour)
				case op == 1 && isFree:
					sent[at] = float64(2 + step)
					r.replaceSum(sent[at], hour)
				case op == 2:
					last := min(hours, hour+rng.IntN(4)+1)
					r.deleteRawHours(hour, last)
					maps.DeleteFunc(own, func(t int64, _ float64) bool { return at <= t && t < modelHour(last) })
				default:
					r.putHours(hour, hour+1)
					own[at] = 1
					delete(sent, at)
				}
				switch rng.IntN(6) {
				case 0:
					r.restartAll(func(*sim.Machine) {})
				case 1:
					r.sendAllTo(cluster.GroupID(rng.IntN(len(r.topology().Groups))))
					r.Await(recoveryLimit, r.gathered)
				case 2:
					r.Await(recoveryLimit, func() error { return r.fixGroups(false) })
					r.Await(recoveryLimit, r.hasGroups(placement.WantedGroups(r.topology())))
					r.Await(recoveryLimit, func() error { return r.fixGroups(true) })
				}
				if isPaused {
					r.applyRules(hourlyRule)
				}
				want := maps.Clone(own)
				maps.Copy(want, sent)
				r.settlesAt("a_sum", want)
			}
		})
	})
}

func TestASentStatisticThatEqualsTheRulesOwnFollowsItsPoints(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(1, 3)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 3))
		r.sendSums(1, 0) // before its points
		r.putHours(0, 1)
		r.settlesAt("a_sum", sumsAt(anHour, 0, 3))
		r.replaceSum(1, 2) // and after them
		r.settlesAt("a_sum", sumsAt(anHour, 0, 3))
		r.deleteRawHours(0, 1)
		r.deleteRawHours(2, 3)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 2))
	})
}

func TestAStatisticThatIsSentJustAfterItsRuleIsKept(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(1, 2)
		r.applyRules(hourlyRule)
		r.sendSums(1, 0)
		r.Sleep(time.Minute)
		r.settlesAt("a_sum", sumsAt(anHour, 0, 2))
	})
}

func TestAStatisticThatIsSentJustAfterARestoreIsKept(t *testing.T) {
	t.Parallel()
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.putHours(1, 2)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 2))
		h.backUp(r, false)
	}, func(r *rig) {
		r.sendSums(1, 0)
		r.Sleep(time.Minute)
		r.settlesAt("a_sum", sumsAt(anHour, 0, 2))
	})
}
