package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func alertsNamed(when string, names ...string) string {
	file := "rules:"
	for _, name := range names {
		file += fmt.Sprintf("\n  - {name: %s, alert: {devices: '{site!=\"\"}', when: %s}}", name, when)
	}
	return file
}

func (s *site) applyAs(token, file string) {
	s.t.Helper()
	s.shardline("rule", "apply", s.save("rules.yaml", file), "--token", token)
}

// wantOnly is wantText, but a part that begins with ! must be absent.
func (s *site) wantOnly(got string, parts ...string) {
	s.t.Helper()
	for _, part := range parts {
		if text, absent := strings.CutPrefix(part, "!"); strings.Contains(got, text) == absent {
			s.t.Errorf("got %s, want %q", got, part)
		}
	}
}

func (s *site) listing(token, selector string) func() string {
	return s.asking(token, "GET /api/v1/series?match="+selector)
}

func TestEpisodesChangeNoAnswerAboutAField(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?precision=s m,site=north power=1000 60\nm,site=north power=2000 120\nm,site=south wind=5 60", "204")
	s.applyAs(s.asRoot("token", "create", "reader", "--read", `{}`), alertsNamed("power > 1500", "power", "wind", "later", "high"))
	s.awaitText(s.listing(rootToken, `{_measurement="_alerts"}`), `"power"`, `"wind"`, `"later"`, `"high"`)

	const totals = `POST /api/v1/aggregate {"series": ["power{site=\"north\"}"], "functions": ["min", "count"]%s}`
	for _, by := range []string{"", `, "by": []`} {
		s.wantOnly(s.wantAnswer(0, rootToken, fmt.Sprintf(totals, by), "200"), `"min":[1000]`, `"count":[2]`, "!_alerts")
	}
	for _, route := range []string{"/api/v1/chart", "/api/v1/aggregate", "/api/v1/states", "/api/v1/export"} {
		for _, request := range readsOf(route) {
			if strings.Contains(request, `["power"]`) || strings.Contains(request, "power + 1") {
				request = strings.NewReplacer("9000000000", "900000000000", "{id=", "{site=").Replace(request)
				if got := s.ask(0, rootToken, request); strings.Contains(got, "_alerts") || strings.HasPrefix(got, "5") {
					t.Errorf("%s got %s", request, got)
				}
			}
		}
	}
	many := strings.Repeat(`"power{site=\"none\"}", `, 20) + `"power{site=\"north\"}", "high"`
	s.wantOnly(s.wantAnswer(0, rootToken, `POST /api/v1/aggregate {"series": [`+many+`], "functions": ["count"], "by": []}`, "200"), `"count":[2]`, `"high"`)
	s.wantOnly(s.listing(rootToken, `{site="north"}`)(), `"high"`, `"later"`, `!"wind"`)
	s.wantOnly(s.listing(rootToken, `later{site="north"}`)(), "_alerts")
	s.wantAnswer(0, rootToken, "POST /write?precision=s m,site=south later=1 60", "204")
	s.wantOnly(s.listing(rootToken, `later`)(), "south", "!_alerts")
	s.asRoot("rule", "delete", "power")
	s.asRoot("field", "set", "power", "--hold", "1s", "--yes")
	s.wantAnswer(0, rootToken, `POST /api/v1/states {"series": ["power{_measurement=\"_alerts\"}"], "start": 130000000000, "end": 140000000000}`, "200", `"v":[1]`)
	s.wantOnly(s.listing(rootToken, `power`)(), "north", "!_alerts")
	s.wantOnly(s.listing(rootToken, `power{_measurement=~"m|_alerts"}`)(), `"m"`, "_alerts")
}

func TestWhatIsAboutEverythingHasTheEpisodesWithAFieldsName(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?precision=s m,site=north power=2000 120", "204")
	s.applyAs(rootToken, alertsNamed("power > 1500", "power"))
	s.awaitText(s.listing(rootToken, `{_measurement="_alerts"}`), `"power"`)
	for _, request := range []string{"GET /api/v1/series", "GET /api/v1/schema", `GET /api/v1/schema?match={site="north"}`, "GET /query?q=SHOW+MEASUREMENTS"} {
		s.wantAnswer(0, rootToken, request, "200", "_alerts")
	}
	const page = `POST /api/v1/aggregate {"series": [%s], "functions": ["count"], "within": "{_measurement=\"_alerts\"}"}`
	s.wantOnly(s.wantAnswer(0, rootToken, fmt.Sprintf(page, `"power"`), "200"), "!_alerts")
	s.wantAnswer(0, rootToken, fmt.Sprintf(page, `"power", "power{_measurement=\"_alerts\"}"`), "200", "_alerts")
	s.wantOnly(s.asRoot("export", "-f", "csv"), "_alerts")
	s.wantOnly(s.asRoot("export", "-f", "csv", "power"), "!_alerts")

	s.asRoot("rule", "delete", "power")
	s.awaitText(func() string { return s.asRoot("export", "-f", "csv", `{_measurement="_alerts"}`) }, ",0")
	s.asRoot("admin", "rename", `{site="north"}`, "--label", "site=south", "--yes")
	s.wantOnly(s.listing(rootToken, `{_measurement="_alerts"}`)(), "south", "!north")
}

func TestEpisodesAreOnlyForThoseWhoMayReadTheirSource(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?precision=s trading,site=north price=90 60\nscada,site=north heat=90 60", "204")
	s.applyAs(rootToken, alertsNamed("price > 70", "dear"))
	s.applyAs(rootToken, alertsNamed("heat > 70", "hot"))
	s.awaitText(s.listing(rootToken, `{_measurement="_alerts"}`), `"dear"`, `"hot"`)
	const exact = `POST /api/v1/aggregate {"functions": ["count"], "series": [` +
		`{"name": "dear", "labels": {"_measurement": "_alerts", "_source_measurement": "trading", "site": "north"}}]}`
	s.wantAnswer(0, rootToken, exact, "200", `"count":[1]`)
	var readers []string
	for i, scope := range []string{`{site="north",_measurement!="trading"}`, `{site="north",__name__!="price"}`} {
		readers = append(readers, s.asRoot("token", "create", fmt.Sprint("reader", i), "--read", scope))
	}
	check := func() {
		for _, reader := range readers {
			for _, request := range []string{"", `?match={site="north"}`, `?match={_measurement="_alerts"}`} {
				s.wantOnly(s.wantAnswer(0, reader, "GET /api/v1/series"+request, "200"), `"hot"`, "!dear")
			}
			s.wantOnly(s.wantAnswer(0, reader, exact, "200"), `!"count":[1]`)
		}
	}
	check()
	s.applyAs(rootToken, alertsNamed("heat > 1000", "dear")) // its old episodes are still about the price
	check()
}

func TestTheResultsOfADeletedRuleStayItsOwners(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?precision=s m,site=north heat=90 60\n_alerts,_source_measurement=m,site=north brought=1 60", "204")
	reader := s.asRoot("token", "create", "reader", "--read", `{}`)
	s.applyAs(rootToken, alertsNamed("heat > 70", "hot"))
	s.awaitText(s.listing(rootToken, "hot"), "_alerts")
	s.asRoot("rule", "delete", "hot")
	s.refusesRules(reader, alertsNamed("heat > 95", "hot"), "another's rule")
	s.refusesRules(reader, alertsNamed("heat > 95", "brought"), "would overwrite")
	s.applyAs(rootToken, alertsNamed("heat > 80", "hot"))

	var names []string
	for i := range 50 {
		names = append(names, fmt.Sprint("try", i))
	}
	s.applyAs(reader, alertsNamed("heat > 70", names[:49]...))
	s.applyAs(reader, alertsNamed("heat > 95", names[49]))
	s.awaitText(s.listing(rootToken, "try0"), "_alerts")
	s.wantAnswer(0, reader, "DELETE /api/v1/rules/try0", "20")
	s.refusesRules(reader, alertsNamed("heat > 70", "another"), "may have 50 rules")
	s.wantAnswer(0, reader, "DELETE /api/v1/rules/try49", "20") // which has stored nothing
	s.applyAs(reader, alertsNamed("heat > 70", "another", "try0"))
}

func TestAClaimReachesNoFurtherThanItsScope(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?precision=s m,site=north x=7 60\nm,site=south x=7 60\nout,site=south x_mean=1500 60", "204")
	const file = `rules: [{name: means, store: {series: '{_measurement="m"}', every: 1m, functions: mean, into: out}}]`
	s.applyAs(s.asRoot("token", "create", "north", "--read", `{site="north"}`, "--write", `{site="north"}`), file)
	s.awaitText(s.listing(rootToken, "x_mean"), "north")
	s.refusesRules(rootToken, file, "would overwrite", "south")

	// A series that one name has claimed, and another has written, is the latter's.
	const empty = `rules: [{name: first, store: {series: '{_measurement="late"}', every: 1m, functions: max, into: out}}]`
	second := strings.Replace(empty, "first", "second", 1)
	s.applyAs(rootToken, empty)
	s.asRoot("rule", "delete", "first")
	s.applyAs(rootToken, second)
	s.wantAnswer(0, rootToken, "POST /write?precision=s late,site=north y=1 60", "204")
	s.awaitText(s.listing(rootToken, "y_max"), "north")
	s.asRoot("rule", "delete", "second")
	s.refusesRules(rootToken, empty, "would overwrite")
	s.applyAs(rootToken, second)
}

func TestARestoredRuleStopsWithTheTokenOfItsOwnersName(t *testing.T) {
	t.Parallel()
	first, second, store := newGuardedSite(t, 1), newGuardedSite(t, 1), "file://"+t.TempDir()
	first.wantAnswer(0, rootToken, "POST /write?precision=s m,site=north heat=90 60", "204")
	first.applyAs(first.asRoot("token", "create", "ann", "--read", "{}"), alertsNamed("heat > 70", "hot"))
	first.asRoot("backup", "--to", store)
	second.asRoot("restore", "--from", store)
	second.awaitText(second.asking(rootToken, "GET /api/v1/alerts"), `"hot"`)
	second.asRoot("token", "create", "ann", "--read", "{}")
	second.asRoot("token", "revoke", "ann")
	second.wantText(second.asRoot("rule", "list"), "the token ann was revoked")
}
