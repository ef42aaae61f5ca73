package selector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

func randomSelectors(rng *rand.Rand, most int) (texts []string) {
	values := map[string][]string{
		series.NameLabel: {"a", "b", "hot", "both"}, series.MeasurementLabel: {"m", "n", EpisodeMeasurement}, SourceLabel: {"m", ""}, "site": {"x", "y"},
	}
	for range 1 + rng.IntN(most) {
		var terms []string
		for _, label := range []string{series.NameLabel, series.MeasurementLabel, SourceLabel, "site"} {
			if own := values[label]; rng.IntN(5) < 2 {
				op, value := []string{"=", "!=", "=~", "!~"}[rng.IntN(4)], own[rng.IntN(len(own))]
				if strings.HasSuffix(op, "~") {
					value += "|" + own[rng.IntN(len(own))] + []string{"", ".*"}[rng.IntN(2)]
				}
				terms = append(terms, fmt.Sprintf("%s%s%q", label, op, value))
			}
		}
		texts = append(texts, "{"+strings.Join(terms, ",")+"}")
	}
	return texts
}

func TestASetReadsEpisodesOnlyWithTheirSources(t *testing.T) {
	alerts := []Alert{{"any", nil}, {"both", []string{"a", "b"}}, {"hot", []string{"a"}}}
	fieldsOf := map[string][]string{"any": {"a", "b", "hot", "both", "z"}, "both": {"a", "b"}, "hot": {"a"}, "unknown": {"a", "b", "hot", "both", "z"}}
	shown, hidden := 0, 0
	for seed := range uint64(1000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		scope, asked := randomSelectors(rng, 3), randomSelectors(rng, 2)
		set, err := NewSet(scope)
		if err != nil {
			t.Fatal(err)
		}
		narrowed, err := set.NarrowReads(asked, alerts)
		if err != nil {
			t.Fatal(err)
		}
		picks := func(texts []string, s series.Series) bool {
			all, _ := ParseAll(texts)
			return slices.ContainsFunc(all, func(sel Selector) bool { return sel.Matches(s) })
		}
		for _, labels := range [][2]string{{"m", "x"}, {"m", "y"}, {"n", "x"}, {"", "y"}} {
			device := series.NewDevice(map[string]string{series.MeasurementLabel: labels[0], "site": labels[1]})
			of := series.NewDevice(map[string]string{series.MeasurementLabel: EpisodeMeasurement, SourceLabel: labels[0], "site": labels[1]})
			for name, fields := range fieldsOf {
				plain, episodes := series.Series{Name: name, Device: device}, series.Series{Name: name, Device: of}
				for _, s := range []series.Series{plain, episodes} {
					if picks(narrowed, s) != (picks(asked, s) && set.Reads(s, alerts)) {
						t.Fatalf("seed %d: %v within %v gives %v, which is wrong about %v", seed, asked, scope, narrowed, s)
					}
				}
				readsSources := !slices.ContainsFunc(fields, func(f string) bool { return !set.Has(series.Series{Name: f, Device: device}) })
				mustRead := set.Has(episodes) && slices.ContainsFunc(set.selectors, func(sel Selector) bool { return !sel.HasName() && sel.Matches(plain) })
				switch reads := set.Reads(episodes, alerts); {
				case set.Reads(plain, alerts) != set.Has(plain), reads && (!readsSources || !set.Has(episodes)), mustRead && !reads:
					t.Fatalf("seed %d: %v reads %v: %v", seed, scope, episodes, reads)
				case reads:
					shown++
				case set.Has(episodes):
					hidden++
				}
			}
		}
	}
	if shown < 300 || hidden < 300 {
		t.Errorf("only %d episodes were shown and %d hidden", shown, hidden)
	}
}
