package fold

import (
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Doubt is the refusal of groups whose series may take turns. The points of a longer range may still show them to be separate.
type Doubt struct {
	groups []doubtedGroup
	points uint64 // of all series that share a group
}

type doubtedGroup struct {
	name series.Series
	err  error
}

func (d *Doubt) Error() string { return d.Unwrap().Error() }
func (d *Doubt) Unwrap() error { return d.groups[0].err }

const (
	widenings = 3
	// widening is how many times its length a range grows at each end.
	widening = 16
	// widenedPoints is the most that a range may have for that.
	widenedPoints = 1 << 20
)

// Settle has ever longer ranges around the doubted one judged, until each group has passed in one. It then returns nil.
// judge returns what Collector.Check does for Spec.Judging.
func (d *Doubt) Settle(start, end int64, judge func(start, end int64) error) error {
	left := &Doubt{slices.Clone(d.groups), d.points}
	for range widenings {
		if left.points > widenedPoints || start == math.MinInt64 && end == math.MaxInt64 {
			break
		}
		start, end = widen(start, end)
		err := judge(start, end)
		wider, doubted := errors.AsType[*Doubt](err)
		if !doubted {
			return err
		}
		left.points, left.groups = wider.points, slices.DeleteFunc(left.groups, func(g doubtedGroup) bool {
			_, still := slices.BinarySearchFunc(wider.groups, g, byName)
			return !still
		})
		if len(left.groups) == 0 {
			return nil
		}
	}
	return left
}

func byName(a, b doubtedGroup) int { return series.Compare(a.name, b.name) }

func widen(start, end int64) (int64, int64) {
	more := min(uint64(end-start), math.MaxUint64/widening) * widening
	return start - int64(min(more, uint64(start-math.MinInt64))), end + int64(min(more, uint64(math.MaxInt64-end)))
}

// Judging returns the cheapest Spec that has the same groups and lines.
func (s Spec) Judging() Spec {
	s.Windows, s.Reducers = chart.Windows{}, []Reducer{{Op: weightedMean}}
	return s
}

// Check returns an error if some group's total would rest on a guess. That is a *Doubt if more points might help.
func (c *Collector) Check() error {
	if c.refusal != nil || c.paces == nil {
		return c.refusal
	}
	doubt := &Doubt{points: c.mergedPoints}
	for group, g := range c.groups {
		g.sortEnds()
		if err := c.checkDevices(g, c.sideBySide[group]); err != nil {
			doubt.groups = append(doubt.groups, doubtedGroup{c.names[group], err})
		}
	}
	if len(doubt.groups) == 0 {
		return nil
	}
	slices.SortFunc(doubt.groups, byName)
	return doubt
}
