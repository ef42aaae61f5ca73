package retention

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAnOlderReleasesPatternIsNotShortenedWhileItIsMisread(t *testing.T) {
	old := cluster.RetentionRule{Selector: `{turbine=~".*-(1)-.*"}`, KeepNanos: 10}
	for _, c := range []struct {
		version           cluster.Version
		keep              int64
		deleting, refused bool
	}{
		{cluster.FirstVersion, 5, false, true},
		{cluster.FirstVersion, 20, false, false},
		{cluster.FirstVersion, 5, true, false},
		{cluster.Release4, 5, false, false},
	} {
		topology := &cluster.Topology{ClusterVersion: c.version, Retention: []cluster.RetentionRule{old}}
		name, err := NameIn(topology, cluster.RetentionRule{Selector: old.Selector, KeepNanos: c.keep}, c.deleting)
		if (err != nil) != c.refused || err == nil && name != old.Selector {
			t.Errorf("%+v: got %q, %v", c, name, err)
		}
	}
}
