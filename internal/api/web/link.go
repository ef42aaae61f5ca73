package web

import (
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// View is a dashboard that a link can open.
type View struct {
	Panels    []Panel
	Variables map[string]string // values by label
	Columns   int               // panels in a row; 0 means as many as fit
	From, To  string            // integer ns, RFC 3339 or now-1h; empty means the last hour
	Live      time.Duration     // how often to refresh, in whole seconds; 0 means never
}

// Panel has the settings of one chart, which docs/reference/page.md describes. All but Text are optional.
type Panel struct {
	Text                  string // a selector, or several joined by ";"
	Name, Unit            string
	Formula, Where        string
	States, Band, Against string
}

// Link returns the address at which the node at baseURL shows v.
func Link(baseURL string, v View) string {
	var pairs []string // in order, since a panel's settings follow it
	add := func(key, value string) {
		if value != "" {
			pairs = append(pairs, url.QueryEscape(key)+"="+url.QueryEscape(value))
		}
	}
	for _, p := range v.Panels {
		add("panel", p.Text)
		add("name", p.Name)
		add("unit", p.Unit)
		add("formula", p.Formula)
		add("where", p.Where)
		add("states", p.States)
		add("band", p.Band)
		add("against", p.Against)
	}
	for _, label := range slices.Sorted(maps.Keys(v.Variables)) {
		add("var."+label, v.Variables[label])
	}
	add("from", v.From)
	add("to", v.To)
	if v.Live >= time.Second {
		add("live", strconv.Itoa(int(v.Live/time.Second)))
	}
	if v.Columns > 0 {
		add("cols", strconv.Itoa(v.Columns))
	}
	return strings.TrimRight(baseURL, "/") + "/#" + strings.Join(pairs, "&")
}
