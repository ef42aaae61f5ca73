package promises

import (
	"testing"

	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/sheet"
)

// This is TestSpansUnderFaults for the other kinds of series and of change.
func TestSpansBesideOtherKindsOfChange(t *testing.T) {
	t.Parallel()
	few := []int{3, 4, 5}
	for _, c := range []struct {
		name  string
		quick int
		run   func(uint64) sim.Result
	}{
		{"text", 2, func(seed uint64) sim.Result { return simulate(seed, few, func(r *rig) { r.tormentText(false) }) }},
		{"offloaded text", 0, func(seed uint64) sim.Result { return simulate(seed, few, func(r *rig) { r.tormentText(true) }) }},
		{"stale markers", 2, func(seed uint64) sim.Result { return simulate(seed, few, endAlertsUnderFaults) }},
		{"deletes of rows", 1, func(seed uint64) sim.Result { return tormentSheets(seed, sheet.RowTwins) }},
		{"replacements", 2, func(seed uint64) sim.Result {
			return tormentEditors(seed, &editors{replaces: true, twins: sheet.RowTwins}, "home.Stage", "home.Replace", "write.Awaited")
		}},
		{"refreshes", 1, refreshUnderFaults},
		{"tiers", 0, tiersUnderFaults},
	} {
		t.Run(c.name, func(t *testing.T) {
			totals := sim.Seeds(t, c.quick, func(seed uint64) sim.Result {
				return c.run(seed | spanning | []uint64{growing, 0, shuffling}[seed%4%3])
			})
			if totals["seeds"] > 0 && totals["slices of 4 windows"]+totals["slices of 16 windows"]+totals["slices of 64 windows"] == 0 {
				t.Error("the simulation no longer reaches any wide slice")
			}
		})
	}
}
