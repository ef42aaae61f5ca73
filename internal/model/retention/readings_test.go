package retention

import (
	"reflect"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

func TestRulesWithoutAClusterAreReadAsTodays(t *testing.T) {
	rules := []cluster.RetentionRule{{Selector: `{_db="plant/raw"}`, KeepNanos: 7}}
	if got := Spell(&cluster.Topology{Retention: rules}); !reflect.DeepEqual(got, SpellList(rules)) {
		t.Errorf("got %+v", got)
	}
	if stored := (&cluster.Topology{Version: 2, Retention: rules}); !Unconfirmed(stored)[0] {
		t.Error("a cluster from before there were versions has lost its reading")
	}
}

func TestAnUnconfirmedRuleLeavesTheOthersInForce(t *testing.T) {
	rules := []cluster.RetentionRule{{Selector: `{_db="plant/raw"}`, KeepNanos: 7}, {Selector: "wind", KeepNanos: 3}}
	for _, former := range []cluster.Version{cluster.FirstVersion, cluster.Version3} {
		p := NewPolicy(Spell(&cluster.Topology{Retention: rules, FormerRetention: former}), nil)
		if got := p.Keep(series.Series{Name: "wind"}); got != 3 {
			t.Errorf("the reading of version %d keeps %d", former, got)
		}
	}
}
