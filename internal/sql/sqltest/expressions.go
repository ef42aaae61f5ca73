package sqltest

import (
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/shardline/shardline/internal/sql/value"
)

// Each type has a letter: h, i and l for the integers, n for numeric, r and f for the floats, t for text, b for boolean,
// z and s for the timestamps with and without a zone, d for date and v for interval.
var letters = map[value.Type]byte{
	value.Int2: 'h', value.Int4: 'i', value.Int8: 'l', value.Numeric: 'n', value.Float4: 'r', value.Float8: 'f',
	value.Text: 't', value.Bool: 'b', value.Timestamptz: 'z', value.Timestamp: 's', value.Date: 'd', value.Interval: 'v',
}

// literals has the constants of each type, which semicolons divide. In a template, the capital letters name such lists too.
var literals = map[byte]string{
	'h': "2::int2; (-7)::int2",
	'i': "0; 1; 2; 3; (-1); 5; 10; 100",
	'l': "4::int8; 3000000000; 1711846800000000000",
	'n': "0.5; 2.50; (-1.5); 3.0; 0.001; 1e3; 12.125",
	'r': "1.5::real; 0.3::real",
	'f': "0.5::float8; 2::float8; (-3.25)::float8; 8::float8",
	't': "'T1'::text; 'north'::text; 'ok'::text; ''::text; 'a'::text; ','::text; 'T'::text",
	'b': "true; false",
	'z': "timestamptz '2024-03-31 01:00Z'; timestamptz '2024-11-03 00:30'; timestamptz '2024-03-31 00:00:00.000001Z'; timestamptz '2024-11-03 05:00Z'",
	's': "timestamp '2024-03-31 02:30'; timestamp '2024-11-03 01:30'",
	'd': "date '2024-03-31'; date '2024-11-03'",
	'v': "interval '1 day'; interval '90 minutes'; interval '1 month'; interval '-36 hours'; interval '1.5 seconds'",

	'C': "=; <>; <; <=; >; >=",
	'U': "'second'; 'minute'; 'hour'; 'day'; 'week'; 'month'; 'quarter'; 'year'",
	'E': "epoch; year; quarter; month; week; day; dow; isodow; doy; isoyear; hour; minute; second; milliseconds; microseconds",
	'W': "'10 minutes'; '1 hour'; '1 day'; '7 minutes'; '1 second'; '7 days'",
	'O': "'1970-01-01 00:00Z'; '2000-01-01 00:00Z'; '2024-01-01'; '2030-01-01 00:03Z'",
	'Z': "'UTC'; 'Europe/Oslo'; 'America/Havana'; 'Asia/Kathmandu'; '+03:00'",
	'L': `'T%'; '%1'; 't\_%'; '_1%'; '%o%'; 'ok'; '%'; 'a_b'; 'æ%'`,
	'R': `'^T[0-9]+$'; 'o(k|r)'; '\d'; '^[^a-m]'; 'a.b'; '^$'; '[[:upper:]]\w*'; 'e.b'; '\s$'; 't{1,2}'; '(\w+) (\w+)'`,
	'T': "'T1'; 'T2'; 'T10'; 'north'; 'south'; 'ok'; ''; 'Æ4'",
	'N': "0; 1; 3; 5.5; 10; 12.125; 50; (-1)",
	'M': "'2024-03-31 01:00Z'; '2024-03-30'; '2024-03-31 00:59:59.999999Z'; '2024-11-03 00:30'; '2024-11-03 05:00Z'; '2024-06-01'; '2024-11-04 12:00'",
	'F': `'YYYY-MM-DD HH24:MI:SS.US'; 'IYYY-"W"IW'; 'Dy DD Mon YY, HH12 AM'; 'Month Day Q DDD MS'; 'YYYYMMDD_HH24MI'; 'FMDay, FMDD FMMonth yyyy mm'; 'MON dy pm FMHH FMMI hh24'`,
	'Y': "int2; int4; int8; numeric; real; float8; text; varchar(3); numeric(6,2); bool; date; time; timestamp; timestamptz; interval",
}

// templates has the expressions of each type, in which $ and a letter is an operand, and $x one of the template's own type.
// Those after the bar can fail, or tell equal values apart, so their outcome depends on the order in which rows and conditions are taken.
var templates = map[byte]string{
	'h': "abs($h % 5::int2) | ($h + $h); ($h * $h); ($h / $h); (- $h); $i::int2; $f::int2; ($h << 3); ($h & $h)",
	'i': "($i % 100 + $i % 100); ($i % 100 * 3); ($i / 2); ($i % 7); length($t); position($t in $t); ($d - $d); $b::int; ascii($t); width_bucket($f, 0, 50, 5); ($i & 6)" +
		" | ($i + $i); ($i - $h); ($i * $i); ($i / $i); mod($i, $i); (- $i); abs($i); $f::int; $n::int; $l::int; $t::int; ($i >> 2); (~ $i); octet_length($t);" +
		"width_bucket($n, $n, $n, $i); width_bucket($f, $f, $f, $i); cardinality(string_to_array($t, $t)); array_position(ARRAY[$t, $t], $t)",
	'l': "($l / 1000); ($l % 1000 + $i); $i::int8 | ($l + $l); ($l - $i); ($l * $l); ($l / $l); ($l % $i); (- $l); $f::int8; $n::int8; $r::int8",
	'n': "($n + $n); ($n - $i); ($n * $n); round($n, 1); floor($n); abs($n); extract($E from $z); extract(epoch from $v); round($f::numeric, 2); $l::numeric" +
		" | ($n / $n); ($i / $n); ($n % $n); round($n); round($n, $i % 30); trunc($n, $i % 5); ceil($n); sign($n); sqrt($n); $f::numeric; $r::numeric; $t::numeric;" +
		"$n::numeric(8, 3); div($n, $n); ($n ^ 2); extract($E from $s); extract($E from $d); extract($E from $v); extract(timezone from $z); (- $n)",
	'r': "$i::real | ($r + $r); ($r * $r); ($r / $r); ($r - $r); $f::real; $n::real; abs($r)",
	'f': "($f + $f); ($f - $f); ($f * 2); ($f / 4); abs($f); floor($f); round($f); ($f + $i); sign($f); (- $f)" +
		" | ($f * $f); ($f / $f); ($r * $i); ($f * $n); ($r + $f); sqrt($f); ceil($f); trunc($f); round($i); ($f ^ 2); power($f, 3); power($i, $i); $n::float8; $t::float8; $l::float8;" +
		"date_part('$E', $z); date_part('$E', $v); date_part('$E', $d); degrees($f); radians($f)",
	't': "upper($t); lower($t); ($t || $t); ($t || $i); left($t, $i); right($t, $i); substr($t, 2); btrim($t); replace($t, $t, $t); concat($t, $i, $b); split_part($t, $t, 1); to_char($z, $F); $z::text" +
		" | $t::varchar; $t::varchar; $t::name; $t::name; ($t || $T); ($T || $?); $f::text; $n::text; $r::text; $v::text; $s::text; $d::text; $b::text; ($b || $t); substring($t from $i for $i); substring($t from $R); initcap($t); reverse($t); md5($t); lpad($t, $i % 20, $t);" +
		"rpad($t, $i % 20); trim(leading $t from $t); rtrim($t, $t); repeat($t, $i % 4); split_part($t, $t, $i); translate($t, $t, $t); concat_ws($t, $f, $d, $t); to_char($s, $F);" +
		`regexp_replace($t, $R, '<\1\&>'); regexp_replace($t, $R, '-', 'gi'); (ARRAY[$t, $t])[$i]; array_to_string(string_to_array($t, $t), '/'); $z::time::text; ARRAY[$f, $i]::text; ($?::$Y)::text`,
	'b': "($i $C $i); ($f $C $f); ($f $C $N); ($n $C $f); ($t $C $t); ($t $C $T); ($z $C $z); ($z $C $M); ($l $C $l); ($v $C $v); ($d $C $z); ($b AND $b); ($b OR $b); (NOT $b);" +
		"($t IS NULL); ($f IS NOT NULL); ($b IS NOT TRUE); ($t IS DISTINCT FROM $t); ($t LIKE $L); ($t NOT ILIKE $L); ($t ~ $R); ($t !~* $R); ($t IN ($T, $T)); ($t NOT IN ($T, $t));" +
		"($i IN ($i, $n, NULL)); ($f BETWEEN $N AND $N); ($z NOT BETWEEN $M AND $M); ($t = ANY (ARRAY[$t, $T])); ($f > ALL (ARRAY[$f, $N]));" +
		"(($t, $f) $C ($t, $f)); (($t, $i) IN (($T, $N), ($t, $i)))" +
		" | ($r $C $n); ($l $C $f); ($h $C $l); ($s $C $z); ($b $C $b); ($b IS UNKNOWN); $i::bool; $t::bool; starts_with($t, $t); ($t LIKE $t); ($t LIKE $L ESCAPE '_');" +
		"($i BETWEEN SYMMETRIC $i AND $f); ($f IN ($N, $N)); ($r IN (0.1, 1.5)); (ARRAY[$i, $i] && ARRAY[$i]); (ARRAY[$t, $t] $C ARRAY[$t]); ($z::time $C '02:00')",
	'z': "date_trunc($U, $z); date_bin($W, $z, $O); ($z + $v); ($z - $v); date_trunc($U, $z, $Z); ($s AT TIME ZONE $Z); $d::timestamptz; $s::timestamptz" +
		" | to_timestamp($f); to_timestamp($l / 1e9); date_bin($v, $z, $z); date_trunc($U, $d); ($d AT TIME ZONE $Z AT TIME ZONE $Z); to_timestamp(to_char($s, 'YYYY-MM-DD HH24:MI'), 'YYYY-MM-DD HH24:MI')",
	's': "($z AT TIME ZONE $Z); $z::timestamp; ($s + $v); ($d - $v); date_trunc($U, $s) | date_bin($v, $s, $s); ($d + $z::time); ($v + $d)",
	'd': "$z::date; $s::date; ($d + $i % 400); date($z) | ($d - $i); make_date(2024, $i, $i); to_date($d::text, 'YYYY-MM-DD')",
	'v': "($z - $z) | ($s - $s); ($v + $v); ($v - $v); (- $v); ($v * $f); ($n * $v); ($v / $i); ($v / $f); date_trunc($U, $v); ($z - $d); ($z::time - $s::time)",
}

const (
	anyType     = "coalesce($x, $x); CASE WHEN $b THEN $x ELSE $x END; CASE WHEN $b THEN $x END; nullif($x, $x); greatest($x, $x); least($x, $x); CASE $t WHEN $T THEN $x WHEN $t THEN $x END"
	typeLetters = "hilnrftbzsdv"
)

var operand = regexp.MustCompile(`\$[A-Za-z?]`)

// field is a column that an expression can read.
type field struct {
	name   string
	letter byte
}

// Generator makes random statements. The same seed gives the same ones.
type Generator struct {
	r      *rand.Rand
	tables []*Table
	// wild allows the templates after the bar, and operands of the wrong type.
	wild  bool
	names int
}

// NewGenerator makes statements about some tables.
func NewGenerator(seed uint64, tables ...*Table) *Generator {
	return &Generator{r: rand.New(rand.NewPCG(seed, 3)), tables: tables}
}

func (g *Generator) chance(percent int) bool { return g.r.IntN(100) < percent }

func (g *Generator) oneOf(list string) string {
	return strings.TrimSpace(pick(g.r, strings.Split(list, ";")))
}

func (g *Generator) letterOf(choices string) byte { return pick(g.r, []byte(choices)) }

// column returns a field of that type, or else a constant.
func (g *Generator) column(letter byte, fields []field) string {
	var names []string
	for _, f := range fields {
		if f.letter == letter {
			names = append(names, f.name)
		}
	}
	if len(names) == 0 {
		return g.oneOf(literals[letter])
	}
	return pick(g.r, names)
}

func (g *Generator) expr(letter byte, fields []field, depth int) string {
	switch {
	case g.wild && g.chance(2):
		return g.oneOf("NULL; '1'; '2024-03-31'; '1 day'; 'a'")
	case g.wild && g.chance(3):
		letter = g.letterOf(typeLetters)
	}
	if depth <= 0 || g.chance(15) {
		if g.chance(25) {
			return g.oneOf(literals[letter])
		}
		return g.column(letter, fields)
	}
	choices, wild, _ := strings.Cut(templates[letter], " | ")
	if g.wild {
		choices += ";" + wild
	}
	if g.chance(12) {
		choices = anyType
	}
	return g.fill(strings.ReplaceAll(g.oneOf(choices), "$x", "$"+string(letter)), fields, depth-1)
}

// fill gives a template its operands.
func (g *Generator) fill(template string, fields []field, depth int) string {
	return operand.ReplaceAllStringFunc(template, func(o string) string {
		switch letter := o[1]; {
		case letter == '?':
			return g.expr(g.letterOf(typeLetters), fields, depth)
		case letter < 'a':
			return g.oneOf(literals[letter])
		default:
			return g.expr(letter, fields, depth)
		}
	})
}

// Expression selects one expression from the first table. It may fail, or have operands of the wrong types.
func (g *Generator) Expression() Statement {
	g.wild = true
	defer func() { g.wild = false }()
	table := g.tables[0]
	e := g.expr(g.letterOf(typeLetters+"nftb"), fieldsOf(table, ""), 1+g.r.IntN(3))
	return Statement{Text: "SELECT " + e + " FROM " + table.Name, Zone: pick(g.r, Zones)}
}

// Ordering sorts, groups or joins the first table by a few of its columns, as they are. It may select equal values that are written differently,
// so it gives only ranks and counts.
func (g *Generator) Ordering() Statement {
	table := g.tables[0]
	var columns, keys []string
	for range 1 + g.r.IntN(3) {
		name := pick(g.r, table.Of).Name
		columns, keys = append(columns, name), append(keys, name+" "+g.direction())
	}
	template := g.oneOf("SELECT *, rank() OVER (ORDER BY <keys>) FROM <table>;" +
		"SELECT *, count(*) OVER (PARTITION BY <columns>) FROM <table>;" +
		"SELECT count(*), count(DISTINCT <one>) FROM <table> GROUP BY <columns>;" +
		"SELECT count(*) FROM <table> x JOIN <table> y USING (<one>);" +
		"SELECT *, <one> IN (SELECT <one> FROM <table> WHERE b), (SELECT count(*) FROM <table> WHERE <one> = x.<one>) FROM <table> x;" +
		"SELECT * FROM <table> WHERE $b")
	names := strings.NewReplacer("<table>", table.Name, "<columns>", strings.Join(columns, ", "), "<keys>", strings.Join(keys, ", "), "<one>", pick(g.r, table.Of).Name)
	template = strings.Replace(template, "$b", g.oneOf("f $C $N; f $C 'NaN'; f IS NOT NULL; -f $C abs(f); floor(f) + 1 $C $N; l $C $N::int8; z $C $M; i $C 1; s $C $M"), 1)
	return Statement{Text: names.Replace(g.fill(template, nil, 0)), Zone: pick(g.r, Zones)}
}

func fieldsOf(t *Table, prefix string) (fields []field) {
	for _, c := range t.Of {
		fields = append(fields, field{prefix + c.Name, letters[c.Type]})
	}
	return fields
}
