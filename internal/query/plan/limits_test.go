package plan

import (
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
)

func TestSamplesShareOneLimit(t *testing.T) {
	s, half := new(Session), []chart.Line{{T: make([]int64, maxPicks/2-linePicks)}}
	for i, lines := range [][]chart.Line{half, half, {{}}} {
		if err := s.spendPicks(lines); (err == nil) != (i < 2) {
			t.Errorf("sample %d gave %v", i, err)
		}
	}
}
