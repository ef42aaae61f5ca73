package retention

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// term is one matcher, as the plain model reads it.
type term struct {
	label, operator, value string
	re                     *regexp.Regexp
}

func terms(label string, choices ...string) (all []term) {
	for _, choice := range choices {
		operator, value, _ := strings.Cut(choice, " ")
		all = append(all, term{label, operator, value, regexp.MustCompile("^(?s:" + value + ")$")})
	}
	return all
}

var vocabulary = [][]term{
	terms("_db", "= plant", "= plant", "= plant/long", "= plant/long", "= plant/raw", "=~ plant|mill", "=~ plant/long|mill", "=~ .*/l.ng", "!= plant/long", "=~ pl.*"),
	terms("__name__", "= energy", "= wind"),
	terms("turbine", "= wt-1-north", "=~ .*-(1)-.*", "!~ .*-(1)-.*", "=~ wt-1.*"),
	terms("_rp", "= long", "= "),
	terms("__bucket__", "!= ", "= plant/long"),
}

func allSeries() (all []series.Series) {
	for _, place := range [][2]string{{}, {"plant"}, {"plant", "long"}, {"plant", "raw"}, {"plant/long"}, {"mill"}, {"mill", "long"}} {
		for _, turbine := range []string{"wt-1-north", "wt-12-north", "wt-2-south"} {
			for _, tag := range []string{"", "plant/long", "7"} {
				device := series.NewDevice(map[string]string{"_db": place[0], "_rp": place[1], "turbine": turbine, "__bucket__": tag})
				all = append(all, series.Series{Name: "energy", Device: device}, series.Series{Name: "wind", Device: device})
			}
		}
	}
	return all
}

// model knows the terms of each selector that it has made up, and says what the manual does of a list of them.
type model map[string][]term

func (m model) newRule(r *rand.Rand) cluster.RetentionRule {
	var chosen []term
	var texts []string
	for i, choices := range vocabulary {
		if r.IntN(10) < []int{7, 3, 2, 1, 1}[i] {
			t := choices[r.IntN(len(choices))]
			chosen, texts = append(chosen, t), append(texts, t.label+t.operator+strconv.Quote(t.value))
		}
	}
	rule := cluster.RetentionRule{KeepNanos: 10 * r.Int64N(5)}
	if chosen != nil {
		rule.Selector = "{" + strings.Join(texts, ",") + "}"
	}
	m[rule.Selector] = chosen
	return rule
}

// matches says whether a rule matches a series, whether it does so by the series' bucket, and whether it is a database's rule.
func (m model) matches(text string, s series.Series) (matches, byBucket, ofDatabase bool) {
	bucket := strings.TrimSuffix(s.ValueOf("_db")+"/"+s.ValueOf("_rp"), "/")
	knowsPolicies := slices.ContainsFunc(m[text], func(t term) bool { return t.label == "_rp" })
	matches = true
	for _, t := range m[text] {
		named := t.re.MatchString(s.ValueOf(t.label))
		if t.label == "_db" && !knowsPolicies && strings.Contains(t.value, "/") {
			byBucket = t.operator[0] == '=' && t.re.MatchString(bucket)
			named = named || t.re.MatchString(bucket)
		} else if t.label == "_db" && !knowsPolicies {
			ofDatabase = !strings.Contains(t.value, "*")
		}
		matches = matches && named == (t.operator[0] == '=')
	}
	return matches, matches && byBucket, ofDatabase
}

// ruleOf returns the place of a series' rule, or -1.
func (m model) ruleOf(rules []cluster.RetentionRule, s series.Series) int {
	hasBucketRule := s.ValueOf("_rp") != "" && slices.ContainsFunc(rules, func(r cluster.RetentionRule) bool {
		_, byBucket, _ := m.matches(r.Selector, s)
		return byBucket
	})
	return slices.IndexFunc(rules, func(r cluster.RetentionRule) bool {
		matches, _, ofDatabase := m.matches(r.Selector, s)
		return matches && (!ofDatabase || !hasBucketRule)
	})
}

func (m model) keep(rules []cluster.RetentionRule, s series.Series) int64 {
	if at := m.ruleOf(rules, s); at >= 0 {
		return rules[at].KeepNanos
	}
	return 0
}

// step changes a topology as an operator, an upgrade or a restore might. It reports whether an operator is shown a count.
func (m model) step(t *testing.T, r *rand.Rand, next *cluster.Topology, all []series.Series) (counted bool) {
	change := Change{Rule: m.newRule(r)}
	switch n := r.IntN(20); {
	case n < 2 && !next.Has(cluster.Version4):
		next.Raise(cluster.Version4)
		return false
	case n == 2 && len(next.Suspended) == 0 && len(next.Retention) > 1: // the rules of a backup meet those of a new cluster
		some := r.IntN(len(next.Retention))
		backup := next.Retention[some:]
		if next.Retention = next.Retention[:some]; r.IntN(2) == 0 {
			next.Suspended = backup // as release 0.6.0 leaves rules that are set after a restore
		} else {
			_ = Restore(next, someBackup, backup) // or the cluster keeps its own
		}
		return len(next.Retention) > 0 // the operator set those, with a count
	case n < 5:
		change = Change{Resume: true}
	case n < 10 && len(next.Retention) > 0:
		change.Rule.Selector, change.Delete = next.Retention[r.IntN(len(next.Retention))].Selector, n < 7
	}
	listed := list(Resumed(next.Suspended, next.Retention))
	before, isNew := Basis(next), listed.find(change.Rule.Selector) < 0
	suspended, inForce := list(next.Suspended).withoutGuard(), list(next.Retention).withoutGuard()
	err := change.Apply(next)
	if err == nil && change.Resume && !isMerger(next.Retention, suspended, inForce) {
		t.Fatalf("%v and %v were resumed as %v", suspended, inForce, next.Retention)
	}
	if err != nil && Basis(next) != before {
		t.Fatalf("%+v was refused and made: %v", change, err)
	}
	if err != nil && isNew && !change.Resume && strings.Contains(err.Error(), change.Rule.Selector+" would never apply") {
		at := listed.end()
		with := slices.Insert(slices.Clone(listed), at, change.Rule)
		if i := slices.IndexFunc(all, func(s series.Series) bool { return m.ruleOf(with, s) == at && s.ValueOf("_db") != "plant/long" }); i >= 0 {
			t.Fatalf("%v has the new rule of %v, yet %v", all[i], with, err)
		}
	}
	if err == nil && change.Resume && (len(next.Suspended) > 0 || next.FormerRetention != 0) {
		t.Fatalf("%+v is not resumed", next)
	}
	return true
}

// isMerger reports whether a list has just the rules of two that share no selector, and the suspended ones in their order.
func isMerger(merged, suspended, inForce list) bool {
	return len(merged) == len(suspended)+len(inForce) && len(inForce.without(merged)) == 0 && slices.Equal(merged.without(inForce), suspended)
}

func TestRulesAgreeWithAPlainModel(t *testing.T) {
	all, m := allSeries(), model{guard.Selector: terms("_rp", "!= ")}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 31))
		before := &cluster.Topology{
			ClusterVersion: []cluster.Version{cluster.FirstVersion, cluster.Version3, cluster.Version4}[seed%3],
			Nodes:          []cluster.Node{{Newest: cluster.NewestVersion}},
		}
		for range 3 * (seed % 2) { // an older release has let these in
			if rule := m.newRule(r); rule.Selector != "" && list(before.Retention).find(rule.Selector) < 0 {
				before.Retention = append(before.Retention, rule)
			}
		}
		if !before.Has(cluster.Version3) && list(before.Retention).namesBucket() && seed%4 == 1 { // 0.5.0 has run under a hold
			before.Retention = list(before.Retention).withGuard()
		}
		for range 20 {
			after := before.Next()
			counted := m.step(t, r, after, all)
			m.check(t, before, after, counted, all)
			before = after
		}
	}
}

func (m model) check(t *testing.T, before, after *cluster.Topology, counted bool, all []series.Series) {
	old := NewPolicy(Spell(before), nil)
	now := NewPolicy(Spell(after), old)
	common, narrowings, unconfirmed := now.Common(old), Narrowings(before, after), slices.Contains(Unconfirmed(after), true)
	var pickers []*Picker
	for _, n := range narrowings {
		pickers = append(pickers, n.Picker())
	}
	for _, s := range all {
		fail := func(what string, got, want any) {
			t.Fatalf("%s of %v: got %v, want %v, from\n%+v to\n%+v", what, s, got, want, *before, *after)
		}
		was, is, listed := old.Keep(s), now.Keep(s), m.keep(after.Retention, s)
		if shorter(is, listed) || is != listed && !unconfirmed {
			fail("the keep", is, listed)
		}
		if !counted && shorter(is, was) {
			fail("the keep, with no count,", is, was)
		}
		var counts, want []int64
		for i, picker := range pickers {
			if picker.Matches(s) {
				counts = append(counts, narrowings[i].KeepNanos)
			}
		}
		if shorter(is, was) {
			want = []int64{is}
		}
		if !slices.Equal(counts, want) {
			fail("the counts", counts, want)
		}
		place := old.Place(s, 0)
		if place >= common {
			place = now.Place(s, common)
		}
		if place != now.Place(s, 0) {
			fail("the place, by the common rules,", place, now.Place(s, 0))
		}
	}
}
