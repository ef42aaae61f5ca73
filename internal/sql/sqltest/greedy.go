package sqltest

import (
	"fmt"
	"strings"
)

// Nested wraps a text so many times.
func Nested(open, inner, shut string, n int) string {
	return strings.Repeat(open, n) + inner + strings.Repeat(shut, n)
}

// Numbered repeats a format, which gets 0 and 1, then 1 and 2, and so on.
func Numbered(format string, n int) string {
	var all strings.Builder
	for i := range n {
		fmt.Fprintf(&all, format, i, i+1)
	}
	return all.String()
}

const (
	longTexts = "(SELECT g, repeat('x', 1000000) || g AS a FROM generate_series(1, 400) g LIMIT 2000) q"
	longText  = "(SELECT g, repeat('x', 1000000) || g AS a FROM generate_series(1, 1) g LIMIT 1) q"
)

// LargeStatements would each take hundreds of megabytes or more, if some part of the work were not counted.
// They read a Measurement that is named scada.
func LargeStatements() map[string]string {
	times := strings.Repeat
	return map[string]string{
		"a chain of steps": "WITH s0 AS (SELECT power AS p FROM scada)" +
			Numbered(", s%[2]d AS (SELECT CASE WHEN p > %[2]d THEN 0 ELSE p END AS p FROM s%[1]d)", 40) + " SELECT avg(p) FROM s40",
		"a ranking":             "SELECT max(length(a)) FROM scada JOIN (SELECT 'T1' AS t, a FROM " + longTexts + " LIMIT 1000) r ON turbine = t",
		"a join":                "SELECT max(length(a)) FROM (VALUES (1), (2)) v (n) JOIN " + longTexts + " ON n = sign(g)",
		"an expansion":          "SELECT max(length(a)) FROM (SELECT a, generate_series(1, 1) FROM " + longTexts + ") e",
		"conditions on a union": "SELECT * FROM (" + times("SELECT power p FROM scada UNION ALL ", 350) + "SELECT 1) u WHERE " + times("p"+times("+1", 60)+" > 0 AND ", 300) + "true",
		"many constants":        "SELECT " + Numbered("repeat('x', 1000000) || %d || %d, ", 1500) + "1",
		"a wide row":            "SELECT " + times("a, ", 1600) + "g FROM " + longText,
		"a wide key":            "SELECT count(*) FROM (SELECT DISTINCT ON (" + times("a, ", 1600) + "g) g FROM " + longText + ") d",
		"a wide set":            "SELECT 1 FROM (SELECT " + times("a, ", 1600) + "g FROM " + longText + " EXCEPT SELECT " + times("'', ", 1600) + "1) s",
		"a long array":          "SELECT ARRAY[" + times("a, ", 5000) + "a]::text FROM " + longText,
		"parts of long texts":   "SELECT left(a, 5), substr(a, 9, 3), rtrim(right(a, 9)) FROM " + longTexts + " ORDER BY -g",
		"parts of long arrays":  "SELECT (string_to_array(g || ',' || repeat('x', 100000), ','))[1] FROM generate_series(1, 4000) g ORDER BY 1",
		"growing extremes":      "SELECT g / 2, max(left(a, g % 2 * 1000000)) FROM " + longTexts + " GROUP BY 1",
		"texts in a window":     "SELECT length(string_agg(repeat('x', 1000), '') OVER (ORDER BY g)) FROM generate_series(1, 1500) g",
		"many nodes":            "WITH w0 AS (SELECT g FROM generate_series(1, 600) g)" + Numbered(", w%[2]d AS (SELECT "+times("g + 1, ", 30)+"g FROM w%[1]d OFFSET 0)", 900) + " TABLE w900",
		"a deep plan":           "EXPLAIN WITH w0 AS (SELECT 1)" + Numbered(", w%[2]d AS (TABLE w%[1]d"+times(" UNION SELECT 1", 100)+")", 50) + " TABLE w50",
		"many tokens":           "SELECT " + times("1,", 500_000) + "1",
		"a text in many parts":  "SELECT split_part(string_agg(repeat(',', 1000000), ''), ',', 2) FROM generate_series(1, 20)",
		"many instructions":     "SELECT 'a' ~ repeat('(?:[a-z]{99}){10}', 3000)",
		"many patterns":         "SELECT " + Numbered("status ~ (repeat('(?:[a-z]{99}){10}', 20) || %d || %d), ", 1500) + "1 FROM scada",
		"many groups":           "SELECT substring(repeat('a', 5000) FROM repeat('(a?)', 5000))",
		"a long bracket":        "SELECT 'a' ~ ('[' || repeat('b', 250000) || ']')",
		"numbers written out":   "SELECT ('[' || repeat('1e999,', 170000) || '1]')::jsonb",
		"an array written out":  "SELECT ('{' || repeat('1e999,', 170000) || '1}')::jsonb[]",
	}
}

// SlowStatements would each go on for long, if some part of the work did not look whether it must stop.
func SlowStatements() map[string]string {
	times := strings.Repeat
	const documents = "(SELECT ('[' || repeat('1,', 30000) || n || ']')::jsonb j FROM generate_series(1, 9) n OFFSET 0) d"
	return map[string]string{
		"conditions on a join":   "SELECT FROM scada a, scada b WHERE " + times("a.time=b.time AND a.power>0 AND ", 5000) + "true",
		"a repeated literal":     "SELECT " + Nested("(", "'["+times("1,", 50_000)+"1]'::jsonb IS NULL", " BETWEEN false AND true)", 14),
		"a long constant shown":  "EXPLAIN SELECT " + times("a || power || a, ", 1600) + "1 FROM (SELECT repeat('x', 1000000) a, power FROM scada) q",
		"many parts":             "SELECT g FROM generate_series(1, 1000000) g WHERE g IN (" + times("g*g-g*g,", 20_000) + "0)",
		"many comparisons":       "SELECT FROM (SELECT a, a || 'y' b FROM " + longTexts + " OFFSET 0) c WHERE " + times("a < b AND ", 10_000) + "true",
		"many searches":          "SELECT " + times("length(a) + strpos(a, 'xy'), ", 1600) + "1 FROM " + longTexts,
		"a long set to trim":     "SELECT length(btrim(repeat('é', 400000) || g, repeat('ü', 400000) || 'é')) FROM generate_series(1, 1000000) g",
		"replacing all":          "SELECT regexp_replace(repeat('a', 500000), 'a|a*b', '', 'g')",
		"a slow match":           "SELECT repeat('a', 1000000) ~ (repeat('(?:a?){99}', 60) || 'b')",
		"a slow LIKE":            "SELECT repeat('a', 1000000) LIKE repeat('%a', 3000) || 'b'",
		"documents in order":     "SELECT FROM generate_series(1, 300), " + documents + " ORDER BY j",
		"a sort in an aggregate": "SELECT mode() WITHIN GROUP (ORDER BY j) FROM generate_series(1, 300), " + documents,
		"many scans":             "SELECT count(*) FROM scada" + Numbered(" JOIN scada t%d_%d USING (time)", 390),
	}
}

// Greedy makes a statement of long texts, and of constructs that repeat or keep them. It reads no table.
func (g *Generator) Greedy() Statement {
	const (
		texts = "@ || @; repeat(@, #); left(@, #); right(@, #); lpad(@, #, @); replace(@, 'a', @); translate(@, @, @); btrim(@, @); reverse(@); md5(@); upper(@);" +
			"split_part(@, 'a', #); concat_ws(@, @, @); greatest(@, @); regexp_replace(@, @, @, 'g'); regexp_replace(@, 'a|a*b', @, 'g'); substring(@ FROM @);" +
			"(@ LIKE @)::text; (@ ~* @)::text; ARRAY[@, @]::text; string_to_array(@, 'a')::text; (string_to_array(@, 'b'))[1];" +
			"(SELECT string_agg(@ || n, @) FROM generate_series(1, #) n); (SELECT max(@ || n) FROM generate_series(1, #) n); ARRAY(SELECT @ FROM generate_series(1, #))::text"
		leaves = "a; a; a; 'a'; 'ab%'; 'é'; repeat('a', #); repeat('(a?)', #); repeat('b', #) || g"
		steps  = "SELECT g, @ AS a FROM $; SELECT g, @ AS a FROM $ ORDER BY a DESC; SELECT DISTINCT g, @ AS a FROM $; SELECT g % 7 AS g, max(@) AS a FROM $ GROUP BY 1;" +
			"SELECT g % # AS g, string_agg(@, '') AS a FROM $ GROUP BY 1; SELECT g, string_agg(a, '') OVER (ORDER BY g) AS a FROM $; SELECT g, lag(@::text) OVER () AS a FROM $;" +
			"SELECT x.g, y.a FROM $ x, $ y; SELECT x.g, y.a FROM $ x JOIN $ y USING (a); SELECT n AS g, a FROM $, generate_series(1, #) n; TABLE $ UNION ALL TABLE $;" +
			"TABLE $ EXCEPT SELECT 1, 'a'; SELECT g, u AS a FROM $, unnest(string_to_array(@, 'b')) u; SELECT * FROM $ WHERE @ IN (SELECT a FROM $); SELECT * FROM $ LIMIT #"
	)
	var fill func(form string, depth int) string
	fill = func(form string, depth int) string {
		var out strings.Builder
		for _, c := range form {
			switch {
			case c == '#':
				out.WriteString(g.oneOf("1; 3; 30; 1000; 1000; 30000; 300000"))
			case c == '@' && depth > 0 && g.chance(50):
				out.WriteString("(" + fill(g.oneOf(texts), depth-1) + ")")
			case c == '@':
				out.WriteString("(" + fill(g.oneOf(leaves), 0) + ")")
			default:
				out.WriteRune(c)
			}
		}
		return out.String()
	}
	text, n := fill("WITH s0 AS (SELECT g, repeat('a', #) || g AS a FROM generate_series(1, #) g)", 0), 1+g.r.IntN(5)
	for i := range n {
		text += fmt.Sprintf(", s%d AS (%s)", i+1, strings.ReplaceAll(fill(g.oneOf(steps), 2), "$", fmt.Sprint("s", i)))
	}
	return Statement{Text: fmt.Sprint(text, " SELECT max(length(a)) FROM s", n)}
}
