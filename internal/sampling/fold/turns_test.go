package fold_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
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

// zigzag returns one series with the points of all.
func zigzag(all []fold.Series) (one fold.Series) {
	one.Name = "a"
	for _, s := range all {
		for i, t := range s.T {
			at, _ := slices.BinarySearch(one.T, t)
			one.T, one.V = slices.Insert(one.T, at, t), slices.Insert(one.V, at, s.V[i])
		}
	}
	return one
}

var lineSpecs = func() (all []fold.Spec) {
	for _, every := range []int64{0, 7 * minute, 10 * minute, 60 * minute} {
		for _, r := range []fold.Reducer{{Op: fold.Integral, Arg: 3600e9}, {Op: "time_weighted_mean"}} {
			all = append(all, fold.Spec{Windows: chart.Windows{Every: every}, Reducers: []fold.Reducer{r}})
		}
	}
	return all
}()

func TestSeriesThatTakeTurnsAreOneLine(t *testing.T) {
	for name, all := range map[string][]fold.Series{
		"back and forth":  drawn("##  ##  ##  ", "  ##  ##  ##"),
		"once":            drawn("####  ####", "    ##"),
		"three modes":     drawn("#  #   #", " #   ## ", "  # #"),
		"round once":      drawn("###    ##", "   ##", "     ##"),
		"an outage too":   drawn("##  #   ##  #", "  ##  ##  ##"),
		"a lone point":    drawn("##  ##  #", "  ##  #", "       ."),
		"two points each": drawn("..  ..  ..", "  ..  ..  .."),
		"single points":   drawn("..... ...... ....", "     .      ."),
		"two paces":       drawn("##      ##      ##", "  ......  ......"),
	} {
		for _, spec := range lineSpecs {
			if got, want := local(t, spec, all...), local(t, spec, zigzag(all)); !awkward.SameRows(got, want) {
				t.Errorf("%s, %+v:\n got %v\nwant %v", name, spec, got, want)
			}
		}
	}
}

func TestSeriesThatTakeTurnsBesideOthersAreRefused(t *testing.T) {
	for name, all := range map[string][]fold.Series{
		"a steady device":  drawn("##  ##  ##", "  ##  ##", "##########"),
		"once":             drawn("####  ####", "    ##", "##########"),
		"two such devices": drawn("##  ##  ##", "  ##  ##", "###   ###", "   ###   ###"),
		"they overlap":     drawn("########       ########       ", "       #########      ########"),
		"always apart":     drawn("#       #       #", "    #       #"),
	} {
		for _, spec := range lineSpecs {
			plan, _ := fold.NewPlan(&spec)
			if rows, err := fold.Local(plan, all); err == nil || !strings.Contains(err.Error(), "take turns") {
				t.Errorf("%s, %+v: got %v, %v", name, spec, rows, err)
			}
		}
	}
}

// reporters returns devices that report at random, or every minute but for some outages.
func reporters(rng *rand.Rand, atRandom bool) []fold.Series {
	all := drawn(make([]string, 30)...)
	for i := range all {
		for s, at := &all[i], int64(0); at < 1440*minute; {
			s.T, s.V = append(s.T, at), append(s.V, rng.Float64())
			if at += minute; atRandom {
				at += int64(rng.ExpFloat64()*float64(minute)) - minute + 1
			} else if rng.IntN(400) == 0 {
				at += rng.Int64N(100) * minute
			}
		}
	}
	return all
}

func TestOtherSeriesAddUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 6))
	for name, all := range map[string][]fold.Series{
		"outages at other times":  drawn("##   #########", "########   ###"),
		"the same nights":         drawn("##     ##     ##", "###    ##      #"),
		"one replaces another":    drawn("####", "    ####"),
		"one joins in an outage":  drawn("######  ##", "     ###########"),
		"one works in an outage":  drawn("###       ###", "      #"),
		"one reports after it":    drawn("###               .", "###################"),
		"a slow one in an outage": drawn("##      ##", ".........."),
		"points lost by chance":   drawn(" ... .", ".. ..."),
		"outages":                 reporters(rng, false),
		"at random":               reporters(rng, true),
	} {
		var want float64
		for _, s := range all {
			want += local(t, lineSpecs[0], s)[0].Columns[0][0].V
		}
		if got := local(t, lineSpecs[0], all...)[0].Columns[0][0].V; math.Abs(got-want) > 1e-9 {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

func TestAnOrdinaryFleetTakesOnePass(t *testing.T) {
	plan, _ := fold.NewPlan(&lineSpecs[0])
	for _, atRandom := range []bool{false, true} {
		c, f := fold.NewCollector(plan), new(fold.Folder)
		f.Reset(plan)
		for i, s := range reporters(rand.New(rand.NewPCG(1, 7)), atRandom) {
			f.Begin(false)
			f.Points(s.T, s.V, 0, nil)
			c.AddEnds(c.Group(series.Series{}), uint64(i), f.End()[0])
		}
		if pauses, _ := c.Suspects(); len(pauses) > 0 {
			t.Errorf("at random %v: %d suspects", atRandom, len(pauses))
		}
	}
}
