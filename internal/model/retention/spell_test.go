package retention

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

func keepOf(t *cluster.Topology, s series.Series) int64 { return NewPolicy(Spell(t), nil).Keep(s) }

func energy(labels map[string]string) series.Series {
	return series.Series{Name: "energy", Device: series.NewDevice(labels)}
}

func TestASendersRuleOutlastsTheChangeOfItsLabels(t *testing.T) {
	for _, c := range []struct {
		rules   string
		buckets map[string]int // to the place of their rule
	}{
		{`{_db="plant/long"} `, map[string]int{"plant/long": 0, "plant": 1, "plant/raw": 1, "mill/long": 1}},
		{`energy{_db="plant/long"} power{_db="plant/long"} `, map[string]int{"plant/long": 0}},
		{`power{_db="plant/long"} `, map[string]int{"plant/long": 1}},
		{`{_db=~"plant/long|mill"} `, map[string]int{"plant/long": 0, "mill": 0, "plant": 1}},
		{`{_db=~".*/l.ng"} `, map[string]int{"plant/long": 0, "mill/long": 0, "plant": 1, "plant/raw": 1}},
		{`{_db=~"plant/.*"} `, map[string]int{"plant/long": 0, "plant": 1}},
		{`{_db=~"plant(/.*)?"} `, map[string]int{"plant/long": 0, "plant": 0, "mill": 1}},
		{`{_db!="plant/long"} `, map[string]int{"plant/long": 1, "plant": 0, "plant/raw": 0}},
		{`{_db!~".*/.*"} `, map[string]int{"plant/long": 1, "plant": 0}},
		{`{_db="plant/autogen"} `, map[string]int{"plant/autogen": 0, "plant/long": 1}},
		{`{_db="a.b/"} `, map[string]int{"a.b/": 0, "axb/": 1}},
		{`{_db="plant"} {_db="plant/long"} `, map[string]int{"plant/long": 1, "plant": 0}},
		{`energy {_db="plant/long"} `, map[string]int{"plant/long": 0}},
	} {
		for bucket, want := range c.buckets {
			database, _ := series.ParseDatabase(bucket, "")
			today, _ := database.Label("")
			for _, s := range []series.Series{energy(map[string]string{series.DatabaseLabel: bucket}), {Name: "energy", Device: today}} {
				for _, v := range []cluster.Version{cluster.Version3, cluster.Version4} {
					if got := keepOf(&cluster.Topology{ClusterVersion: v, Retention: rulesOf(c.rules)}, s) - 1; got != int64(want) {
						t.Errorf("under %s at version %d, %v has rule %d, want %d", c.rules, v, s, got, want)
					}
				}
			}
		}
	}
}

// Each list keeps a series for longer as an older version reads it.
func TestAnUpgradeKeepsTheLongerMeaningUntilItIsConfirmed(t *testing.T) {
	raw := map[string]string{"_db": "plant", "_rp": "raw", "turbine": "wt-12-north"}
	for _, c := range []struct {
		from           cluster.Version
		rules          string
		labels         map[string]string
		former, listed int64
	}{
		{cluster.FirstVersion, `{_db="plant/raw"}`, raw, 0, 1},
		{cluster.FirstVersion, `{turbine!~".*-(1)-.*"} `, raw, 2, 1},
		{cluster.Version3, `{_db="plant"} wind{_db="plant/raw"} `, raw, 3, 1},
		{cluster.Version3, `{_db="plant/raw"} `, map[string]string{"_db": "plant", "_rp": "raw", "__bucket__": "7"}, 2, 1},
		{cluster.Version3, `{__bucket__=""} `, raw, 2, 1},
		{cluster.Version3, "{turbine=~`.*\\Qnorth`} ", raw, 0, 1},
	} {
		topology, s := &cluster.Topology{ClusterVersion: c.from, Retention: rulesOf(c.rules)}, energy(c.labels)
		keeps := []int64{keepOf(topology, s)}
		topology.Raise(cluster.Version4)
		for _, change := range []Change{set("other", 9), {Resume: true}} {
			keeps = append(keeps, keepOf(topology, s))
			if !slices.Contains(Unconfirmed(topology), true) {
				t.Errorf("%s: no rule is shown as unconfirmed", c.rules)
			}
			if err := change.Apply(topology); err != nil {
				t.Fatal(err)
			}
		}
		if keeps = append(keeps, keepOf(topology, s)); !slices.Equal(keeps, []int64{c.former, c.former, c.former, c.listed}) {
			t.Errorf("%s: before the upgrade, after it, after another change and once confirmed, it keeps %v", c.rules, keeps)
		}
	}
}

func TestPlainRulesNeedNoConfirming(t *testing.T) {
	topology := &cluster.Topology{Retention: rulesOf(`{_db="plant"} wind{site=~"north.*",turbine=~"T1|T2"} power{path="a/b"} `)}
	topology.Raise(cluster.Version4)
	if err := set(`{_db="plant/raw"}`, 9).Apply(topology); err != nil || slices.Contains(Unconfirmed(topology), true) {
		t.Errorf("got %v, %v", Unconfirmed(topology), err)
	}
}

func TestARuleThatCannotBeReadKeepsAll(t *testing.T) {
	for v := cluster.FirstVersion; v <= cluster.NewestVersion; v++ {
		if keep := keepOf(&cluster.Topology{ClusterVersion: v, Retention: rulesOf("{malformed ")}, energy(nil)); keep != 0 {
			t.Errorf("at version %d it keeps %d", v, keep)
		}
	}
}
