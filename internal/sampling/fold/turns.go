package fold

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Nothing says which tags name a device, and which change within one. Separate devices have a line each, and a device whose tag
// changes has one through all its series, which gives another total. One device is in one series at a time, so series that
// report side by side show that the tags in which they differ name devices. No points can show the opposite.

// checkDevices refuses a group unless any two of its series differ in tags that are shown to name devices.
func (c *Collector) checkDevices(g *collected, sideBySide bool) error {
	var all family
	for _, t := range g.tracks() {
		var doubtful bool
		if t.pace, doubtful = c.paces[t.number()]; !doubtful {
			return nil
		}
		device, named := c.devices[t.number()]
		s := newSuspect(t, device)
		if !named || uint64(len(s.bursts)) != t.cuts+1 {
			return olderNodeError()
		}
		s.joinSlowRuns()
		all = append(all, s)
	}
	oneBeat := all.sharesOneBeat()
	err := eachReading(all, func(changing []string, families []family) error {
		var sum evidence
		var examples family
		for _, f := range families {
			e := weigh(f)
			if oneBeat || f.sharesOneBeat() {
				e.beside, e.long = 0, 0
			} else if sideBySide {
				e.beside = e.points
			}
			sum = evidence{sum.points + e.points, sum.beside + e.beside, sum.long + e.long}
			if !e.showsDevices() {
				examples = append(examples, slices.MaxFunc(f, bySize))
			}
		}
		if sum.showsDevices() {
			return nil
		}
		labels := strings.Replace(series.Series{Device: slices.MaxFunc(examples, bySize).device}.String(), `"",`, "", 1)
		return refuseTotal(fmt.Sprintf("%.300s and the series that vary from it only in %.100s may take turns, so they could be "+
			"separate devices or one whose tags change", labels, strings.Join(changing, " and ")))
	})
	if sideBySide && errors.Is(err, errManyTags) {
		return nil
	}
	return err
}

func olderNodeError() error {
	return refuseTotal("until every node is upgraded from release 0.5.0, it is not known which series of a group take turns")
}

func refuseTotal(why string) error {
	return cluster.Errorf(cluster.BadRequest, "%s, and the result depends on that. For separate devices, reduce each series first: "+
		`SELECT sum(e) FROM (SELECT integral(FIELD) AS e FROM ... GROUP BY *), or in the API "each": "time_weighted_mean". `+
		"For one device, make one series of it first, with a STEP no longer than that of its points: "+
		"SELECT integral(v) FROM (SELECT mean(FIELD) AS v FROM ... GROUP BY time(STEP) fill(none)), "+
		"or mean(v) with fill(linear) for its mean over time", why)
}
