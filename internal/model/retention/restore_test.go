package retention

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const someBackup = "some"

var advice = regexp.MustCompile("--delete --match '(.*)'`")

// tryRestore returns the selector that a refusal says to delete, if there is one.
func tryRestore(t *testing.T, topology *cluster.Topology, backup list) (advised string) {
	t.Helper()
	before := topology.Encode()
	err := Restore(topology, someBackup, backup)
	if err == nil {
		return ""
	}
	if !cluster.Is(err, cluster.BadRequest) || !bytes.Equal(before, topology.Encode()) {
		t.Fatalf("%v left %+v", err, topology)
	}
	return advice.FindStringSubmatch(err.Error())[1]
}

func mustRestore(t *testing.T, topology *cluster.Topology, backup list) {
	t.Helper()
	if err := Restore(topology, someBackup, backup); err != nil {
		t.Fatal(err)
	}
}

func TestARestoreKeepsTheOrderOfTheOperatorsRules(t *testing.T) {
	for name, c := range map[string]struct{ own, backup, advised string }{ // the first of one's own is an exemption
		"a shared exemption":             {`alarm {site="n"}`, `other alarm `, `{site="n"}`},
		"opposite orders":                {`alarm {site="n"}`, `{site="n"} alarm`, `{site="n"}`},
		"held behind a narrow rule":      {`alarm`, `{site="n"} alarm{t="7"}`, `alarm`},
		"passed by for a bucket":         {`{_db="plant"}`, `{_db="plant/long"}`, `{_db="plant"}`},
		"the backup's is passed by":      {`{t="7"} energy {_db="plant/long"}`, `{t="7"} a {_db="plant"} energy wind{_db="plant/long"}`, `{_db="plant/long"}`},
		"another database's bucket":      {`{_db="mill"}`, `{_db="plant/long"}`, ""},
		"other names":                    {`alarm debug`, `other alarm`, ""},
		"other prefixes":                 {`{t=~"a.*"} {t=~"b.*"}`, `{t=~"a.*"}`, ""},
		"the same rules":                 {`alarm {site="n"} `, `alarm {site="n"} `, ""},
		"some of the backup's rules":     {`alarm `, `{site="n"} alarm debug `, ""},
		"an exemption that can go first": {`alarm`, `{site="n"} `, ""},
		"a rule for the rest":            {``, `debug`, ""},
	} {
		topology := current(rulesOf(c.own))
		topology.Retention[0].KeepNanos = 0
		standby := topology.Next()
		standby.Standby = new(cluster.Standby)
		if got := tryRestore(t, topology, rulesOf(c.backup)); got != c.advised {
			t.Errorf("%s: the advice is to delete %q, want %q; suspended are %v", name, got, c.advised, topology.Suspended)
		}
		if err := Restore(standby, someBackup, rulesOf(c.backup)); err != nil {
			t.Errorf("%s, on a standby: %v", name, err)
		}
	}
}

func TestARestoreKeepsNoShorterRuleOfUnknownOrigin(t *testing.T) {
	for _, last := range []list{nil, rulesOf("other power")} {
		topology := &cluster.Topology{ClusterVersion: cluster.OldestVersion}
		mustRestore(t, topology, rulesOf("power"))
		topology.RestoredRules, topology.RuleOriginsKnown = nil, false // as a restore before version 6 left it
		mustRestore(t, topology, rulesOf("power"))                     // which does not make it the operator's
		if got := tryRestore(t, topology, last); got != "power" || drop(got).Apply(topology) != nil {
			t.Fatalf("the advice is to delete %q; suspended are %v", got, topology.Suspended)
		}
		if mustRestore(t, topology, last); !slices.Equal(topology.Suspended, last) {
			t.Errorf("got %v, want %v", topology.Suspended, last)
		}
	}
}

func TestARestoredRuleThatIsDeletedAndSetAgainIsTheOperators(t *testing.T) {
	topology := &cluster.Topology{ClusterVersion: cluster.NewestVersion}
	mustRestore(t, topology, rulesOf("a"))
	err := errors.Join(drop("a").Apply(topology), set("a", 1).Apply(topology))
	Suspend(topology)
	if mustRestore(t, topology, nil); err != nil || len(topology.Suspended) != 1 {
		t.Errorf("got %v, %v", topology.Suspended, err)
	}
}

// newList sets some rules of a pool as an operator would, now and then with another time.
func newList(r *rand.Rand, pool list) list {
	topology := current(nil)
	for range r.IntN(6) {
		rule := pool[r.IntN(len(pool))]
		if r.IntN(4) == 0 {
			rule.KeepNanos = 10 * r.Int64N(5)
		}
		_ = Change{Rule: rule}.Apply(topology) // one that would never apply is left out
	}
	return topology.Retention
}

// owed returns the times that the manual promises a series after a restore.
func (m model) owed(own, backup list, s series.Series) []int64 {
	backup = slices.Clone(backup)
	for _, rule := range own {
		if at := backup.find(rule.Selector); at >= 0 {
			backup[at] = rule
		}
	}
	theirs, goesAhead := m.ruleOf(backup, s), func(r cluster.RetentionRule) bool {
		return r.Selector != "" && !slices.Contains(backup, r) && m.ruleOf(append(list{r}, own...), s) == 0 && r.KeepNanos == m.keep(own, s)
	}
	switch {
	case theirs < 0 || slices.ContainsFunc(own, goesAhead):
		return []int64{m.keep(own, s)}
	case slices.Contains(own, backup[theirs]): // either list has an order for the two
		return []int64{m.keep(own, s), m.keep(backup, s)}
	}
	return []int64{m.keep(backup, s)}
}

func TestARestoreShortensNoKeepOrIsRefused(t *testing.T) {
	const seeds = 1500
	all, m, refused := allSeries(), model{}, 0
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 54))
		pool := make(list, 2+r.IntN(7))
		for i := range pool {
			pool[i] = m.newRule(r)
		}
		own, backup := newList(r, pool), newList(r, pool)
		topology := current(own)
		topology.ClusterVersion = cluster.OldestVersion
		for advised := tryRestore(t, topology, backup); advised != ""; advised = tryRestore(t, topology, backup) {
			if len(backup) == 0 || slices.Equal(own, backup) || own.find(advised) < 0 || drop(advised).Apply(topology) != nil {
				t.Fatalf("seed %d: %v meets %v, and the advice is to delete %s", seed, own, backup, advised)
			}
			own, refused = topology.Retention, refused+1
		}
		again := topology.Next()
		if seed%2 == 0 { // the first was before version 6; a later one may also have been abandoned
			again.RestoredRules, again.RuleOriginsKnown = nil, false
			again.Restore.Backup = someBackup
		}
		if err := Restore(again, someBackup, backup); err != nil {
			t.Fatalf("seed %d: %v meets %v again, after %v: %v", seed, own, backup, topology.Suspended, err)
		}
		for _, restored := range []*cluster.Topology{topology, again} {
			if err := (Change{Resume: true}).Apply(restored); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			policy := NewPolicy(Spell(restored), nil)
			for range 30 {
				s := all[r.IntN(len(all))]
				for _, want := range m.owed(own, backup, s) {
					if got := policy.Keep(s); shorter(got, want) {
						t.Fatalf("seed %d: %v is kept for %d, want %d\nown %v\nbackup %v\nmerged %v", seed, s, got, want, own, backup, restored.Retention)
					}
				}
			}
		}
	}
	if refused == 0 || refused > seeds/3 {
		t.Errorf("%d refusals in %d restores", refused, seeds)
	}
}

func TestRulesThatShareASeriesMayOverlap(t *testing.T) {
	all, m, r := allSeries(), model{}, rand.New(rand.NewPCG(1, 54))
	for range 3000 {
		pair := list{m.newRule(r), m.newRule(r)}.read()
		if !selector.MayOverlap(pair.parts[0], pair.parts[1]) &&
			slices.ContainsFunc(all, func(s series.Series) bool { return m.ruleOf(pair.list[:1], s) == 0 && m.ruleOf(pair.list[1:], s) == 0 }) {
			t.Fatalf("%v are taken to share no series", pair.list)
		}
	}
}
