package fold

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Doubt is the refusal of groups whose series may take turns. The points of other ranges may still show them to be separate.
type Doubt struct {
	groups []doubtedGroup
	points uint64 // of all series that share a group
}

type doubtedGroup struct {
	name series.Series
	err  error
	*census
}

// Verdict is what the points of one range show.
type Verdict struct {
	doubted  []doubtedGroup // sorted
	censuses map[series.Series]*census
	points   uint64 // of all series that share a group
}

// Judge returns the Collector's Verdict on a range, for Spec.Judging.
type Judge func(start, end int64) (Verdict, error)

func (d *Doubt) Error() string { return d.Unwrap().Error() }
func (d *Doubt) Unwrap() error { return d.groups[0].err }

const (
	widenings = 3
	// widening is how many times its length a range grows at each end.
	widening = 16
	// widenedPoints is the most that a range may have for that.
	widenedPoints = 1 << 20
)

// Settle has parts of the doubted range judged, and then ever longer ranges around it, until each group has passed.
// It then returns nil.
func (d *Doubt) Settle(start, end int64, judge Judge) error {
	left := &Doubt{slices.Clone(d.groups), d.points}
	if err := left.settleByParts(judge); err != nil {
		return err
	}
	for range widenings {
		if len(left.groups) == 0 || left.points > widenedPoints || start == math.MinInt64 && end == math.MaxInt64 {
			break
		}
		start, end = widen(start, end)
		wider, err := judge(start, end)
		if err != nil {
			return err
		}
		left.points, left.groups = wider.points, slices.DeleteFunc(left.groups, func(g doubtedGroup) bool { return !g.isAmong(wider.doubted) })
	}
	if len(left.groups) == 0 {
		return nil
	}
	return left
}

func (g doubtedGroup) isAmong(sorted []doubtedGroup) bool {
	_, found := slices.BinarySearchFunc(sorted, g, byName)
	return found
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
	v, err := c.Verdict()
	if len(v.doubted) > 0 {
		return &Doubt{v.doubted, v.points}
	}
	return err
}

// Verdict is for after the last pass. It fails if no other range could help.
func (c *Collector) Verdict() (Verdict, error) {
	v := Verdict{censuses: c.censuses, points: c.mergedPoints}
	if c.refusal != nil || c.paces == nil {
		return v, c.refusal
	}
	for group, g := range c.groups {
		g.sortEnds()
		name := c.names[group]
		if unbroken, err := c.checkDevices(g, c.sideBySide[group]); err != nil {
			v.doubted = append(v.doubted, doubtedGroup{name, err, c.censuses[name]})
		} else if unbroken >= unbrokenPoints {
			c.censuses[name].unbroken = true
		}
	}
	slices.SortFunc(v.doubted, byName)
	return v, nil
}
