package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

// These requests first look up which series there are. Each must give the same before and after its held values' points expire.

func TestPagesOfStatesKeepASeriesWhosePointsHaveExpired(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	yesterday := now.AddDate(0, 0, -1).UnixNano()
	for turbine := range 4 { // together they have too many spans for one answer
		var lines strings.Builder
		for i := range int64(150_000) {
			fmt.Fprintf(&lines, "m,turbine=T%d running=%d %d\n", turbine, i%2, yesterday+i)
		}
		s.write(lines.String())
	}
	s.write(fmt.Sprintf("m,turbine=steady running=1 %d\nm,turbine=steady power=1 %d", now.AddDate(0, 0, -100).UnixNano(), yesterday))
	s.shardline("admin", "retention", "--keep", "30d", "--yes")

	scope := client.Scope{Selectors: []string{"running"}, Start: client.Nanos(yesterday), End: client.Nanos(now.UnixNano())}
	pages, turbines := 0, 0
	for page, err := range s.client.StatesPages(t.Context(), &client.StatesRequest{Scope: scope}) {
		s.check(err)
		pages, turbines = pages+1, turbines+len(page.Series)
	}
	if pages < 2 || turbines != 5 {
		t.Errorf("%d pages have %d of 5 turbines", pages, turbines)
	}
}

func TestLookUpsForHeldValuesOutlastTheirPoints(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 3), time.Now()
	s.write(fmt.Sprintf(`m,turbine=T1 mode="RUN",step=9i %[1]d
m,turbine=T1 power=1500 %[2]d
m,mast=M1 height=80 %[1]d
m,farm=north wind=7 %[2]d`, now.AddDate(0, 0, -100).UnixNano(), now.Add(-time.Hour).UnixNano()))
	s.shardline("field", "set", "height", "--hold", "forever")
	const (
		count = "SELECT count(power) FROM m WHERE time > now() - 1d AND "
		shear = `{"series": [{"name": "shear", "expr": "wind / height", "devices": "height", "with": {"wind": "wind"}}], "start": "now-1d"}`
	)
	check := func() {
		t.Helper()
		for _, condition := range []string{"previous(mode) = 'RUN'", "previous(step) / 2 = 4", "previous(step::float) / 2 = 4.5"} {
			s.wantRows("", map[string]string{count + condition: " 1]]"})
		}
		s.wantText(s.answerTo("/api/v1/table/export.csv", shear), "mast", "M1", "0.0875")
		fields := must(s.client.Fields(t.Context(), client.Filter{Selectors: []string{"height"}}))
		s.wantText(fmt.Sprint(fields), "height", "forever")
		held := must(s.client.LabelValues(t.Context(), "mast", client.Filter{Held: true}))
		s.wantText(fmt.Sprint(held.Names), "[M1]")
	}
	check()
	s.shardline("admin", "retention", "--keep", "30d", "--yes")
	check()
	if plain := must(s.client.LabelValues(t.Context(), "mast", client.Filter{})); len(plain.Names) > 0 {
		t.Errorf("a plain look-up shows %v", plain.Names)
	}
}
