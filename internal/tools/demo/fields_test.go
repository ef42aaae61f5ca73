package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

func TestEveryFieldHasAHoldThatOutlastsItsSilences(t *testing.T) {
	holds := map[string]int64{}
	for _, field := range Fields().Fields {
		hold, err := chart.ParseHold(*field.Hold)
		if err != nil {
			t.Fatal(err)
		}
		holds[field.Name] = hold
	}
	for key, points := range simulate(t, first.Add(3*time.Hour)) {
		_, name, _ := strings.Cut(key, " ")
		longest := int64(1)
		for i := 1; i < len(points.T); i++ {
			longest = max(longest, points.T[i]-points.T[i-1])
		}
		if holds[name] < longest {
			t.Errorf("%s holds for %v, and is silent for %v", key, time.Duration(holds[name]), time.Duration(longest))
		}
	}
}
