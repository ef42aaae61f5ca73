package sqltest_test

import (
	"flag"
	"testing"

	"github.com/shardline/shardline/internal/sql/sqltest"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "the first seed of the random statements")
	seeds        = flag.Uint64("seeds", 10, "how many seeds to run")
	showRefusals = flag.Bool("refusals", false, "log why statements that PostgreSQL answers are refused")
)

// tally compares answers, and stops the test once it has enough to report.
type tally struct {
	*testing.T
	postgres                        *sqltest.Postgres
	withRows, failed, refused, runs int
	wrong                           int
}

func (t *tally) compare(seed uint64, catalog sqltest.Catalog, s sqltest.Statement) {
	want, got := sqltest.Ask(t.Context(), t.postgres.Conn, s), sqltest.Run(t.Context(), catalog, s)
	switch t.runs++; {
	case want.Refused(): // such as a FULL JOIN for which PostgreSQL has no plan
		return
	case want.Err != nil:
		t.failed++
	case got.Refused():
		t.refused++
		if *showRefusals {
			t.Logf("refused: %v", got.Err)
		}
	case len(want.Rows) > 0:
		t.withRows++
	}
	if err := sqltest.Differ(s, want, got); err != nil {
		if t.Errorf("seed %d: %v", seed, err); t.wrong == 20 {
			t.FailNow()
		}
		t.wrong++
	}
}

// check makes sure that agreeing was not easy.
func (t *tally) check(leastWithRows, mostRefused float64) {
	t.Logf("of %d statements, %d had rows, %d failed in PostgreSQL, and %d others were refused", t.runs, t.withRows, t.failed, t.refused)
	if n := float64(t.runs); float64(t.withRows) < leastWithRows*n || float64(t.refused) > mostRefused*n {
		t.Errorf("want at least %g with rows, and at most %g refused", leastWithRows, mostRefused)
	}
}

func TestRandomStatementsAreAnsweredAsInPostgreSQL(t *testing.T) {
	postgres := sqltest.StartPostgres(t)
	t.Run("expressions", func(t *testing.T) {
		counts := &tally{T: t, postgres: postgres}
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			table := sqltest.Edges("edges", seed, 3)
			postgres.Load(t, table)
			for g, i := sqltest.NewGenerator(seed, table), 0; i < 500; i++ {
				counts.compare(seed, sqltest.Catalog{table}, g.Expression())
			}
		}
		counts.check(0.6, 0.05)
	})
	t.Run("orders", func(t *testing.T) {
		counts := &tally{T: t, postgres: postgres}
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			table := sqltest.Edges("edges", seed, 40)
			postgres.Load(t, table)
			for g, i := sqltest.NewGenerator(seed, table), 0; i < 50; i++ {
				counts.compare(seed, sqltest.Catalog{table}, g.Ordering())
			}
		}
		counts.check(0.9, 0)
	})
	t.Run("queries", func(t *testing.T) {
		counts := &tally{T: t, postgres: postgres}
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			tables := sqltest.Catalog{sqltest.Measurement("scada", seed, 30), sqltest.Measurement("mast", ^seed, 9)}
			postgres.Load(t, tables...)
			for g, i := sqltest.NewGenerator(seed, tables...), 0; i < 100; i++ {
				counts.compare(seed, tables, g.Query())
				counts.compare(seed, tables, g.Report())
			}
		}
		counts.check(0.5, 0.02)
	})
}
