package simplify_test

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/sql/bind"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/value"
)

// That the answers stay right is tested in package sqltest. These are the shapes that let a cluster take over the work.
func TestPlans(t *testing.T) {
	tables := sqltest.Catalog{sqltest.Measurement("scada", 1, 0), sqltest.Measurement("mast", 1, 0)}
	for text, want := range map[string]string{
		"SELECT turbine, max(power) FROM scada WHERE time > now() - $1::interval AND NOT (wind < 1 + 2 OR site IN ('a', 'b')) GROUP BY 1 HAVING turbine > 'T' ORDER BY 2 DESC LIMIT 20": `
Limit: 20
  Sort: max(power) DESC
    Aggregate: max(power) by turbine
      Filter: (time > '1969-12-31 00:00:00+00') AND (wind >= 3) AND (site <> ALL ('{a,b}')) AND (turbine > 'T')
        Scan scada (time, site, turbine, power, wind)`,

		"WITH w AS (SELECT *, power * 2 AS twice, rank() OVER (ORDER BY wind) FROM scada) SELECT twice FROM w": `
Project: (power * 2)
  Scan scada (power)`,

		"SELECT s.power, m.wind FROM scada s LEFT JOIN mast m ON m.time = s.time AND m.site = 'north' WHERE s.time >= date '2026-01-01' AND m.wind IS NULL": `
Project: power, wind
  Filter: (wind IS NULL)
    Left join on (time = time)
      Filter: (time >= '2026-01-01 00:00:00+00')
        Scan scada (time, power)
      Project: time, wind
        Filter: (site = 'north') AND (time >= '2026-01-01 00:00:00+00')
          Scan mast (time, site, wind)`,

		"SELECT n FROM (SELECT turbine, wind, row_number() OVER (PARTITION BY turbine) n FROM scada) q WHERE turbine = 'T1' AND wind > 0": `
Project: row_number()
  Filter: (wind > 0)
    Window: row_number() by turbine
      Filter: (turbine = 'T1')
        Scan scada (turbine, wind)`,
	} {
		q, err := sqltest.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		settings := &value.Settings{}
		bound, err := bind.Bind(t.Context(), q, tables, settings, nil, []value.Value{value.NewInterval(value.Span{Days: 1})})
		if err != nil {
			t.Fatal(err)
		}
		if got := "\n" + strings.Join(exec.Explain(bound.Root, settings), "\n"); got != want {
			t.Errorf("%s\ngot%s\nwant%s", text, got, want)
		}
	}
}
