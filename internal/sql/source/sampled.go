package source

import (
	"errors"
	"math"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/value"
)

func (c *call) sampled() error {
	step, err := c.length(0, "step")
	if err != nil {
		return err
	}
	hold, err := c.length(1, "hold")
	if err != nil {
		return err
	}
	if c.start == math.MinInt64 {
		return value.Unsupported("a start before the year 1678")
	}
	steps := (uint64(c.end-c.start)-1)/uint64(step) + 1
	dense, err := c.isDense(steps)
	if err == nil && !dense {
		return c.sampleSteps(c.start, steps, uint64(step), hold)
	}
	for k := uint64(0); k < steps && err == nil; k++ {
		err = c.sampleSteps(c.start+int64(k*uint64(step)), 1, uint64(step), hold)
	}
	return err
}

// isDense reports whether a request for each step is quicker than one for the states between them, which may change at each point.
func (c *call) isDense(steps uint64) (bool, error) {
	const requestCost, seriesCost = 1500, 100 // in points
	points, stepCost := int64(0), int64(requestCost)
	for page, err := range c.client.AggregatePages(c.ctx, &client.AggregateRequest{Scope: c.scope, Functions: []client.Function{client.Count}}) {
		if err != nil {
			return false, err
		}
		for _, one := range page.Series {
			points, stepCost = points+one.Count[0], stepCost+seriesCost
		}
	}
	return uint64(points/stepCost) > steps, nil
}

// sampleSteps adds the values that hold at so many steps. It halves those while their states are over the budget.
func (c *call) sampleSteps(first int64, steps, step uint64, hold time.Duration) error {
	at := func(k uint64) int64 { return first + int64(k*step) }
	visit := func(line *client.Timeline) error {
		add := c.rowsOf(line.Series)
		for i, start := range line.Start {
			number, text := heldValue(line, i)
			k := uint64(start-first) / step
			if at(k) < start {
				k++
			}
			for ; k < steps && at(k) < line.End[i]; k++ {
				if err := add(at(k), number, text); err != nil {
					return err
				}
			}
		}
		return nil
	}
	req := &client.StatesRequest{Scope: c.scope, Hold: hold}
	req.Start, req.End = client.Nanos(first), client.Nanos(at(steps-1)+1)
	if steps == 1 {
		return c.eachTimeline(c.client.StatesPages(c.ctx, req), visit)
	}
	states, err := c.client.States(c.ctx, req)
	if errors.Is(err, client.ErrPageTooLong) { // so each series fits the budget, and fewer steps might be no shorter
		return c.eachTimeline(c.client.StatesPages(c.ctx, req), visit)
	} else if !errors.Is(err, client.OverBudget) {
		return c.eachTimeline(func(yield func(*client.States, error) bool) { yield(states, err) }, visit)
	}
	if err := c.sampleSteps(first, steps/2, step, hold); err != nil {
		return err
	}
	return c.sampleSteps(at(steps/2), steps-steps/2, step, hold)
}
