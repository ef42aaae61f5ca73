package sqltest

import (
	"fmt"
	"slices"
	"strings"
)

// These queries raise no error, and have one right answer: whatever picks among rows does so in an order of all their columns.

// relation is something to select from.
type relation struct {
	sql    string
	fields []field
}

// query is a SELECT, whose columns are c1, c2 and so on.
type query struct {
	sql     string
	letters []byte
}

// queryLetters are the types of a query's columns, the commoner ones several times.
const queryLetters = "ffftttzzilnbd"

// aggregates has the aggregates of each type. Those of floats take operands whose sums are exact.
var aggregates = map[byte]string{
	'f': "sum($f); min($f); max($f); sum($f); first($f, $z); last($f, $z)",
	'l': "count(*); count($f); count($t); sum($i)",
	'n': "sum($l); sum($n); max($n); round(avg($i), 3)",
	'i': "min($i); max($i)",
	't': "min($t); max($t); first($t, $l); last($t, $z)",
	'z': "min($z); max($z)",
	'd': "min($d)",
	'b': "bool_and($b); bool_or($b)",
}

// Query makes a statement with joins, groups, windows, subqueries and the like. The tables must be Measurements.
func (g *Generator) Query() Statement {
	g.names = 0
	q := g.query(2, nil, true)
	s := Statement{Text: q.sql, Zone: pick(g.r, Zones), Loose: true}
	if s.Ordered = g.chance(40); s.Ordered {
		s.Text = fmt.Sprintf("SELECT * FROM (%s) q %s", q.sql, g.orderAndLimit(len(q.letters)))
	}
	return s
}

// Report makes a statement of the kind that a cluster can answer a part of: conditions on times, labels and fields,
// and aggregates of fields by labels and windows. The tables must be Measurements.
func (g *Generator) Report() Statement {
	const (
		label      = "site; turbine"
		number     = "power; wind"
		conditions = "time $C $M; $M $C time; time BETWEEN $M AND $M; time >= timestamptz $M - $v; time_ns $C 1711846800000000000; time_ns $C 1730610000000000001;" +
			"@L $C $T; @L = $T; @L IN ($T, $T); @L NOT IN ($T, $T); @L LIKE $L; @L ~ $R; @L IS NULL; @L IS NOT NULL; lower(@L) = $T; (@L = $T OR @L = $T);" +
			"@N $C $N; @N IS NOT NULL; @N IS NULL; NOT (@N $C $N AND @N $C $N); (@N $C $N OR @N $C $N); (@N $C $N OR @L = $T); @N $C @N; @N BETWEEN $N AND $N; status $C $T"
		keys  = "@L; @L; date_bin($W, time, $O); date_trunc($U, time); date_trunc($U, time, $Z); upper(@L); time::date"
		calls = "count(@N); sum(@N); avg(@N); min(@N); max(@N); first(@N, time); last(@N, time); first(@N, time_ns); last(@N, time_ns); count(*); count(status);" +
			"last(status, time); max(time); max(@N) - min(@N); sum(@N * 2); count(@N) FILTER (WHERE @N $C $N)"
	)
	some := func(choices string, least, most int) (items []string) {
		for range least + g.r.IntN(most-least+1) {
			item := g.oneOf(choices)
			for strings.Contains(item, "@") {
				item = strings.Replace(strings.Replace(item, "@L", g.oneOf(label), 1), "@N", g.oneOf(number), 1)
			}
			items = append(items, g.fill(item, nil, 0))
		}
		return items
	}
	from := " FROM " + pick(g.r, g.tables).Name + clause(" WHERE ", some(conditions, 0, 3), " AND ")
	var targets []string
	var sql string
	switch g.r.IntN(8) {
	case 0:
		targets = some("time; time_ns; @L; @N; @N; status", 1, 4)
		sql = "SELECT " + strings.Join(targets, ", ") + from
	case 1:
		targets = some(label, 1, 2)
		sql = "SELECT DISTINCT " + strings.Join(targets, ", ") + from
	default:
		groups := some(keys, 0, 2)
		targets = append(slices.Clone(groups), some(calls, 1, 3)...)
		sql = "SELECT " + strings.Join(targets, ", ") + from + clause(" GROUP BY ", groups, ", ")
		if g.chance(15) {
			sql += " HAVING " + some("count(@N) > 1; max(@N) $C $N", 1, 1)[0]
		}
	}
	s := Statement{Text: sql, Zone: pick(g.r, Zones), Loose: true, Ordered: g.chance(30)}
	if s.Ordered {
		s.Text += " " + g.orderAndLimit(len(targets))
	}
	return s
}

// FilteredReport makes a report by windows, and filters on their times: in HAVING, around it, or before it is grouped.
func (g *Generator) FilteredReport() Statement {
	const (
		keys = "date_bin($W, time, $O); date_trunc($U, time); date_trunc($U, time); date_trunc($U, time, $Z); time::date;" +
			"date_trunc($U, time AT TIME ZONE $Z); (time AT TIME ZONE $Z)::date"
		tests = "@K $C @M; @K $C @M; @M $C @K; @K BETWEEN @M AND @M; @K IN (@M, @M, @M); @K NOT IN (@M, @M); NOT (@K < @M OR @K > @M);" +
			"(@K = @M OR @K $C @M); (@K $C @M OR turbine = $T); @K::date $C @M; extract(dow FROM @K) < 5; @K IS NOT NULL"
		moments = "$M; $M; '2024-01-01'; '2024-03-01'; '2024-03-25'; '2024-03-30'; '2024-03-31'; '2024-04-01'; '2024-10-01'; '2024-11-01'; '2024-11-03'; '2024-11-04'"
	)
	key, test := g.fill(g.oneOf(keys), nil, 0), g.oneOf(tests)
	for strings.Contains(test, "@M") {
		test = strings.Replace(test, "@M", g.oneOf(moments), 1)
	}
	test = g.fill(test, nil, 0)
	report := fmt.Sprintf("SELECT turbine, %s AS k, sum(power), max(wind) FROM %s", key, pick(g.r, g.tables).Name)
	ofKey := strings.ReplaceAll(test, "@K", "("+key+")")
	return Statement{Zone: pick(g.r, Zones), Loose: true, Text: pick(g.r, []string{
		"SELECT * FROM (" + report + " GROUP BY 1, 2) r WHERE " + strings.ReplaceAll(test, "@K", "k"),
		report + " GROUP BY 1, 2 HAVING " + ofKey,
		report + " WHERE " + ofKey + " GROUP BY 1, 2",
	})}
}

func clause(keyword string, items []string, between string) string {
	if len(items) == 0 {
		return ""
	}
	return keyword + strings.Join(items, between)
}

func (g *Generator) name() string {
	g.names++
	return fmt.Sprint("r", g.names)
}

func (g *Generator) direction() string { return g.oneOf("; ; DESC; NULLS FIRST; DESC NULLS LAST") }

func (g *Generator) orderAndLimit(width int) string {
	var keys []string
	for _, i := range g.r.Perm(width) {
		keys = append(keys, fmt.Sprint(i+1, " ", g.direction()))
	}
	return "ORDER BY " + strings.Join(keys, ", ") + " " + g.oneOf("; ; LIMIT 1; LIMIT 5; LIMIT 5; LIMIT 3 OFFSET 2; OFFSET 1; LIMIT 20; LIMIT 0; FETCH FIRST 9 ROWS ONLY")
}

func (g *Generator) table() relation {
	t, name := pick(g.r, g.tables), g.name()
	return relation{t.Name + " " + name, fieldsOf(t, name+".")}
}

func (g *Generator) derived(q query, prefix string) relation {
	name := g.name()
	r := relation{sql: fmt.Sprintf("%s(%s) %s", prefix, q.sql, name)}
	for i, letter := range q.letters {
		r.fields = append(r.fields, field{fmt.Sprint(name, ".c", i+1), letter})
	}
	return r
}

func (g *Generator) relation(depth int, outer []field) relation {
	if depth <= 0 || g.chance(35) {
		return g.table()
	}
	left := g.table()
	if g.chance(60) {
		if left = g.derived(g.query(depth-1, outer, false), ""); g.chance(50) {
			return left
		}
	}
	kind := g.oneOf("JOIN; JOIN; LEFT JOIN; RIGHT JOIN; FULL JOIN")
	right := g.table()
	if lateral := g.chance(20) && !strings.ContainsAny(kind[:1], "RF"); lateral {
		right = g.derived(g.block(0, left.fields, g.letters(), false), "LATERAL ")
	} else if g.chance(50) {
		right = g.derived(g.query(depth-1, outer, false), "")
	}
	both := slices.Concat(left.fields, right.fields)
	on := g.link(left.fields, right.fields)
	switch letter := g.letterOf("tfz"); g.r.IntN(6) {
	case 0:
		on += " AND " + g.expr('b', both, 1)
	case 1:
		on += " AND " + g.link(both, both)
	case 2:
		on += " AND " + g.bounded(letter, both)
	}
	return relation{fmt.Sprintf("%s %s %s ON %s", left.sql, kind, right.sql, on), both}
}

// bounded compares a field with a constant.
func (g *Generator) bounded(letter byte, fields []field) string {
	return g.column(letter, fields) + g.fill(" $C $"+string(letter), nil, 0)
}

// link equates a field of each list, if they have a type in common.
func (g *Generator) link(x, y []field) string {
	for _, i := range g.r.Perm(len(x)) {
		if slices.ContainsFunc(y, func(f field) bool { return f.letter == x[i].letter }) {
			return x[i].name + " = " + g.column(x[i].letter, y)
		}
	}
	return "true"
}

func (g *Generator) letters() (letters []byte) {
	for range 1 + g.r.IntN(4) {
		letters = append(letters, g.letterOf(queryLetters))
	}
	return letters
}

// query makes any query. Only the last one of a statement may have values that are rounded.
func (g *Generator) query(depth int, outer []field, last bool) query {
	letters := g.letters()
	q := g.block(depth, outer, letters, last)
	switch g.r.IntN(10) {
	case 0:
		q.sql = fmt.Sprintf("(%s) %s (%s)", q.sql, g.oneOf("UNION; UNION ALL; INTERSECT; INTERSECT ALL; EXCEPT; EXCEPT ALL"), g.block(depth-1, outer, letters, last).sql)
	case 1:
		q.sql += " " + g.orderAndLimit(len(letters))
	case 2:
		name := g.name()
		x, y := g.derived(query{"TABLE " + name, letters}, ""), g.derived(query{"SELECT * FROM " + name, letters}, "")
		if g.chance(50) && outer == nil {
			x = relation{fmt.Sprintf("%s LEFT JOIN %s ON %s", x.sql, y.sql, g.link(x.fields, y.fields)), slices.Concat(x.fields, y.fields)}
		}
		q.sql = fmt.Sprintf("WITH %s AS (%s) %s", name, q.sql, g.selectFrom(x, 0, outer, letters, last).sql)
	}
	return q
}

func (g *Generator) block(depth int, outer []field, letters []byte, last bool) query {
	return g.selectFrom(g.relation(depth, outer), depth, outer, letters, last)
}

func (g *Generator) selectFrom(from relation, depth int, outer []field, letters []byte, last bool) query {
	var where, groups, targets []string
	if outer != nil && g.chance(80) {
		where = append(where, g.link(from.fields, outer))
	}
	if g.chance(20) {
		where = append(where, g.bounded(g.letterOf("tfz"), from.fields))
	}
	if g.chance(30) {
		where = append(where, g.expr('b', slices.Concat(from.fields, outer), 2))
	}
	if depth > 0 && g.chance(20) {
		where = append(where, g.subqueryTest(from.fields))
	}
	kind, having := g.oneOf("plain; plain; distinct; grouped; grouped; windowed"), ""
	for i, letter := range letters {
		e := g.expr(letter, from.fields, g.r.IntN(3))
		switch {
		case kind == "grouped" && i < len(letters)-1 && g.chance(60):
			groups = append(groups, fmt.Sprint(i+1))
		case kind == "grouped":
			e = g.aggregate(letter, from.fields, last)
		case kind == "windowed" && i == len(letters)-1:
			e = g.windowCall(letter, from.fields, last)
		case depth > 0 && g.chance(8):
			inner := g.table()
			e = fmt.Sprintf("(SELECT %s FROM %s WHERE %s)", g.aggregate(letter, inner.fields, last), inner.sql, g.link(inner.fields, from.fields))
		}
		targets = append(targets, fmt.Sprint(e, " AS c", i+1))
	}
	if kind == "grouped" && g.chance(25) {
		having = " HAVING " + g.aggregate('f', from.fields, false) + g.fill(" $C $N", nil, 0)
	}
	head := "SELECT "
	if kind == "distinct" {
		head += "DISTINCT "
	}
	sql := head + strings.Join(targets, ", ") + " FROM " + from.sql + clause(" WHERE ", where, " AND ") + clause(" GROUP BY ", groups, ", ") + having
	if len(letters) > 1 && g.chance(5) {
		keys := g.derived(query{sql, letters}, "")
		sql = fmt.Sprintf("SELECT * FROM (SELECT DISTINCT ON (c1) * FROM %s ORDER BY %s) %s", keys.sql, g.totalOrder(keys.fields), g.name())
	}
	return query{sql, letters}
}

func (g *Generator) subqueryTest(fields []field) string {
	var outer []field
	if g.chance(60) {
		outer = fields
	}
	letter := g.letterOf("ftz")
	if g.chance(25) {
		row := g.column('t', fields) + ", " + g.column(letter, fields)
		return fmt.Sprintf("(%s) %s (%s)", row, g.oneOf("IN; NOT IN"), g.block(0, outer, []byte{'t', letter}, false).sql)
	}
	q := g.block(0, outer, []byte{letter}, false).sql
	if g.chance(30) {
		return g.oneOf("EXISTS; NOT EXISTS") + " (" + q + ")"
	}
	return g.column(letter, fields) + " " + g.fill(g.oneOf("IN; NOT IN; $C ANY; $C ALL"), nil, 0) + " (" + q + ")"
}

func (g *Generator) plainAggregate(letter byte, fields []field, last bool) string {
	choices := aggregates[letter]
	if last && letter == 'f' {
		choices += "; avg($f); avg($f)"
	}
	call := g.fill(g.oneOf(choices), fields, g.r.IntN(2))
	if !strings.HasPrefix(call, "round") && g.chance(15) {
		call += " FILTER (WHERE " + g.expr('b', fields, 1) + ")"
	}
	return call
}

func (g *Generator) aggregate(letter byte, fields []field, last bool) string {
	if x := g.column('t', fields); letter == 't' && g.chance(25) {
		return fmt.Sprintf("string_agg(%s%s, '/' ORDER BY %s %s)", g.oneOf("; DISTINCT")+" ", x, x, g.direction())
	}
	if special := map[byte]string{
		'l': "count(DISTINCT $t); count(DISTINCT $f)",
		'f': "sum(DISTINCT $f); percentile_cont(0.5) WITHIN GROUP (ORDER BY $f); mode() WITHIN GROUP (ORDER BY $f)",
		'z': "percentile_disc(0.9) WITHIN GROUP (ORDER BY $z)",
	}[letter]; special != "" && g.chance(20) {
		return g.fill(g.oneOf(special), fields, 0)
	}
	return g.plainAggregate(letter, fields, last)
}

func (g *Generator) totalOrder(fields []field) string {
	var keys []string
	for _, f := range fields {
		keys = append(keys, f.name+" "+g.direction())
	}
	return strings.Join(keys, ", ")
}

func (g *Generator) windowCall(letter byte, fields []field, last bool) string {
	frame := func(unit, offsets string) string {
		bounds := strings.Split(fmt.Sprintf("UNBOUNDED PRECEDING;%s PRECEDING;CURRENT ROW;%s FOLLOWING;UNBOUNDED FOLLOWING", g.oneOf(offsets), g.oneOf(offsets)), ";")
		start := g.r.IntN(4)
		end := strings.Fields(bounds[max(1, start+g.r.IntN(5-start))])
		if end[0] != "UNBOUNDED" && end[0] != "CURRENT" {
			end = []string{g.oneOf(offsets), end[len(end)-1]}
		}
		return fmt.Sprintf(" %s BETWEEN %s AND %s", unit, bounds[start], strings.Join(end, " "))
	}
	call, window := g.plainAggregate(letter, fields, last), ""
	if strings.HasPrefix(call, "round") {
		call = g.fill("sum($n)", fields, 0)
	}
	if g.chance(70) {
		window = "PARTITION BY " + pick(g.r, fields).name
	}
	switch key := g.letterOf("fz"); g.r.IntN(5) {
	case 0:
	case 1:
		window += " ORDER BY " + g.column(key, fields) + " " + g.direction() + frame("RANGE", map[byte]string{'f': "0; 1; 2.5; 20", 'z': "'1 hour'; '1 day'; '10 minutes'"}[key])
	case 2:
		if window += " ORDER BY " + pick(g.r, fields).name + " " + g.direction(); g.chance(50) {
			window += frame("GROUPS", "0; 1; 2")
		}
		if letter == 'l' && g.chance(60) {
			call = g.oneOf("rank(); dense_rank()")
		}
	default:
		if window += " ORDER BY " + g.totalOrder(fields); g.chance(70) {
			window += frame("ROWS", "0; 1; 3")
		}
		if g.chance(50) {
			own := map[byte]string{'l': "; row_number(); row_number()", 'i': "; ntile(3); ntile(100)"}[letter]
			call = g.fill(strings.ReplaceAll(g.oneOf("lag($x); lead($x, 2); lag($x, 1, $x); first_value($x); last_value($x); nth_value($x, 2)"+own), "$x", "$"+string(letter)), fields, 0)
		}
	}
	return call + " OVER (" + window + ")"
}
