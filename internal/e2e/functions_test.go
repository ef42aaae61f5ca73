package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// oddFunctions are forms that functionStatement does not make.
var oddFunctions = []string{
	`SELECT mode(wind) FROM scada`,
	`SELECT mode(wind), median(wind) FROM scada GROUP BY site`,
	`SELECT mode(v), stddev(v), median(v) FROM odd GROUP BY id`,
	`SELECT percentile(v, 50) FROM odd`,
	`SELECT percentile(power, 5), percentile(wind, 12.5) FROM scada GROUP BY site`,
	`SELECT percentile(v, 0), percentile(v, 100), percentile(v, 101) FROM odd`,
	`SELECT DISTINCT wind FROM scada`,
	`SELECT count(DISTINCT wind) FROM scada`,
	`SELECT top(v, 9) FROM odd`,
	`SELECT top(v, 2) * 2 FROM odd`,
	`SELECT integral(v), integral(v, 1h) FROM odd WHERE id::tag = 'a'`,
	`SELECT integral(v) FROM odd WHERE time < 3h GROUP BY time(30m), id`,
	`SELECT difference(v), mean(v) FROM odd`,
	`SELECT elapsed(v), elapsed(v, 1h) FROM odd ORDER BY time DESC`,
	`SELECT cumulative_sum(*) FROM odd`,
	`SELECT v FROM odd WHERE v = 0`,
	`SELECT v FROM odd WHERE w != 1`,
	`SELECT v FROM odd WHERE nosuch != 1`,
	`SELECT v FROM odd WHERE 2 < v AND v < w + 11`,
	`SELECT v FROM odd WHERE v = v`,
	`SELECT ln(v - 3), sqrt(v - 2), asin(v), pow(v + 1, -1) FROM odd`,
	`SELECT * FROM (SELECT v, w FROM odd)`,
	`SELECT * FROM (SELECT max(v) FROM odd GROUP BY id) GROUP BY id`,
	`SELECT max(x) FROM (SELECT v * 2 AS x FROM odd) GROUP BY id`,
	`SELECT sum(top) FROM (SELECT top(v, 2) FROM odd)`,
	`SELECT nosuch FROM (SELECT v FROM odd)`,
}

// valueCondition returns conditions that end in AND, or nothing.
func valueCondition(rng *rand.Rand) string {
	one := func() string {
		return pick(rng, `"power" > 100`, `power <= 73.5`, `wind = 3`, `wind != 0`, `wind::field >= 5`, `power / 30 < wind`, `150 < power`,
			`sqrt(wind) > 1.5`, `wind % 2 = 1`, `nosuch > 1 OR wind < 2`)
	}
	return pick(rng, "", "", "", "("+one()+") AND ", "("+one()+") AND ", "("+one()+") AND ("+one()+") AND ", "("+one()+" OR "+one()+") AND ",
		"("+one()+" OR site = 'south') AND ", "(turbine =~ /[08]/ AND wind > 2 OR site != 'north' AND power > 120) AND ")
}

func reducerCall(rng *rand.Rand, field string) string {
	name := pick(rng, "count", "sum", "mean", "min", "max", "last", "spread", "stddev", "stddev", "median", "median", "percentile", "percentile")
	if name == "percentile" { // InfluxDB stops at a window with too few points for a lower one
		field += pick(rng, ", 95", ", 50", ", 62.5")
	}
	return name + "(" + field + ")"
}

func stageCall(rng *rand.Rand, of string) string {
	return fmt.Sprintf(pick(rng, "difference(%s)", "non_negative_difference(%s)", "derivative(%s)", "derivative(%s, 1h)", "non_negative_derivative(%s, 10s)",
		"cumulative_sum(%s)", "moving_average(%s, 2)", "moving_average(%s, 5)", "elapsed(%s, 1s)"), of)
}

func mathCall(rng *rand.Rand, of string) string {
	return fmt.Sprintf(pick(rng, "%s", "%s", "%s", "%s", "%s", "%s / 1000", "abs(%s * 1.0)", "sqrt(%s)", "sin(%s / 100)", "cos(%s / 50) + 1", "tan(%s / 1000000)", "atan(%s)",
		"atan2(%s, 50)", "asin(%s / 500)", "acos(%s / 500)", "exp(%s / 1000)", "pow(%s, 2)", "pow(%s, 3) / 100000"), of)
}

// functionStatement returns a statement with the functions, conditions or subquery that go beyond stored summaries. It avoids the cases that
// docs/reference/influxql.md lists as different, and those where InfluxDB's answer depends on the order of equal values or times.
func functionStatement(rng *rand.Rand) string {
	field := func() string { return pick(rng, `"power"`, `"wind"`) }
	during, where := timeRange(rng), pick(rng, "", "", `site = 'north' AND `, `turbine !~ /1/ AND `)+valueCondition(rng)
	every := pick(rng, "20m", "1h", "1h", "6h", "1d")
	tags := pick(rng, "", ", turbine", ", site", ", *")
	fill := pick(rng, "", "", " fill(none)", " fill(0)", " fill(previous)", " fill(linear)")
	order := pick(rng, "", "", "", " ORDER BY time DESC")
	limit := pick(rng, "", "", "", " LIMIT 7", " LIMIT 3 OFFSET 2")
	zone := pick(rng, "", "", " tz('Europe/Berlin')", " tz('Asia/Kolkata')")
	windows := " GROUP BY time(" + every + ")" + tags
	from := func(columns, rest string) string {
		return "SELECT " + columns + " FROM scada WHERE " + where + during + rest
	}
	some := func(column func() string) string {
		return strings.Join([]string{column(), column(), column()}[rng.IntN(3):], ", ")
	}
	switch rng.IntN(12) {
	case 0, 1:
		columns := some(func() string { return mathCall(rng, reducerCall(rng, field())) })
		if order == "" { // backwards, InfluxDB miscounts
			columns += pick(rng, "", ", count(distinct(wind))")
		}
		return from(columns, windows+fill+order+limit+zone)
	case 2:
		return from(reducerCall(rng, "power")+", stddev(wind)", pick(rng, "", " GROUP BY site", " GROUP BY *"))
	case 3, 4:
		return from(some(func() string {
			inner := pick(rng, "mean", "max", "last", "count", "median") + "(" + field() + ")"
			return pick(rng, stageCall(rng, inner), stageCall(rng, inner)+" * 8", "cumulative_sum("+stageCall(rng, inner)+")", inner)
		}), windows+fill+order+limit+zone)
	case 5:
		return from(some(func() string { return stageCall(rng, field()) }), " GROUP BY *"+order+limit)
	case 6: // InfluxDB sends each group's last integral out of order, joins across a condition on values, and has no rows for empty windows
		where = pick(rng, "turbine = 'T0' AND ", "turbine = 'T12' AND ")
		return from(some(func() string { return "integral(" + field() + pick(rng, ")", ", 1h)", ", 1h) / 1000") }),
			pick(rng, " GROUP BY *"+limit, " GROUP BY time("+every+"), *"+pick(rng, "", " fill(0)"))+zone)
	case 7:
		column := pick(rng, "top(power, 3)", "bottom(power, 1)", "top(power, turbine, 2)", "bottom(power, site, turbine, 4)", "distinct(wind)")
		return from(column, pick(rng, "", " GROUP BY site", windows)+zone)
	case 8:
		return from(some(func() string {
			return pick(rng, mathCall(rng, field()), "round(power)", "floor(power / 7)", "ceil(power)", "ln(power)", "log(power, 3)", "log2(wind + 1)", "log10(power)")
		}), " GROUP BY *"+order+pick(rng, limit, " LIMIT 1"))
	}
	return subqueryStatement(rng, where, during, pick(rng, "", "", " fill(none)", " fill(0)")+order+limit)
}

func subqueryStatement(rng *rand.Rand, where, during, tail string) string {
	where = strings.TrimSuffix(" WHERE "+where+pick(rng, "", "", during+" AND "), " AND ")
	where = strings.TrimSuffix(where, " WHERE ")
	inner := fmt.Sprintf(pick(rng,
		"SELECT mean(power) AS p FROM scada%s GROUP BY time(1h), turbine, site",
		"SELECT last(wind) * 2 AS p FROM scada%s GROUP BY time(20m), * fill(0)",
		"SELECT max(power) AS p, count(wind) FROM scada%s GROUP BY *",
		"SELECT non_negative_derivative(max(power), 1h) AS p FROM scada%s GROUP BY time(30m), *",
		"SELECT non_negative_difference(power) AS p FROM scada%s GROUP BY *",
		"SELECT power * 3 AS p FROM scada%s"), where)
	filter := pick(rng, "", "", "p > 7.001 AND ", "p < 120.001 AND p > 1.001 AND ")
	if strings.Contains(inner, "GROUP BY") {
		filter += pick(rng, "", "", "site = 'north' AND ")
	}
	outer := reducerCall(rng, "p") + pick(rng, "", " / 2, count(p)")
	if !strings.Contains(inner, "non_negative") { // InfluxDB would let that read a window more
		outer = pick(rng, outer, outer, "cumulative_sum(sum(p))", "difference(mean(p))")
	}
	groups := pick(rng, "", "", ", site")
	if strings.Contains(inner, "fill") || strings.Contains(inner, "count") { // InfluxDB goes wrong where it interleaves such groups
		groups = ", site, turbine"
	}
	return fmt.Sprintf("SELECT %s FROM (%s) WHERE %s%s GROUP BY time(%s)%s%s", outer, inner, filter, during,
		pick(rng, "1h", "6h", "1d"), groups, tail)
}
