package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

func TestRetentionChanges(t *testing.T) {
	set := func(selector string, keep time.Duration) admin.RetentionChange {
		return admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: selector, Keep: keep}}
	}
	drop := admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: "a"}, Delete: true}
	rules := ruleList{{Selector: "a", KeepNanos: 50}, {Selector: `{x="1"}`, KeepNanos: 10}, {Selector: `{x="2"}`}, {KeepNanos: 30}}
	for name, c := range map[string]struct {
		change admin.RetentionChange
		want   string // what is counted at time 100, or a part of the error
	}{
		"longer":                  {set("a", 60), ""},
		"shorter":                 {set("a", 40), `[a] a [] 60;`},
		"no longer for ever":      {set(`{x="2"}`, 99), `[{x="2"}] {x="2"} [a {x="1"}] 1;`},
		"new, and above the rest": {set("b", 31), ""},
		"new, and below the rest": {set("b", 29), `[b] b [a {x="1"} {x="2"}] 71;`},
		"the rest":                {set("", 5), `[]  [a {x="1"} {x="2"}] 95;`},
		"dropped":                 {drop, `[a] {x="1"} [] 90;[a]  [{x="1"} {x="2"}] 70;`},
		"shadowed":                {set(`a{x="3"}`, 99), `error: match a,`},
		"shadowed by two":         {set(`{x=~"1|2"}`, 99), `error: match {x="1"} or {x="2"},`},
		"too costly":              {set("{x=~`[a-z][a-z][a-c]"+strings.Repeat("y", 20_000)+strings.Repeat("|", 3000)+"`}", 99), `error: once compiled`},
		"it shadows the rest":     {set(`{__name__=~".+"}`, 99), `error: the rule for the rest would never apply`},
	} {
		changed, err := rules.with(c.change)
		if part, fails := strings.CutPrefix(c.want, "error: "); fails || err != nil {
			if err == nil || !fails || !strings.Contains(err.Error(), part) {
				t.Errorf("%s: got %v", name, err)
			}
			continue
		}
		var got strings.Builder
		for _, d := range rules.losses(changed, c.change.Selector, 100) {
			fmt.Fprintf(&got, "%v %s %v %d;", d.Selectors, d.Only, d.Except, d.End)
		}
		if got.String() != c.want {
			t.Errorf("%s: got %s, want %s", name, &got, c.want)
		}
	}
}
