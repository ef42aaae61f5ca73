package promises

import (
	"context"
	"fmt"
	"math"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// newcomers adds devices all through a run, and looks for each by its own label. A gateway asks only the
// groups that it believes to have a label, so a stale belief would hide an acknowledged write.
type newcomers struct {
	*rig
	sent   int
	stored []int // acknowledged, or seen in a chart
}

func (c *newcomers) act() {
	w, mast := c.World, c.sent
	if w.Chance(0.3) {
		c.sent++
		if c.add(mast) == nil {
			c.stored = append(c.stored, mast)
		} else if found, _ := c.find(mast); found {
			c.stored = append(c.stored, mast)
		}
	}
	if len(c.stored) == 0 {
		return
	}
	for _, mast := range []int{c.stored[len(c.stored)-1], c.stored[w.Rand.IntN(len(c.stored))]} {
		if found, err := c.find(mast); err == nil && !found {
			w.Failf("mast %d is stored, but its selector found nothing", mast)
		}
	}
}

func (c *newcomers) add(mast int) error {
	times := make([]int64, []int{1, bulkPoints}[c.World.Rand.IntN(2)])
	for i := range times {
		times[i] = sim.Epoch.UnixNano() + int64(i)
	}
	var builder batch.Builder
	builder.AddColumn(series.NewDevice(map[string]string{"mast": fmt.Sprint(mast)}), "wind", times, make([]float64, len(times)), 0)
	parts := builder.Split(len(c.topologies[0].Groups))
	err := c.on(c.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, parts)
		return err
	})
	c.tally("new devices", err)
	return err
}

func (c *newcomers) find(mast int) (bool, error) {
	scope := chart.Scope{Selectors: []string{fmt.Sprintf(`{mast="%d"}`, mast)}, End: math.MaxInt64, Timeout: requestLimit}
	lines, _, err := c.chart(c.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 4})
	c.tally("charts by label", err)
	return len(lines) == 1, err
}
