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
	policies := Readings(rules, Unconfirmed(&cluster.Topology{Retention: rules, FormerRetention: cluster.Version3}))
	if len(policies) != 2 {
		t.Fatalf("there are %d readings", len(policies))
	}
	for i, p := range policies {
		if got := p.Keep(series.Series{Name: "wind"}); got != 3 {
			t.Errorf("reading %d keeps %d", i, got)
		}
	}
}
