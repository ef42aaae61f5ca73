package sqltest_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/sql/bind"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/value"
)

var finalOrder = regexp.MustCompile(`ORDER BY [^()]*$`)

func statementsIn(t testing.TB, name string) (statements []sqltest.Statement) {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if line, rounded := strings.CutSuffix(strings.TrimSpace(line), " -- rounded"); !strings.HasPrefix(line, "--") {
			statements = append(statements, sqltest.Statement{Text: line, Zone: "Europe/Oslo", Ordered: finalOrder.MatchString(line), Rounded: rounded})
		}
	}
	return statements
}

func measurements() sqltest.Catalog {
	return sqltest.Catalog{sqltest.Measurement("scada", 1, 60), sqltest.Measurement("mast", 2, 12)}
}

func TestWrittenStatements(t *testing.T) {
	postgres, tables := sqltest.StartPostgres(t), measurements()
	postgres.Load(t, tables...)
	each := func(file string, check func(t *testing.T, s sqltest.Statement, want, got sqltest.Answer)) {
		t.Run(file, func(t *testing.T) {
			for _, s := range statementsIn(t, file) {
				check(t, s, sqltest.Ask(t.Context(), postgres.Conn, s), sqltest.Run(t.Context(), tables, s))
			}
		})
	}
	each("answered.sql", func(t *testing.T, s sqltest.Statement, want, got sqltest.Answer) {
		if got.Err != nil || len(want.Rows) == 0 {
			t.Errorf("%s\ngot the error %v, and PostgreSQL %d rows and the error %v", s, got.Err, len(want.Rows), want.Err)
		} else if err := sqltest.Differ(s, want, got); err != nil {
			t.Error(err)
		}
	})
	each("refused.sql", func(t *testing.T, s sqltest.Statement, want, got sqltest.Answer) {
		if want.Err != nil || !got.Refused() {
			t.Errorf("%s\ngot the error %v, and PostgreSQL %v", s, got.Err, want.Err)
		}
	})
	each("failing.sql", func(t *testing.T, s sqltest.Statement, want, got sqltest.Answer) {
		if want.Err == nil || got.Code() != want.Code() {
			t.Errorf("%s\ngot the error %v, and PostgreSQL %v", s, got.Err, want.Err)
		}
	})
}

// Calls remember their last result, so these go through each change of the clocks in small steps, forward and back.
func TestCalendarsAgreeAroundChangesOfTheClocks(t *testing.T) {
	postgres := sqltest.StartPostgres(t)
	for _, zone := range sqltest.Zones {
		for _, day := range []string{"2024-03-10", "2024-03-31", "2024-04-06", "2024-10-05", "2024-10-27", "2024-11-03", "2040-12-31", "1985-12-31", "1895-01-01"} {
			s := sqltest.Statement{Zone: zone, Ordered: true, Text: fmt.Sprintf(`
				SELECT t, date_trunc('hour', t), date_trunc('day', t), date_trunc('week', t), extract(hour FROM t), extract(minute FROM t), date_part('doy', t),
					extract(timezone FROM t), t::date, t::timestamp::timestamptz, t + '1 day', t - interval '1 month'
				FROM (SELECT timestamptz '%s' + abs(i) * interval '13 minutes' - interval '20 hours' AS t FROM generate_series(-250, 250) i) q`, day)}
			got := sqltest.Run(t.Context(), sqltest.Catalog{}, s)
			if err := cmp.Or(got.Err, sqltest.Differ(s, sqltest.Ask(t.Context(), postgres.Conn, s), got)); err != nil {
				t.Error(err)
			}
		}
	}
}

// Batches, the rows kept for a limit and the like all begin again after some hundred rows.
func TestLongerTablesAgree(t *testing.T) {
	postgres, tables := sqltest.StartPostgres(t), sqltest.Catalog{sqltest.Measurement("scada", 3, 1500), sqltest.Measurement("mast", 4, 40)}
	tables[0].BatchRows = 600
	postgres.Load(t, tables...)
	for _, s := range statementsIn(t, "answered.sql") {
		s.Rounded = true
		if err := sqltest.Differ(s, sqltest.Ask(t.Context(), postgres.Conn, s), sqltest.Run(t.Context(), tables, s)); err != nil {
			t.Error(err)
		}
	}
}

var token = regexp.MustCompile(`'[^']*'|"[^"]*"|\w+|::|[<>=|]+|\S`)

// A statement in which a few tokens were dropped, repeated or replaced is mostly wrong, and else something that nobody thought of.
// It may be refused. But it is never taken for one with other columns, nor called a syntax error if it is none.
func TestGarbledStatementsAreReadAsInPostgreSQL(t *testing.T) {
	postgres, tables := sqltest.StartPostgres(t), measurements()
	postgres.Load(t, tables...)
	var originals [][]string
	for _, s := range slices.Concat(statementsIn(t, "answered.sql"), statementsIn(t, "failing.sql")) {
		originals = append(originals, token.FindAllString(s.Text, -1))
	}
	vocabulary, accepted, wrong := slices.Concat(originals...), 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seeds && wrong < 20; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 500 {
			tokens := slices.Clone(originals[r.IntN(len(originals))])
			at := r.IntN(len(tokens))
			from := r.IntN(len(vocabulary) - 3)
			text := strings.Join(slices.Replace(tokens, at, min(len(tokens), at+r.IntN(3)), vocabulary[from:from+r.IntN(3)]...), " ")

			var want sqltest.Answer
			description, err := postgres.Conn.Prepare(t.Context(), "", text, nil)
			if want.Err = err; err == nil {
				for _, f := range description.Fields {
					want.Columns = append(want.Columns, value.Column{Name: f.Name, Type: value.Type(f.DataTypeOID)})
				}
			}
			got, _ := describe(t, tables, text)
			if got.Err == nil {
				accepted++
			}
			if !got.Refused() && ((got.Err == nil) != (want.Err == nil) || !slices.Equal(got.Columns, want.Columns)) {
				t.Errorf("seed %d: %s\n got %v, %v\nwant %v, %v", seed, text, got.Columns, got.Err, want.Columns, want.Err)
				wrong++
			}
		}
	}
	if t.Logf("%d were accepted", accepted); accepted == 0 {
		t.Fail()
	}
}

func describe(t *testing.T, tables sqltest.Catalog, text string) (_ sqltest.Answer, params []value.Type) {
	q, err := sqltest.Parse(text)
	if err != nil {
		return sqltest.Answer{Err: err}, nil
	}
	bound, err := bind.Describe(t.Context(), q, tables, &value.Settings{}, nil)
	return sqltest.Answer{Columns: bound.Columns, Err: err}, bound.Params
}

func TestParametersGetTheTypesThatPostgreSQLInfers(t *testing.T) {
	postgres, tables := sqltest.StartPostgres(t), measurements()
	postgres.Load(t, tables...)
	for _, text := range []string{
		"SELECT time FROM scada WHERE time > $1 AND turbine = ANY($2) AND power > $3 LIMIT $4 OFFSET $5",
		"SELECT $1, $2::int2, $3 || site, $4 + 1, coalesce($5, wind), CASE WHEN $6 THEN $7 END FROM scada",
		"SELECT date_bin($1, time, $2), date_trunc($3, time), round(power::numeric, $4) FROM scada WHERE turbine IN ($5, $6) AND site LIKE $7",
		"SELECT * FROM scada WHERE time BETWEEN $1 AND $1 + $2::interval AND time_ns <> $3 AND ($4::text IS NULL OR site = $4)",
		"SELECT lag(power, $1, $2) OVER (ORDER BY time RANGE $3 PRECEDING), sum(power) OVER (ROWS $4 PRECEDING) FROM scada",
		"SELECT $1 UNION SELECT 1.5",
		"SELECT $2::int",
		"SELECT 1 WHERE $1 IS NULL",
		"SELECT $1 + $2",
	} {
		var want []value.Type
		description, err := postgres.Conn.Prepare(t.Context(), "", text, nil)
		for i := 0; err == nil && i < len(description.ParamOIDs); i++ {
			want = append(want, value.Type(description.ParamOIDs[i]))
		}
		if got, params := describe(t, tables, text); got.Code() != (sqltest.Answer{Err: err}).Code() || !slices.Equal(params, want) {
			t.Errorf("%s\n got %v, %v\nwant %v, %v", text, params, got.Err, want, err)
		}
	}
}

func TestNamesNeedQuotesAsInPostgreSQL(t *testing.T) {
	a := sqltest.Ask(t.Context(), sqltest.StartPostgres(t).Conn, sqltest.Statement{Text: "SELECT word, quote_ident(word) FROM pg_get_keywords()"})
	if len(a.Rows) < 400 {
		t.Fatalf("got %d keywords, and the error %v", len(a.Rows), a.Err)
	}
	for _, row := range a.Rows {
		if want := row[0] != row[1]; syntax.NeedsQuotes(row[0]) != want {
			t.Errorf("%s: want %t", row[0], want)
		}
	}
}
