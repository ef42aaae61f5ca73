package retention

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// rulesOf reads selectors that spaces divide. Each keeps its series for its place plus one.
func rulesOf(text string) (rules []cluster.RetentionRule) {
	for i, selector := range strings.Split(text, " ") {
		rules = append(rules, cluster.RetentionRule{Selector: selector, KeepNanos: int64(i + 1)})
	}
	return rules
}

func set(selector string, keep int64) Change {
	return Change{Rule: cluster.RetentionRule{Selector: selector, KeepNanos: keep}}
}

func drop(selector string) Change {
	return Change{Rule: cluster.RetentionRule{Selector: selector}, Delete: true}
}

func current(rules []cluster.RetentionRule) *cluster.Topology {
	return &cluster.Topology{ClusterVersion: cluster.Version4, Nodes: []cluster.Node{{}}, Retention: rules}
}

func TestRetentionChanges(t *testing.T) {
	before := current([]cluster.RetentionRule{{Selector: "a", KeepNanos: 50}, {Selector: `{x="1"}`, KeepNanos: 10}, {Selector: `{x="2"}`}, {KeepNanos: 30}})
	var samples []series.Series
	for _, name := range []string{"a", "b", "c"} {
		for _, x := range []string{"1", "2", "3"} {
			samples = append(samples, series.Series{Name: name, Device: series.NewDevice(map[string]string{"x": x})})
		}
	}
	for name, c := range map[string]struct {
		change Change
		want   string // each time to which series may fall, with the samples that do; or a part of the error
	}{
		"longer":                  {set("a", 60), "[]"},
		"shorter":                 {set("a", 40), "[40 a1 a2 a3]"},
		"no longer for ever":      {set(`{x="2"}`, 99), "[99 b2 c2]"},
		"new, and above the rest": {set("b", 31), "[]"},
		"new, and below the rest": {set("b", 29), "[29 b3]"},
		"the rest":                {set("", 5), "[5 b3 c3]"},
		"dropped":                 {drop("a"), "[10 a1 30 a3]"},
		"malformed":               {set("{b", 99), "selector: "},
		"shadowed":                {set(`a{x="3"}`, 99), "match a,"},
		"shadowed by two":         {set(`{x=~"1|2"}`, 99), `match {x="1"} or {x="2"},`},
		"too costly":              {set("{x=~`[a-z][a-z][a-c]"+strings.Repeat("y", 20_000)+strings.Repeat("|", 3000)+"`}", 99), "once compiled"},
		"too slow":                {set(`{y=~"(.?){900}[xy]N?"}`, 99), "writes wait"},
		"too slow, written out":   {set(`{y=~".*`+strings.Repeat(`()`, 40)+`x"}`, 99), "writes wait"},
		"a long list":             {set(`{y=~"`+strings.Repeat(`T\\.1|`, 900)+`x"}`, 99), "[]"},
		"it shadows the rest":     {set(`{__name__=~".+"}`, 99), "the rule for the rest would never apply"},
	} {
		after := before.Next()
		err, times := c.change.Apply(after), []any{}
		for _, n := range Narrowings(before, after) {
			times = append(times, n.KeepNanos)
			for _, s := range samples {
				if n.Picker().Matches(s) {
					times = append(times, s.Name+s.ValueOf("x"))
				}
			}
		}
		if got := fmt.Sprint(times, err); !strings.Contains(got, c.want) || (err == nil) != (c.want[0] == '[') {
			t.Errorf("%s: got %.200s, want %s", name, got, c.want)
		}
	}
}

func TestAllRulesShareALimitOnBranches(t *testing.T) {
	topology := current(nil)
	for i := range 11 {
		if err := set(fmt.Sprintf(`{y=~".*%d.{0,38}"}`, i), 1).Apply(topology); (err == nil) != (i < 10) {
			t.Fatalf("rule %d: %v", i, err)
		}
	}
	if err := set("a", 1).Apply(topology); err != nil {
		t.Error(err)
	}
}

func TestShadowsOfBuckets(t *testing.T) {
	for text, shadowed := range map[string]bool{
		`{_db="plant/raw"} energy{_db="plant",_rp="raw"}`:    true,
		`{_db="plant",_rp="raw"} energy{_db="plant/raw"}`:    true,
		`{_db=~".*/r.w"} {_db="plant",_rp=~"raw|row"}`:       true,
		`{_db=~"pl.*"} {_db="plant/raw"}`:                    true,
		`{_db="plant"} {_db="plant/autogen"}`:                true,
		`{_db="plant"} {_db="plant",_rp="raw"}`:              true,
		`{_db="plant"} {_db="plant/raw"}`:                    false,
		`{_db="plant/raw"} {_db="plant"}`:                    false,
		`{_db="plant",_rp="raw"} {_db="plant/raw",_rp=""}`:   false,
		`energy{_db="plant/raw"} {_db="plant",_rp="raw"}`:    false,
		`{_db="plant/raw"} {__bucket__="plant/raw",x="one"}`: false,
	} {
		rules := rulesOf(text)
		if err := (Change{Rule: rules[1]}).Apply(current(rules[:1])); (err != nil) != shadowed {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAListThatFailsTheChecksCanBeMended(t *testing.T) {
	topology := current(rulesOf(`{_db="plant/raw"} energy{_db="plant",_rp="raw"} {y=~"(.?){900}x"}`))
	for _, change := range []Change{set(`{_db="plant/raw"}`, 9), set(`{y=~"(.?){900}x"}`, 9), set("wind", 9), {Resume: true}, drop(`{_db="plant/raw"}`)} {
		if err := change.Apply(topology); err != nil {
			t.Errorf("%+v: %v", change, err)
		}
	}
}

func TestResumedRulesKeepTheirOrder(t *testing.T) {
	for since, want := range map[string]string{
		`wind`:                             `wind{t="7"}:1 wind:1 :3`,
		`wind{t="8"} `:                     `wind{t="8"}:1 wind{t="7"}:1 wind:2 :2`,
		`{t=~"7|8"}`:                       `wind{t="7"}:1 {t=~"7|8"}:1 wind:2 :3`,
		`{__name__=~"w.*"}`:                `wind{t="7"}:1 wind:2 {__name__=~"w.*"}:1 :3`,
		`{__name__=~"w.*",t!="9"} {t="9"}`: `wind{t="7"}:1 {__name__=~"w.*",t!="9"}:1 {t="9"}:2 wind:2 :3`,
	} {
		topology := current(rulesOf(since))
		topology.Suspended = rulesOf(`wind{t="7"} wind `)
		err := Change{Resume: true}.Apply(topology)
		var got []string
		for _, r := range topology.Retention {
			got = append(got, fmt.Sprint(r.Selector, ":", r.KeepNanos))
		}
		if err != nil || strings.Join(got, " ") != want {
			t.Errorf("with %s: got %s, %v", since, got, err)
		}
	}
}

func TestResumingHidesNoRule(t *testing.T) {
	topology := current(rulesOf(`{t=~"7"}`))
	topology.Suspended = rulesOf(`{t="7"}`)
	if err := (Change{Resume: true}).Apply(topology); err == nil || len(topology.Suspended) != 1 {
		t.Errorf("got %v, %v", topology.Retention, err)
	}
}

func TestResumingPutsNoShorterRuleAheadOfOneInForce(t *testing.T) {
	site, topology := set(`{site="n"}`, 2), current(rulesOf(`alarm {site="n"}`))
	topology.Retention[0].KeepNanos, topology.Suspended = 0, rulesOf("alarm")
	want := slices.Clone(topology.Retention)
	for _, change := range []Change{{Resume: true}, set("other", 1)} {
		if err := change.Apply(topology); err == nil || advice.FindStringSubmatch(err.Error())[1] != site.Rule.Selector {
			t.Fatalf("%+v left %v and %v: %v", change, topology.Retention, topology.Suspended, err)
		}
	}
	err := errors.Join(drop(site.Rule.Selector).Apply(topology), site.Apply(topology), Change{Resume: true}.Apply(topology))
	if err != nil || !slices.Equal(topology.Retention, want) {
		t.Errorf("got %v, %v", topology.Retention, err)
	}
}

func TestRulesWaitForTheEndOfARestore(t *testing.T) {
	topology := current(rulesOf("a "))
	topology.Retention[0].KeepNanos, topology.Restore.Unfinished = 0, true
	for _, change := range []Change{set("b", 9), {Resume: true}, drop("a")} {
		if err := change.Apply(topology); err == nil {
			t.Errorf("%+v was made", change)
		}
	}
	if errs := []error{drop("").Apply(topology), drop("a").Apply(topology)}; !slices.Equal(errs, []error{nil, nil}) {
		t.Errorf("rules that an older node let in cannot be taken out: %v", errs)
	}
}

func TestOnlyACountedChangeRemovesTheGuard(t *testing.T) {
	bucket := cluster.RetentionRule{Selector: `{_db="plant/long"}`}
	held := &cluster.Topology{ClusterVersion: cluster.FirstVersion, Retention: []cluster.RetentionRule{guard, bucket, {KeepNanos: 30}}}
	upgraded, orphaned := held.Next(), held.Next()
	upgraded.Raise(cluster.Version4)
	orphaned.Retention = slices.Delete(orphaned.Retention, 1, 2) // as 0.3.0 deletes the bucket's rule
	other := Change{Rule: cluster.RetentionRule{Selector: "wind", KeepNanos: 5}}
	for name, c := range map[string]struct {
		from             *cluster.Topology
		change           Change
		refused, guarded bool
	}{
		"setting the guard":             {upgraded, Change{Rule: guard}, true, true},
		"deleting the bucket's rule":    {held, Change{Rule: bucket, Delete: true}, false, false},
		"a change after the upgrade":    {upgraded, other, false, true},
		"resuming after the upgrade":    {upgraded, Change{Resume: true}, false, false},
		"a change beside a spare guard": {orphaned, other, false, true},
		"deleting a spare guard":        {orphaned, Change{Rule: guard, Delete: true}, false, false},
	} {
		next := c.from.Next()
		if err := c.change.Apply(next); (err != nil) != c.refused || (next.Retention[0] == guard) != c.guarded {
			t.Errorf("%s gave %v: %v", name, next.Retention, err)
		}
	}
}

func TestAChangeLeavesTheRulesBeforeItMatched(t *testing.T) {
	policyOf := func(rules []cluster.RetentionRule) Policy {
		return NewPolicy(Spell(&cluster.Topology{ClusterVersion: cluster.Version4, Retention: rules}), nil)
	}
	rules := rulesOf(`{a=~"x.*"} {_db="plant"} {_db="plant/long"} {b="c"}`)
	before, longer := policyOf(rules), slices.Clone(rules)
	longer[1].KeepNanos = 99
	if got := policyOf(longer).Common(before); got != len(before) {
		t.Errorf("after a change of one time, %d of %d rules stay matched", got, len(before))
	}
	if got := policyOf(rules[:3]).Common(before); got != 1 {
		t.Errorf("after a rule has gone, %d stay matched, want the one before the database's", got)
	}
}

func TestRulesThatNameNoBucketAreSpeltAsTheyAre(t *testing.T) {
	rules := []string{`{_db="plant"}`, `{_db=~"a/b|a",_rp="b"}`, `power{path="a/b"}`, `{malformed`, ""}
	if got := slices.Concat(selector.Release4Selectors(rules)...); !slices.Equal(got, rules) {
		t.Errorf("got %q", got)
	}
}

func TestASuspendedRuleCanBeDeleted(t *testing.T) {
	topology := &cluster.Topology{ClusterVersion: cluster.NewestVersion, Suspended: rulesOf("a b")}
	if err := (Change{Rule: cluster.RetentionRule{Selector: "a"}, Delete: true}).Apply(topology); err != nil || !slices.Equal(topology.Suspended, rulesOf("a b")[1:]) {
		t.Errorf("got %v, %v", topology.Suspended, err)
	}
}

func TestARuleThatIsSetBesideSuspendedOnesWaitsWithThem(t *testing.T) {
	for _, change := range []Change{set("", 9), set("wind", 9), set(`wind{t="7"}`, 9)} {
		waiting, resumed := current(nil), current(rulesOf(`wind{t="7"} `))
		waiting.Suspended = resumed.Retention
		if err := errors.Join(change.Apply(waiting), change.Apply(resumed)); err != nil || len(waiting.Retention) > 0 || !slices.Equal(waiting.Suspended, resumed.Retention) {
			t.Errorf("%v left %v in force and %v suspended: %v", change, waiting.Retention, waiting.Suspended, err)
		}
	}
}

func TestASecondRestoreKeepsTheOperatorsRulesAndNotTheFirstBackups(t *testing.T) {
	topology := &cluster.Topology{ClusterVersion: cluster.NewestVersion, Retention: rulesOf("same own")}
	mustRestore(t, topology, rulesOf("same first changed both"))
	if err := set("changed", 9).Apply(topology); err != nil {
		t.Fatal(err)
	}
	mustRestore(t, topology, rulesOf("both same"))
	if got, want := fmt.Sprint(topology.Retention, topology.Suspended), "[] [{own 2} {changed 9} {both 1} {same 1}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAChangeOfRulesEndsTheStepOfARename(t *testing.T) {
	topology := current(rulesOf("a"))
	topology.Baton = &cluster.Baton{Number: 7}
	if err := drop("a").Apply(topology); err != nil || topology.HeldBaton().Number != 0 {
		t.Errorf("got %v, %v", topology.Baton, err)
	}
}

func TestARuleThatIsSetAgainIsTheOperators(t *testing.T) {
	topology := &cluster.Topology{ClusterVersion: cluster.NewestVersion}
	mustRestore(t, topology, rulesOf("a"))
	err := set("a", 1).Apply(topology)
	if mustRestore(t, topology, nil); err != nil || len(topology.Suspended) != 1 {
		t.Errorf("got %v, %v", topology.Suspended, err)
	}
}

func TestAnExemptionStaysAheadOfARestoredRule(t *testing.T) {
	topology := current(rulesOf(`debug alarm`))
	mustRestore(t, topology, rulesOf(`{site="n"} debug`))
	if got := topology.Suspended; got[0].Selector != "alarm" {
		t.Errorf("got %v", got)
	}
}

func TestASharedRuleStaysBehindTheBackupsExemption(t *testing.T) {
	restored := []cluster.RetentionRule{{Selector: `{site="n"}`}, {Selector: "power", KeepNanos: 30}, {Selector: "debug", KeepNanos: 7}}
	topology := current(restored[1:])
	if mustRestore(t, topology, restored); !slices.Equal(topology.Suspended, restored) {
		t.Errorf("got %v", topology.Suspended)
	}
}
