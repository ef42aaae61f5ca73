package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Europe and North America change their clocks in the ten days after each of these.
var seasons = []time.Time{time.Date(2024, 3, 26, 0, 0, 0, 0, time.UTC), time.Date(2024, 10, 25, 0, 0, 0, 0, time.UTC)}

// Some of the farm's devices lack a tag, and some values begin with others, which decides the order for SLIMIT.
var farmDevices = []string{
	"scada,site=north,turbine=T0", "scada,site=south,turbine=T4", "scada,site=north,turbine=T8", "scada,site=south,turbine=T12",
	"scada,site=north-east,turbine=T1", "scada,turbine=T2", "scada,site=west", "scada", `met\ mast,site=north,turbine=M\,1`, `met\ mast,height=80`,
}

// farmLines returns a season of the farm, with outages, ties, and fields that some devices lack.
func farmLines(rng *rand.Rand, from time.Time) string {
	var lines strings.Builder
	for i, device := range farmDevices {
		for minute := 0; minute < 10*24*60; minute += 10 {
			if rng.IntN(150) == 0 {
				minute += 10 * rng.IntN(200)
				continue
			}
			fields := fmt.Sprintf("power=%.2f", 100+50*rng.NormFloat64())
			if i != 2 && i != 7 && rng.IntN(4) > 0 {
				fields += fmt.Sprintf(",wind=%d", rng.IntN(9)%8)
			}
			fmt.Fprintf(&lines, "%s %s %d\n", device, fields, from.Add(time.Duration(minute)*time.Minute+time.Duration(i/3)*time.Second).UnixNano())
		}
	}
	return lines.String()
}

// oddLines has times before 1970, a name that is both a tag and a field, and values at the ends of float64.
const oddLines = `odd,id=a v=1,id=7 -7200000000000
odd,id=a v=4 -1500000001
odd,id=b v=-0.0,w=1e300 0
odd,id=a v=10,w=1e-300 5400000000000
odd,id=b\ c\=d v=2.5 5400000000001
`

// oddStatements are forms that the generator does not make.
var oddStatements = []string{
	`SELECT * FROM odd`,
	`SELECT * FROM odd GROUP BY *`,
	`SELECT id, v FROM odd`,
	`SELECT id::tag, id::field FROM odd`,
	`SELECT id::tag FROM odd`,
	`SELECT *::tag, v FROM odd`,
	`SELECT *, v FROM odd`,
	`SELECT v AS time2, time AS t FROM odd`,
	`SELECT v, id::tag FROM odd GROUP BY id`,
	`SELECT v FROM odd GROUP BY v`,
	`SELECT v FROM odd GROUP BY id, id`,
	`SELECT v FROM odd SLIMIT 1`,
	`SELECT v FROM odd WHERE time = 0`,
	`SELECT v FROM odd WHERE time < 0`,
	`SELECT v FROM odd WHERE time > -2s AND time <= 90m`,
	`SELECT v FROM odd WHERE id::tag = 'a' AND 1 = 1`,
	`SELECT v FROM odd WHERE id::tag = 'a' OR false`,
	`SELECT v FROM odd WHERE id::tag =~ //`,
	`SELECT v FROM odd WHERE id::tag !~ //`,
	`SELECT v + w, v / 0, v % 0, 2 * (1 + 1) * v FROM odd`,
	`SELECT v + nosuch FROM odd`,
	`SELECT w, v FROM odd LIMIT 1`,
	`SELECT w, v FROM odd ORDER BY time DESC LIMIT 1`,
	`SELECT max(v) FROM odd`,
	`SELECT max(v), max(v) FROM odd`,
	`SELECT max(v) + max(v) FROM odd`,
	`SELECT max(v) * 2 FROM odd WHERE time > -1h`,
	`SELECT max(*) FROM odd`,
	`SELECT max(/^v/) FROM odd`,
	`SELECT max(v), max(nosuch) FROM odd`,
	`SELECT MEAN(v), Count(v) FROM odd`,
	`SELECT count(id) FROM odd`,
	`SELECT count(v) / 0, count(v) % 0, count(v) / 2, count(v) * 1.5 FROM odd`,
	`SELECT count(w), count(v) FROM odd GROUP BY id`,
	`SELECT count(v) FROM odd LIMIT 1 OFFSET 1`,
	`SELECT count(v) FROM odd WHERE time > 100h AND time < 200h GROUP BY time(10h)`,
	`SELECT sum(v) FROM odd WHERE time < 3h GROUP BY time(1h)`,
	`SELECT sum(v), sum(w) FROM odd WHERE time < 3h GROUP BY time(1h), id fill(0)`,
	`SELECT count(v), count(w) FROM odd WHERE time < 3h GROUP BY time(1h), id`,
	`SELECT sum(v) FROM odd WHERE time < 3h GROUP BY time(1h) ORDER BY time DESC`,
	`SELECT sum(v) FROM odd WHERE time < 3h GROUP BY time(1h) tz('Asia/Kolkata')`,
	`SELECT sum(v) FROM odd WHERE time > -3h AND time < 3h GROUP BY time(20m) fill(linear)`,
	`SELECT sum(v) FROM odd WHERE time > -3h AND time < 3h GROUP BY time(20m) fill(linear) tz('UTC')`,
	`SELECT sum(v) FROM odd WHERE time > -3h AND time < 3h GROUP BY time(1h) OFFSET 2`,
	`SELECT sum(v) FROM odd WHERE time > 0 GROUP BY time(520w) fill(none)`,
	`SELECT sum(v) FROM odd WHERE time > 0 GROUP BY time(520w)`,
	`SELECT sum(v) FROM odd WHERE time = 0 GROUP BY time(1h)`,
	`SHOW SERIES FROM odd`,
	`SHOW SERIES FROM odd WHERE id::tag = 'a'`,
	`SHOW SERIES LIMIT 4 OFFSET 3`,
	`SHOW FIELD KEYS FROM odd LIMIT 1 OFFSET 1`,
	`SHOW FIELD KEYS LIMIT 1`,
	`SHOW TAG KEYS FROM odd`,
	`SHOW TAG VALUES WITH KEY = id`,
	`SHOW TAG VALUES WITH KEY = nosuch`,
	`SHOW TAG VALUES WITH KEY = site WHERE turbine = 'T0' OR turbine = 'T4' AND time > now() - 12h`,
	`SHOW MEASUREMENTS OFFSET 1`,
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func anyStatement(rng *rand.Rand) string {
	if rng.IntN(8) == 0 {
		return showStatement(rng)
	}
	if rng.IntN(2) == 0 {
		return functionStatement(rng)
	}
	return selectStatement(rng)
}

// tagCondition returns conditions that end in AND, or nothing.
func tagCondition(rng *rand.Rand) string {
	one := func() string {
		return pick(rng, `"site"::tag = 'north'`, `"turbine"::tag =~ /^(T0|T8)$/`, `turbine = 'T4'`, `site != 'south'`, `site = ''`, `turbine != ''`,
			`turbine !~ /1/`, `site =~ /th/`, `site =~ /^$|west/`, `turbine =~ /.*/`, `"nosuch"::tag <> 'x'`)
	}
	return pick(rng, "", "", "", one()+" AND ", one()+" AND ", "("+one()+" OR "+one()+") AND ", one()+" OR "+one()+" AND ",
		one()+" OR "+one()+" AND "+one()+" AND ")
}

func sources(rng *rand.Rand) string {
	return pick(rng, `"scada"`, `"scada"`, `"scada"`, `"autogen"."scada"`, `farm.."met mast"`, `/a/`, `scada, "met mast"`)
}

// showStatement returns a statement such as Grafana's completion and variables send.
func showStatement(rng *rand.Rand) string {
	from := pick(rng, "", " FROM "+sources(rng))
	where := ""
	if tags := tagCondition(rng); tags != "" {
		where = " WHERE " + strings.TrimSuffix(tags, " AND ")
	}
	during := pick(rng, where, " WHERE "+tagCondition(rng)+pick(rng, "time > now() - 5200w", "time > now() - 5200w", "time > now() - 12h"))
	limit := pick(rng, "", "", " LIMIT 100", " LIMIT 2", " LIMIT 2 OFFSET 1")
	return pick(rng,
		"SHOW TAG VALUES"+from+" WITH KEY "+pick(rng, `= "turbine"`, `= "site"`, `!= "site"`, `IN (site, height)`, `=~ /i/`, `!~ /^s/`)+during+limit,
		"SHOW TAG KEYS"+from+during+limit,
		"SHOW SERIES"+from+where+limit,
		"SHOW FIELD KEYS"+from,
		"SHOW MEASUREMENTS"+pick(rng, "", " WITH MEASUREMENT =~ /(?i)CAD/", ` WITH MEASUREMENT = "met mast"`)+
			pick(rng, "", ` WHERE site = 'south'`, ` WHERE turbine =~ /M/ OR site = 'west'`)+limit)
}

func timeRange(rng *rand.Rand) string {
	start := pick(rng, seasons...).Add(time.Duration(rng.IntN(9*24*60)-600) * time.Minute)
	end := start.Add(time.Duration(rng.IntN(5*24*60)) * time.Minute)
	grafana := fmt.Sprintf("time >= %dms and time <= %dms", start.UnixMilli(), end.UnixMilli())
	return pick(rng, grafana, grafana, grafana,
		fmt.Sprintf("time > '%s' AND time < '%s'", start.Format(time.RFC3339), end.Format(time.RFC3339)),
		fmt.Sprintf("time >= '%s' AND time < '%s' + 1d", start.Format(time.DateTime), end.Format(time.DateOnly)),
		fmt.Sprintf("(%d < time AND time <= %ds - 10m)", start.UnixNano(), end.Unix()))
}

// selectStatement returns a statement such as Grafana's editor builds, or people write. It avoids the cases that docs/reference/influxql.md
// lists as different.
func selectStatement(rng *rand.Rand) string {
	call := func() string {
		return pick(rng, "count", "sum", "mean", "min", "max", "first", "last", "spread") + pick(rng, `("power")`, `("wind")`, `(wind::field)`)
	}
	during := timeRange(rng)
	groups := pick(rng, nil, nil, []string{`"turbine"::tag`}, []string{`"site"`}, []string{"*"}, []string{"turbine", "site"}, []string{"/^s/", "nosuch"})
	order := pick(rng, "", "", " ORDER BY time DESC")
	limit := pick(rng, "", "", "", " LIMIT 1", " LIMIT 7", " LIMIT 3 OFFSET 2")
	zone := pick(rng, "", "", " tz('Europe/Berlin')", " tz('America/New_York')", " tz('Asia/Kolkata')")
	var columns []string
	var fill string
	if rng.IntN(5) == 0 {
		columns = []string{pick(rng, `"power"`, `"wind", "power"`, "*", `power / 4, turbine, wind AS w`, `/^w/`, `"power" - "wind"`,
			`*::field`, `time, wind, site::tag`, `power, nosuch`, `wind, wind`, `-wind, 8 / wind`, `power % wind`)}
		// InfluxDB puts the rows of one time in no set order, so some may be cut off and others not.
		if limit != "" {
			groups = []string{"*"}
			during = pick(rng, during, "time < now()")
		}
	} else {
		for range 1 + rng.IntN(3) {
			columns = append(columns, pick(rng, call(), call(), call()+" / 100", call()+` AS "x y"`, call()+" - 2.5 * "+call(),
				"("+call()+" + 1) / count(wind)", "count(power) % 4", "mean(*)", "max(/^w/) AS top", "100 / min(wind)", "-"+call(),
				pick(rng, "sum(nosuch)", "count(nosuch)", "count(*)", "count(wind) / 4")))
		}
		if rng.IntN(4) == 0 {
			during = pick(rng, during, "time < now()")
			fill = pick(rng, "", "", " fill(none)", " fill(3)")
			// Without windows, InfluxDB takes any one of the series that share the first or last time.
			if list := strings.Join(columns, ""); strings.Contains(list, "first") || strings.Contains(list, "last") {
				groups = []string{"*"}
			}
		} else {
			// InfluxDB's windows overlap or shift where the clocks change near an edge or inside an offset.
			every, offset := pick(rng, "20m", "1h", "1h", "6h", "1d", "1d", "1w"), pick(rng, "", "", "", ", 5m", ", -7m")
			if !strings.Contains(zone, "Berlin") && !strings.Contains(zone, "York") {
				every, offset = pick(rng, every, every, "90m", "2h", "3h"), pick(rng, offset, offset, ", 6h", ", -50h", ", 4d")
			}
			groups = slices.Insert(groups, rng.IntN(len(groups)+1), "time("+every+offset+")")
			fill = pick(rng, "", " fill(null)", " fill(none)", " fill(0)", " fill(-1.5)", " fill(previous)", " fill(linear)")
		}
	}
	statement := fmt.Sprintf(`SELECT %s FROM %s WHERE %s%s`, strings.Join(columns, ", "), sources(rng),
		pick(rng, tagCondition(rng), tagCondition(rng), tagCondition(rng), "'south' != site AND "), during)
	if groups != nil {
		statement += " GROUP BY " + strings.Join(groups, ", ")
		limit += pick(rng, "", "", "", " SLIMIT 1", " SLIMIT 3", " SLIMIT 2 SOFFSET 1", " SLIMIT 2 SOFFSET 4")
	}
	return statement + fill + order + limit + zone
}
