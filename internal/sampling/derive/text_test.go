package derive

import (
	"context"
	"testing"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/spell"
)

type twoStrings struct{}

func (twoStrings) Next() ([]int64, []float64) {
	return []int64{1, 2}, []float64{spell.Code("a"), spell.Code("b")}
}

func TestMatchingShortStringsEndsWithItsQuery(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	source := Tested{Source: twoStrings{}, Test: &TextTest{Pattern: selector.NewSearch("b")}, Pause: ctx.Err}
	if _, v := source.Next(); len(v) != 2 || v[0] != 0 || v[1] != 1 {
		t.Errorf("got %v", v)
	}
	cancel()
	if _, v := source.Next(); v != nil {
		t.Errorf("got %v after the query had ended", v)
	}
}
