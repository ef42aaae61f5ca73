package fold_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
)

var deviceLabels = fold.DeviceLabels{"meter", "site", "turbine"}

func labeled(name string, pairs ...string) series.Series {
	labels := map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		labels[pair[0]] = pair[1]
	}
	return series.Series{Name: name, Device: series.NewDevice(labels)}
}

func byLabels(labels ...string) func(series.Series) series.Series {
	return chart.Reduction{Keep: labels, Others: chart.DropOthers}.Reducer()
}

func TestDevicesAndTwinsEqualTheirPlainDefinitions(t *testing.T) {
	refused, twinned := 0, 0
	const seeds = 5000
	for seed := range uint64(seeds) {
		rng := rand.New(rand.NewPCG(seed, 12))
		var all []series.Series
		for range 2 + rng.IntN(5) {
			var pairs []string
			for _, label := range []string{"meter", "site", "turbine", "mode", "_measurement"} {
				pairs = append(pairs, label, []string{"", "1", "12", "2"}[rng.IntN(2+int(seed%3))])
			}
			if s := labeled([]string{"a", "b"}[rng.IntN(2)], pairs...); !slices.Contains(all, s) {
				all = append(all, s)
			}
		}
		groupOf, want := byLabels([]string{"site", "mode"}[:rng.IntN(3)]...), true
		twins := deviceLabels.TwinsAmong(all)
		for i, a := range all {
			for _, b := range all[:i] {
				want = want && (groupOf(a) != groupOf(b) || reference.SeparateDevices(deviceLabels, a, b))
			}
			hasTwin := slices.ContainsFunc(all, func(b series.Series) bool { return reference.Twins(deviceLabels, a, b) })
			likely := deviceLabels.LikelyTwins([]series.Series{a, all[0]}, all)
			if slices.ContainsFunc(all, func(b series.Series) bool { return reference.Twins(deviceLabels, a, b) && !slices.Contains(likely, b) }) {
				t.Fatalf("seed %d: %v among %v has a twin beyond %v", seed, a, all, likely)
			}
			if err := twins.Check(a, func(series.Series) bool { return true }); (err != nil) != hasTwin {
				t.Fatalf("seed %d: %v among %v gave %v", seed, a, all, err)
			} else if hasTwin {
				twinned++
			}
		}
		if err := deviceLabels.CheckGroups(all, groupOf); (err == nil) != want {
			t.Fatalf("seed %d: %v gave %v", seed, all, err)
		} else if !want {
			refused++
		}
	}
	if refused < seeds/10 || refused > seeds*9/10 || twinned < seeds/20 {
		t.Errorf("%d fleets were refused, and %d series had twins", refused, twinned)
	}
}

func TestARefusalNamesTheLabelsAndTheCommand(t *testing.T) {
	for want, pair := range map[string][]series.Series{
		"differ in host and mode, .* device-labels --add host": {
			labeled("p", "turbine", "T1", "mode", "a", "host", "x"), labeled("p", "turbine", "T1", "mode", "b", "host", "y"),
		},
		"differ in meter, .* device-labels lists them": {labeled("p", "site", "n"), labeled("p", "site", "n", "meter", "M1")},
	} {
		err := deviceLabels.CheckGroups(pair, byLabels())
		before, after, _ := strings.Cut(want, " .* ")
		if !cluster.Is(err, cluster.BadRequest) || !strings.Contains(err.Error(), before) || !strings.Contains(err.Error(), after) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestEachSpellingOfATableHasTheSameTwins(t *testing.T) {
	for _, c := range []struct {
		a, b  []string
		twins bool
	}{
		{nil, []string{"_rp", "autogen"}, true},
		{nil, []string{"_db", "_none"}, true},
		{nil, []string{"_measurement", "_none"}, true},
		{[]string{"_db", "d/week"}, []string{"_db", "d", "_rp", "week"}, true},
		{nil, []string{"_rp", "week"}, false},
		{nil, []string{"_db", "d"}, false},
	} {
		a, b := labeled("p", append(c.a, "turbine", "T1")...), labeled("p", append(c.b, "turbine", "T1")...)
		if err := deviceLabels.TwinsAmong([]series.Series{a, b}).Check(a, func(series.Series) bool { return true }); (err != nil) != c.twins {
			t.Errorf("%v and %v gave %v", a, b, err)
		}
	}
}

// To compare every two of these would take minutes.
func TestAVeryLargeFleetIsToldApart(t *testing.T) {
	var all []series.Series
	for i := range 200_000 {
		all = append(all, labeled("p", "turbine", strconv.Itoa(i), "site", []string{"", "n", "s"}[i%3], "meter", []string{"", "M"}[i%2]))
	}
	if err := deviceLabels.CheckGroups(all, byLabels()); err != nil {
		t.Error(err)
	}
	if err := deviceLabels.CheckGroups(append(all, labeled("p", "turbine", "199999")), byLabels()); err == nil {
		t.Error("a turbine with and without its site counts twice")
	}
}
