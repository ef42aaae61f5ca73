package fold

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// A range with too many pauses to cut at each shows little, however its series report. Parts of it can be cut at every pause, and
// are judged by the usual rule. One part might be the only time in which a device wrote two series, so most of them must pass.
// A tag that changes every few points can pass too, so in two of them the series must also go on side by side for long.

const (
	judgedParts    = 8
	failingParts   = 2  // how many of those may show nothing
	partPoints     = 32 // the fewest that each series needs in a part
	unbrokenPoints = 64 // how long that is
)

// census is what a range has of a group's series.
type census struct {
	first, last int64
	points      []uint64 // of each series
	// cuttable is a time in which a series has about half the pauses that can be cut. It is zero if all were cut.
	cuttable uint64
	unbroken bool // they were seen side by side for unbrokenPoints on end
}

func takeCensus(all []track, mostCuts uint64) *census {
	c := &census{first: math.MaxInt64, last: math.MinInt64}
	for _, t := range all {
		c.first, c.last, c.points = min(c.first, t.first()), max(c.last, t.last()), append(c.points, t.points)
		if t.uncut == 0 {
			continue
		}
		if nanos := t.counted / t.pauses * mostCuts / 2; c.cuttable == 0 || nanos < c.cuttable {
			c.cuttable = nanos
		}
	}
	return c
}

func seldomPause(all []track) bool {
	return !slices.ContainsFunc(all, func(t track) bool { return t.points/(t.pauses+1) < unbrokenPoints })
}

// isShownBy reports whether a part of some length has every series, with a quarter of its usual points. A part that begins just
// as a tag changes has both series too, and the few points of the one may all be beside the other's.
func (c *census) isShownBy(part *census, nanos uint64) bool {
	return part != nil && slices.EqualFunc(c.points, part.points, func(all, some uint64) bool {
		return some >= max(partPoints, all/max(1, uint64(c.last-c.first)/nanos)/4)
	})
}

// settleByParts drops the groups that had too many pauses, and pass in most parts of their range.
func (d *Doubt) settleByParts(judge Judge) error {
	hopeful := slices.DeleteFunc(slices.Clone(d.groups), func(g doubtedGroup) bool {
		return g.cuttable == 0 || slices.Min(g.points) < (judgedParts-failingParts)*partPoints
	})
	first, last, nanos := int64(math.MaxInt64), int64(math.MinInt64), uint64(math.MaxUint64)
	for _, g := range hopeful {
		first, last, nanos = min(first, g.first), max(last, g.last), min(nanos, g.cuttable)
	}
	failures, unbroken := map[series.Series]int{}, map[series.Series][]int{}
	for i := 0; i < judgedParts && len(hopeful) > 0; i++ {
		start, end := partOf(first, last, nanos, i)
		verdict, err := judge(start, end)
		if err != nil {
			return err
		}
		hopeful = slices.DeleteFunc(hopeful, func(g doubtedGroup) bool {
			if part := verdict.censuses[g.name]; g.isAmong(verdict.doubted) || !g.isShownBy(part, uint64(end-start)) {
				failures[g.name]++
			} else if part.unbroken {
				unbroken[g.name] = append(unbroken[g.name], i)
			}
			return failures[g.name] > failingParts
		})
	}
	d.groups = slices.DeleteFunc(d.groups, func(g doubtedGroup) bool { return lieApart(unbroken[g.name]) && g.isAmong(hopeful) })
	return nil
}

// lieApart reports whether some parts have another between them. One stretch that reaches both has an eighth of the range.
func lieApart(parts []int) bool { return len(parts) > 0 && parts[len(parts)-1]-parts[0] > 1 }

// partOf returns at most so much of one of the equal shares of a range. Its place in that is uneven, so that the parts do not
// all meet the same hour of a day.
func partOf(first, last int64, nanos uint64, i int) (start, end int64) {
	places := [judgedParts]uint64{414, 732, 236, 646, 317, 606, 123, 859} // in thousandths
	share := uint64(last-first) / judgedParts
	nanos = min(nanos, share)
	start = first + int64(uint64(i)*share+(share-nanos)/1000*places[i])
	return start, start + int64(nanos)
}
