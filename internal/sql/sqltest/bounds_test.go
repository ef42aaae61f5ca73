package sqltest_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/value"
)

// Without its bound or its guard, each of these would overflow the stack, or take time or memory that doubles with each level.
func TestHugeStatementsEnd(t *testing.T) {
	const answered, tooComplex, tooWide = value.Code(""), value.StatementTooComplex, value.Code("54011")
	tables := sqltest.Catalog{sqltest.Measurement("scada", 1, 1)}
	for name, c := range map[string]struct {
		text string
		want value.Code
	}{
		"long":                {"SELECT '" + strings.Repeat("a", 1<<20) + "'", value.ProgramLimitExceeded},
		"parentheses":         {"SELECT " + sqltest.Nested("(", "1", ")", 200_000), tooComplex},
		"open parentheses":    {strings.Repeat("(", 500_000), tooComplex},
		"chain":               {"SELECT 1" + strings.Repeat("+1", 200_000), tooComplex},
		"casts":               {"SELECT 1" + strings.Repeat("::int", 100_000), tooComplex},
		"negations":           {"SELECT " + strings.Repeat("NOT ", 100_000) + "true", tooComplex},
		"subscripts":          {"SELECT a" + strings.Repeat("[1]", 100_000), tooComplex},
		"unions":              {"SELECT 1" + strings.Repeat(" UNION SELECT 1", 50_000), tooComplex},
		"joins":               {"SELECT FROM a" + strings.Repeat(" JOIN a", 50_000), tooComplex},
		"tables":              {"SELECT FROM a" + strings.Repeat(", a", 50_000), tooComplex},
		"columns":             {"SELECT " + strings.Repeat("*, ", 100_000) + "1 FROM scada", tooWide},
		"doubling BETWEEN":    {"SELECT " + sqltest.Nested("(", "true", " BETWEEN false AND true)", 100), tooComplex},
		"doubling CASE":       {"SELECT " + sqltest.Nested("CASE ", "1", " WHEN 1 THEN 1 WHEN 2 THEN 2 END", 100), tooComplex},
		"doubling IN":         {"SELECT " + sqltest.Nested("(1, 1) IN (SELECT 1, 1 WHERE ", "true", ")", 50), tooComplex},
		"doubling text":       {"SELECT " + sqltest.Nested("replace(", "'a'", ", 'a', 'aa')", 100), value.FeatureNotSupported},
		"doubling digits":     {"SELECT * FROM " + sqltest.Nested("(SELECT x * x x FROM ", "(SELECT 9.0 x) q", ") q", 60), value.FeatureNotSupported},
		"doubling conditions": {"SELECT * FROM " + sqltest.Nested("(SELECT power + power AS power FROM ", "scada", ") q", 100) + " WHERE power > 0", answered},
		"doubling WITH":       {"WITH w0 AS (SELECT 1 x)" + sqltest.Numbered(", w%[2]d AS (SELECT a.x FROM w%[1]d a, w%[1]d b)", 100) + " TABLE w100", answered},
		"correlated":          {"SELECT " + sqltest.Nested("(SELECT ", "s.power", " FROM scada WHERE time = s.time)", 100) + " FROM scada s", answered},
		"signs":               {"SELECT 1 " + strings.Repeat("+-", 100_000), tooComplex},
		"many windows":        {"SELECT " + sqltest.Numbered("rank() OVER (ORDER BY power + %d + %d), ", 1000) + "1 FROM scada", tooComplex},
		"many joins":          {"SELECT count(*) FROM scada" + sqltest.Numbered(" JOIN scada t%d_%d USING (time)", 300) + " WHERE time > '2000-01-01'", answered},
		"a fleet in IN":       {"SELECT * FROM scada WHERE turbine IN (" + sqltest.Numbered("'T%d-%d', ", 40_000) + "'')", answered},
		"a fleet in OR":       {"SELECT * FROM scada WHERE " + sqltest.Numbered("turbine = 'T%d-%d' OR ", 10_000) + "false", answered},
	} {
		t.Run(name, func(t *testing.T) {
			if got := sqltest.Run(t.Context(), tables, sqltest.Statement{Text: c.text}); got.Code() != c.want {
				t.Errorf("got the error %.200v, want the code %q", got.Err, c.want)
			}
		})
	}
}

// FuzzStatement checks that any text gives rows or an error of SQL, under a limit of memory and of time, and keeps no memory.
func FuzzStatement(f *testing.F) {
	for _, s := range slices.Concat(statementsIn(f, "answered.sql"), statementsIn(f, "refused.sql"), statementsIn(f, "failing.sql")) {
		f.Add(s.Text)
	}
	f.Add("BEGIN ISOLATION LEVEL READ COMMITTED; SET a.b TO 1, 'x'; DECLARE c CURSOR FOR TABLE mast; FETCH 5 FROM c; COPY mast (time) TO STDOUT (FORMAT csv)")
	tables := sqltest.Catalog{sqltest.Measurement("scada", 1, 6), sqltest.Measurement("mast", 2, 3), sqltest.Edges("edges", 1, 3)}
	for g, i := sqltest.NewGenerator(1, tables[2]), 0; i < 100; i++ {
		f.Add(g.Expression().Text)
		if i%5 == 0 {
			f.Add(g.Greedy().Text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if got := sqltest.Run(ctx, tables, sqltest.Statement{Text: text, Memory: 16 << 20}); got.Code() == value.InternalError && !errors.Is(got.Err, context.DeadlineExceeded) {
			t.Fatal(got.Err)
		}
	})
}
