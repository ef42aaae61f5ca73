package e2e

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestSubqueriesAndChainsAgreeWithInfluxd(t *testing.T) {
	compareWithInfluxd(t, *statementCount/3, nil, func(rng *rand.Rand) string {
		return pick(rng, rowsOfSubquery, windowsOfSubquery, windowsOfSubquery, chainStatement, silentFieldStatement)(rng)
	})
}

// rowsOfSubquery returns a statement that chooses among a subquery's rows.
func rowsOfSubquery(rng *rand.Rand) string {
	inner := pick(rng,
		"SELECT mean(power) AS p, max(wind) AS w, count(power) AS c FROM scada GROUP BY turbine, site",
		"SELECT mean(power) AS p, max(wind) AS w, count(power) AS c FROM scada GROUP BY time(6h), turbine, site",
		"SELECT power AS p, wind AS w, turbine, site FROM scada",
		"SELECT power AS p, wind AS w FROM scada GROUP BY *",
		"SELECT difference(power) AS p, cumulative_sum(wind) AS w FROM scada GROUP BY *",
		"SELECT top(power, turbine, 3) AS p FROM scada")
	columns := pick(rng, "turbine", "turbine, w", "w", "p, w", "w * 2, site", "*", "nosuch, turbine", "p / w")
	filter := pick(rng, "", "", "p > 99.001 AND ", "turbine = 'T8' AND ", "p::integer / 10 = 10 AND ", "p::integer % 2 = 0 AND ")
	if strings.Contains(inner, "count") {
		columns, filter = pick(rng, columns, "c % 0, c / 4"), pick(rng, filter, "c / 8 = 4 AND ", "c / 8.0 > 4 AND ")
	}
	groups, order := "", pick(rng, "", "", " ORDER BY time DESC")
	if strings.Contains(inner, "top") { // InfluxDB gives its rows in time order only, and leaves its tags out of *
		columns, order = pick(rng, "turbine", "p, turbine", "p / w"), ""
	}
	if strings.Contains(inner, "(wind)") { // InfluxDB takes the columns of such groups apart where it interleaves them
		groups = " GROUP BY turbine, site"
	}
	return fmt.Sprintf("SELECT %s FROM (%s) WHERE %s%s%s%s", columns, inner, filter, timeRange(rng), groups, order)
}

// windowsOfSubquery returns functions of a subquery.
func windowsOfSubquery(rng *rand.Rand) string {
	every := pick(rng, "20m", "1h", "90m", "1d")
	zone := pick(rng, "", "", " tz('Asia/Kolkata')", " tz('Atlantic/Reykjavik')")
	inner := fmt.Sprintf(pick(rng,
		"SELECT sum(power) AS p FROM scada GROUP BY time(%s), turbine, site",
		"SELECT count(wind) AS p FROM scada GROUP BY time(%s), turbine, site",
		"SELECT mean(power) + mean(nosuch) AS p FROM scada GROUP BY time(%s) fill(0)",
		"SELECT max(power) - min(power) AS p FROM scada GROUP BY time(%s)",
		"SELECT cumulative_sum(sum(power)) AS p FROM scada GROUP BY time(%s), turbine, site",
	), every) + zone
	outer := pick(rng, "sum(p)", "mean(p), count(p)", "max(p) % 0", "cumulative_sum(sum(p))", "difference(sum(p))", "median(p)", "spread(p)", "moving_average(sum(p), 3)")
	windows := " GROUP BY time(" + pick(rng, "1h", "6h", "1d") + ")"
	if every == "90m" || every == "1d" { // after a row from before the range, InfluxDB fills one window too few
		windows += " fill(none)"
	} else {
		windows += pick(rng, "", " fill(none)", " fill(1.5)", " fill(previous)")
	}
	if rng.IntN(5) == 0 {
		inner, windows = pick(rng, "SELECT sum(power) AS p FROM scada", "SELECT max(power) AS p FROM scada")+" GROUP BY site, turbine", ""
		outer = pick(rng, "top(p, turbine, 2)", "bottom(p, site, turbine, 3)")
	}
	return fmt.Sprintf("SELECT %s FROM (%s) WHERE %s%s%s%s", outer, inner, timeRange(rng), windows, pick(rng, "", "", " LIMIT 5"), zone)
}

var nested = regexp.MustCompile(`\w+\(\w+\(\w+\(`)

// chainStatement returns transformations of each other.
func chainStatement(rng *rand.Rand) string {
	column := func() string {
		text := pick(rng, "mean", "max", "last", "count") + pick(rng, "(power)", "(wind)")
		for range 1 + rng.IntN(3) {
			text = stageCall(rng, text)
		}
		return text
	}
	columns, during := pick(rng, column(), column(), column()+", "+column()), timeRange(rng)
	every, tags, fill := pick(rng, "20m", "1h", "6h"), pick(rng, "", ", turbine"), pick(rng, "", "", " fill(none)", " fill(0)", " fill(linear)")
	if nested.MatchString(columns) && (fill == " fill(0)" || strings.Contains(columns, "count(")) { // docs/grafana.md lists that first row
		fill = " fill(none)"
	}
	return fmt.Sprintf("SELECT %s FROM scada WHERE %s GROUP BY time(%s)%s%s%s", columns, during, every, tags, fill,
		pick(rng, "", "", " ORDER BY time DESC", " LIMIT 3 OFFSET 1"))
}

// silentFieldStatement returns one with a field that only the first season has, or none.
func silentFieldStatement(rng *rand.Rand) string {
	silent := reducerCall(rng, pick(rng, "diesel", "nosuch"))
	return fmt.Sprintf("SELECT %s FROM scada WHERE %s GROUP BY time(6h)%s",
		pick(rng, "mean(power) + "+silent, "max(power), "+silent, "max(power), "+stageCall(rng, silent), "mean(*)", "count(/s|w/)"),
		timeRange(rng), pick(rng, "", " fill(0)", " fill(0)", " fill(2.5)", " fill(previous)"))
}
