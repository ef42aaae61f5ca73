package regroup

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestBalancingNeverGoesInCircles(t *testing.T) {
	var r Regrouper
	a, b, c := []cluster.Region{{Group: 0}}, []cluster.Region{{Group: 1}}, []cluster.Region{{Group: 2}}
	for _, step := range []struct {
		name     string
		from, to []cluster.Region
		want     bool
	}{{"a first step", a, b, true}, {"its repeat after a failure", a, b, true}, {"a step back", b, a, false}, {"a further step", b, c, true}, {"a circle", c, a, false}} {
		if got := r.leadsOn(step.from, step.to); got != step.want {
			t.Errorf("%s leads on: %v", step.name, got)
		}
	}
}
