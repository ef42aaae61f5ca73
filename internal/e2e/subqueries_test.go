package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSubqueriesAndChainsAgreeWithInfluxd(t *testing.T) {
	chains := chains{}
	compareWithInfluxd(t, *statementCount/3, nil, func(rng *rand.Rand) string {
		return pick(rng, rowsOfSubquery, windowsOfSubquery, windowsOfSubquery, chains.statement, silentFieldStatement)(rng)
	}, chains.dropUnreadRows)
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

// chains has, for each column of a statement, how many windows InfluxDB fills without having read them. Each may give
// it one more row at the start, as docs/reference/influxql.md lists.
type chains map[string][]int

// chain is transformations of each other.
type chain struct {
	text         string
	looks, reads int  // how many windows before the range it asks for, and has InfluxDB read
	sums         bool // it adds up what has looked back
}

func anyChain(rng *rand.Rand) chain {
	c := chain{text: pick(rng, "mean", "max", "last", "count") + pick(rng, "(power)", "(wind)"), reads: 1}
	for range 1 + rng.IntN(3) {
		c.text = stageCall(rng, c.text)
		if strings.HasPrefix(c.text, "cumulative_sum") {
			c.sums = c.sums || c.looks > 0
			continue
		}
		c.looks++
		if strings.HasPrefix(c.text, "moving_average") {
			c.reads = max(c.reads, int(c.text[len(c.text)-2]-'0'))
		}
	}
	return c
}

// statement returns one or two chains.
func (unread chains) statement(rng *rand.Rand) string {
	columns := pick(rng, []chain{anyChain(rng)}, []chain{anyChain(rng)}, []chain{anyChain(rng), anyChain(rng)})
	during, every, tags := timeRange(rng), pick(rng, "20m", "1h", "6h"), pick(rng, "", ", turbine")
	fill, tail := pick(rng, "", "", " fill(none)", " fill(0)", " fill(linear)"), pick(rng, "", "", " ORDER BY time DESC", " LIMIT 3 OFFSET 1")
	reads, texts, extra := 0, []string{}, make([]int, len(columns))
	for _, c := range columns {
		reads, texts = max(reads, c.reads), append(texts, c.text)
	}
	for i, c := range columns {
		if c.looks > reads && (fill == " fill(0)" || fill == "" && strings.Contains(c.text, "count(")) {
			extra[i] = c.looks - reads
			if c.sums || strings.Contains(tail, "LIMIT") { // that row would change all the others
				fill, extra = " fill(none)", nil
				break
			}
		}
	}
	statement := fmt.Sprintf("SELECT %s FROM scada WHERE %s GROUP BY time(%s)%s%s%s", strings.Join(texts, ", "), during, every, tags, fill, tail)
	unread[statement] = extra
	return statement
}

// dropUnreadRows takes those first values out of InfluxDB's answer, as far as ours lacks them.
func (unread chains) dropUnreadRows(statement string, got, want []influxTable) []influxTable {
	var lacking any // what a row has in a column without a value
	if len(unread[statement]) > 1 && strings.Contains(statement, "fill(0)") {
		lacking = 0.0
	}
	for i := range want {
		table, ours := &want[i], map[any][]any{}
		if at := slices.IndexFunc(got, func(other influxTable) bool { return maps.Equal(other.Tags, table.Tags) }); at >= 0 {
			for _, row := range got[at].Values {
				ours[row[0]] = row
			}
		}
		spare := 0
		for k, extra := range unread[statement] {
			spare += extra
			for _, row := range table.Values {
				if own := ours[row[0]]; extra == 0 || own != nil && own[1+k] != lacking {
					break
				}
				if row[1+k] != lacking {
					row[1+k], extra = lacking, extra-1
				}
			}
		}
		table.Values = slices.DeleteFunc(table.Values, func(row []any) bool {
			goes := spare > 0 && ours[row[0]] == nil && !slices.ContainsFunc(row[1:], func(v any) bool { return v != lacking })
			if goes {
				spare--
			}
			return goes
		})
	}
	return slices.DeleteFunc(want, func(table influxTable) bool { return len(table.Values) == 0 })
}

// silentFieldStatement returns one with a field that only the first season has, or none.
func silentFieldStatement(rng *rand.Rand) string {
	silent := reducerCall(rng, pick(rng, "diesel", "nosuch"))
	return fmt.Sprintf("SELECT %s FROM scada WHERE %s GROUP BY time(6h)%s",
		pick(rng, "mean(power) + "+silent, "max(power), "+silent, "max(power), "+stageCall(rng, silent), "mean(*)", "count(/s|w/)"),
		timeRange(rng), pick(rng, "", " fill(0)", " fill(0)", " fill(2.5)", " fill(previous)"))
}
