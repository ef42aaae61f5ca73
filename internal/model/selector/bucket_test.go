package selector

import (
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

func TestARuleForABucketThatIsNotUTF8PicksNothing(t *testing.T) {
	one := series.Series{Name: "power", Device: series.NewDevice(map[string]string{"_db": "wind", "_rp": "raw"})}
	for text, picks := range map[string]bool{`{_db="s\xfcd.wind/raw"}`: false, `{_db!="s\xfcd.wind/raw"}`: true} {
		parts, err := RuleParts(text)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		for _, p := range parts {
			if p.sel.Matches(one) != picks {
				t.Errorf("%s: a part picks %v: %t", text, one, !picks)
			}
		}
	}
}

func FuzzRuleParts(f *testing.F) {
	f.Add(`{_db="s\xfcd.wind/raw"}`)
	f.Add(`power{_db=~"a/b|c.*",site!="x"}`)
	f.Fuzz(func(t *testing.T, text string) {
		if parts, err := RuleParts(text); err == nil && len(parts) == 0 {
			t.Errorf("%q has no parts", text)
		}
	})
}
