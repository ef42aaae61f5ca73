package rules

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

const goodFile = `rules:
  - name: hot_bearing
    alert: {devices: '{site="north"}', when: "bearing - ambient > 50 AND mode = 'RUN'", for: 10m, holds: {mode: forever}}
    notify: http://alertmanager:9093
  - name: silent
    alert: {series: power, silent_for: 15m}
  - name: ten_minutes
    store:
      series: ['{_measurement="scada"}']
      every: 10m
      functions: [max, mean]
      into: scada_10m
`

func TestAFileIsRead(t *testing.T) {
	all, err := parseFile(goodFile)
	if err != nil || len(all) != 3 {
		t.Fatal(all, err)
	}
	hot, silent, store := all[0].Alert, all[1].Alert, all[2].Store
	if hot.For != int64(10*time.Minute) || hot.Holds["mode"] != cluster.HoldForever || hot.IsSilence() || !silent.IsSilence() ||
		store.Measurement != "scada" || strings.Join(store.Functions, " ") != "mean max" {
		t.Errorf("got %+v, %+v and %+v", hot, silent, store)
	}
}

func TestAMistakeIsNamedWithItsLine(t *testing.T) {
	for _, c := range [][3]string{
		{goodFile, "", "line 1: the file is empty"},
		{goodFile, "rules:\n\t- {name: a}", "line 2: it is indented with a tab"},
		{goodFile, "\trules: []", "line 1: it is indented with a tab"},
		{goodFile, "rules:\n  - @a", "line 2: found character that cannot start any token"},
		{"rules:", "rule:", `line 1: the file has no key "rule"`},
		{"for: 10m", "fro: 10m", `line 3: alert has no key "fro"`},
		{"for: 10m", "for: 10", "line 3: for:"},
		{"for: 10m", "for: -1m", "line 3: for:"},
		{"for: 10m", "for: 1m, for: 2m", "line 3: for comes twice"},
		{"> 50", "> > 50", "line 3: when:"},
		{"mode: forever", "wind: 1m", `line 3: when: it does not name "wind"`},
		{`'{site="north"}'`, `{site="north"}`, "line 3: devices: put a selector in single quotes"},
		{`'{site="north"}'`, `power`, "line 3: devices must be a selector of labels"},
		{`'{site="north"}'`, `'{_measurement="_alerts"}'`, "line 3: devices: no rule may read"},
		{"http://alertmanager", "alertmanager", "line 4: notify must be"},
		{"name: silent", "name: hot_bearing", "line 5: an earlier rule is named"},
		{"name: silent", "name: a/b", "line 5: name:"},
		{"name: silent", "name: " + strings.Repeat("é", 65), "line 5: name:"},
		{"    alert: {series: power, silent_for: 15m}\n", "", "line 5: silent needs either"},
		{", silent_for: 15m", "", "line 6: an alert of silence lacks silent_for"},
		{"silent_for: 15m", "silent_for: 15m, when: a > 1", `line 6: an alert of silence has no key "when"`},
		{`['{_measurement="scada"}']`, "[power]", "line 9: series: a rule reads one measurement"},
		{`scada"}']`, `scada"}', '{_measurement="mast"}']`, "line 9: series: a rule reads one measurement"},
		{"every: 10m", "every: 0s", "line 10: every:"},
		{"every: 10m", "every:", "line 10: every needs one value"},
		{"every: 10m", "every: 10m: 5", "line 10:"},
		{"[max, mean]", "[increase]", `line 11: functions: "increase" is not one of`},
		{"[max, mean]", "[]", "line 11: functions must be a list"},
		{"into: scada_10m", "into: scada", "line 12: into: the rule reads scada"},
		{"into: scada_10m", "into: _alerts", "line 12: into: _alerts has the episodes"},
		{"into: scada_10m\n", "into: a\n---\nrules: []", "line 13: a second document"},
	} {
		if _, err := parseFile(strings.Replace(goodFile, c[0], c[1], 1)); !cluster.Is(err, cluster.BadRequest) || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gives %v, want %q", c[1], err, c[2])
		}
	}
}

var namesALine = regexp.MustCompile(`line \d+: `)

func FuzzParseFile(f *testing.F) {
	f.Add(goodFile)
	f.Add("rules: &a [*a]")
	f.Fuzz(func(t *testing.T, text string) {
		all, err := parseFile(text)
		if err != nil && !namesALine.MatchString(err.Error()) {
			t.Fatalf("%v names no line", err)
		}
		for i := 0; i < len(all) && err == nil; i++ {
			all[i].Owner.Admin = true
			if p := compile(&all[i].Rule, new(cluster.Topology)); p.err != nil {
				t.Fatalf("a rule that was taken cannot run: %v", p.err)
			}
		}
	})
}
