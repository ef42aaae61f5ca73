package fold_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

const minute = int64(60e9)

// drawn makes a series of each row. A column is ten minutes, and has a point every minute for #, or one at its start for a dot.
func drawn(rows ...string) []fold.Series {
	all := make([]fold.Series, len(rows))
	for i, row := range rows {
		s := &all[i]
		s.Series = series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(i)})}
		for column, mark := range row {
			for k := range map[rune]int64{'#': 10, '.': 1}[mark] {
				s.T, s.V = append(s.T, 1.79e18+(10*int64(column)+k)*minute), append(s.V, float64(100*(i+1)+column))
			}
		}
	}
	return all
}

var lineSpecs = func() (all []fold.Spec) {
	for _, every := range []int64{0, 7 * minute, 10 * minute, 60 * minute} {
		for _, r := range []fold.Reducer{{Op: fold.Integral, Arg: 3600e9}, {Op: "time_weighted_mean"}} {
			all = append(all, fold.Spec{Windows: chart.Windows{Every: every}, Reducers: []fold.Reducer{r}})
		}
	}
	return all
}()

// withModes makes each two rows the modes of one device.
func withModes(all []fold.Series) []fold.Series {
	for i := range all {
		all[i].Device = series.NewDevice(map[string]string{"id": strconv.Itoa(i / 2), "mode": strconv.Itoa(i % 2)})
	}
	return all
}

func TestSeriesThatMayBeOneDeviceAreRefused(t *testing.T) {
	for name, all := range map[string][]fold.Series{
		"back and forth":          drawn("##  ##  ##  ", "  ##  ##  ##"),
		"once":                    drawn("####  ####", "    ##"),
		"three modes":             drawn("#  #   #", " #   ## ", "  # #"),
		"round once":              drawn("###    ##", "   ##", "     ##"),
		"an outage too":           drawn("##  #   ##  #", "  ##  ##  ##"),
		"a lone point":            drawn("##  ##  #", "  ##  #", "       ."),
		"two points each":         drawn("..  ..  ..", "  ..  ..  .."),
		"single points":           drawn("..... ...... ....", "     .      ."),
		"two paces":               drawn("##      ##      ##", "  ......  ......"),
		"one replaces another":    drawn("####", "    ####"),
		"within a slow step":      drawn(".       .       .", "         .    ."),
		"a slow one in an outage": drawn("##      ##", ".........."),
		"seldom on":               drawn("###         ###", "      ###"),
		"beside a steady device":  withModes(drawn("####  ####", "    ##", "##########")),
		"two such devices":        withModes(drawn("##  ##  ##", "  ##  ##", "###   ###", "   ###   ###")),
		"they overlap":            drawn("########       ########       ", "       #########      ########"),
		"a tag that rotates":      drawn(strings.Repeat(". ", 30), strings.Repeat(" .", 30)),
		"always apart":            drawn("#       #       #", "    #       #"),
	} {
		for _, spec := range lineSpecs {
			plan, _ := fold.NewPlan(&spec)
			if rows, err := fold.Local(plan, all); err == nil || !strings.Contains(err.Error(), "take turns") {
				t.Errorf("%s, %+v: got %v, %v", name, spec, rows, err)
			}
		}
	}
}

func TestEventsUnderAnotherTagAreNotCountedTwice(t *testing.T) {
	plan, _ := fold.NewPlan(&lineSpecs[0])
	modes := withModes(drawn(strings.Repeat("#", 60), " .   .. .      .  .   .         . .    .     .   . .      . "))
	for i := range modes[1].T {
		modes[1].T[i] += minute / 7
	}
	const most = 10 * 260 // hours, times the highest value
	var broken error
	if rows, err := fold.Local(plan, modes); err == nil && rows[0].Columns[0][0].V > most {
		broken = fmt.Errorf("the integral is %v", rows[0].Columns[0][0].V)
	}
	knownbug.Expect(t, "events_under_a_tag_count_twice", broken, `the integral is 3473\.09\d*`)
}

func TestBurstsWithinAStepDoubleNoShortTotal(t *testing.T) {
	plan, _ := fold.NewPlan(&lineSpecs[0])
	modes := withModes(drawn("", ""))
	for i, at := 0, int64(0); at < 60*minute; i++ { // five points at 1 Hz, and then ten at 100 Hz
		mode := min(i%15/5, 1)
		at += []int64{1e9, 1e7}[mode]
		modes[mode].T, modes[mode].V = append(modes[mode].T, at), append(modes[mode].V, 1)
	}
	var broken error
	if rows, err := fold.Local(plan, modes); err == nil && math.Abs(rows[0].Columns[0][0].V-1) > 0.01 {
		broken = fmt.Errorf("the integral is %.2f, and not 1", rows[0].Columns[0][0].V)
	}
	knownbug.Expect(t, "events_under_a_tag_count_twice", broken, `the integral is 2\.00, and not 1`)
}

// reporters returns devices that report every minute but for some outages.
func reporters(rng *rand.Rand) []fold.Series {
	all := drawn(make([]string, 30)...)
	for i := range all {
		for s, at := &all[i], int64(0); at < 1440*minute; {
			s.T, s.V = append(s.T, at), append(s.V, rng.Float64())
			if at += minute; rng.IntN(400) == 0 {
				at += rng.Int64N(100) * minute
			}
		}
	}
	return all
}

func TestOtherSeriesAddUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 6))
	for name, all := range map[string][]fold.Series{
		"outages at other times": drawn("##   #########", "########   ###"),
		"the same nights":        drawn("##     ##     ##", "###    ##      #"),
		"a late start":           drawn("##########", "         #"),
		"an early end":           drawn("############", "         ############"),
		"turns beside a third":   drawn("##  ##  ##", "  ##  ##", "##########"),
		"a farm's replacement":   drawn("####", "     #####", "##########"),
		"one joins in an outage": drawn("######  ##", "     ###########"),
		"one reports after it":   drawn("###               .", "###################"),
		"points lost by chance":  drawn(" ... .", ".. ..."),
		"outages":                reporters(rng),
	} {
		t.Run(name, func(t *testing.T) {
			var want float64
			for _, s := range all {
				want += local(t, lineSpecs[0], s)[0].Columns[0][0].V
			}
			if got := local(t, lineSpecs[0], all...)[0].Columns[0][0].V; math.Abs(got-want) > 1e-9 {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
}

func TestAnOrdinaryFleetTakesOnePass(t *testing.T) {
	plan, _ := fold.NewPlan(&lineSpecs[0])
	c, f := fold.NewCollector(plan), new(fold.Folder)
	f.Reset(plan)
	for i, s := range reporters(rand.New(rand.NewPCG(1, 7))) {
		f.Begin(false)
		f.Points(s.T, s.V, 0, nil)
		c.AddEnds(c.Group(series.Series{}), uint64(i), f.End()[0])
	}
	if pauses, _ := c.Suspects(); len(pauses) > 0 {
		t.Errorf("%d suspects", len(pauses))
	}
}

func TestNoTotalRestsOnANodeThatSkipsTheCheck(t *testing.T) {
	plan, _ := fold.NewPlan(&lineSpecs[0])
	for _, c := range []struct {
		rows            []string
		counts, refused bool
	}{
		{[]string{"##  ##  ##", "  ##  ##  ##"}, false, true},
		{[]string{"##  ##  ##", "  ##  ##  ##"}, true, true},
		{[]string{"####  ####", "##########"}, false, false},
	} {
		collector, f := fold.NewCollector(plan), new(fold.Folder)
		pass := func() { // which makes no cuts
			for i, s := range drawn(c.rows...) {
				f.Reset(plan)
				f.Begin(false)
				f.Points(s.T, s.V, 0, nil)
				ends, group := f.End()[0], collector.Group(series.Series{})
				if !c.counts {
					ends.Steps = nil
				}
				collector.AddEnds(group, uint64(i), ends)
				collector.Add(group, f.Sheet())
			}
		}
		pass()
		if pauses, _ := collector.Suspects(); len(pauses) > 0 {
			for i, s := range drawn(c.rows...) {
				collector.AddDevice(uint64(i), s.Device)
			}
			pass()
		}
		if rows, err := collector.Rows(); (err != nil) != c.refused {
			t.Errorf("%+v: got %v, %v", c, rows, err)
		}
	}
}
