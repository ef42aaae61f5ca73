package exec_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// fleet has a row for each turbine and second, turbine by turbine, as a cluster gives them.
func fleet(turbines, seconds int) *sqltest.Table {
	t := &sqltest.Table{Name: "scada", BatchRows: 1024, Of: []value.Column{
		{Name: "time", Type: value.Timestamptz}, {Name: "turbine", Type: value.Text}, {Name: "power", Type: value.Float8}, {Name: "wind", Type: value.Float8},
	}}
	for turbine := range turbines {
		name := value.NewText(fmt.Sprint("T", turbine))
		for second := range seconds {
			noise := float64(uint32(len(t.Rows))*2654435761%25000) / 1000
			t.Rows = append(t.Rows, []value.Value{value.NewInt(int64(1_700_000_000+second) * 1e6), name, value.NewFloat(noise * 97.3), value.NewFloat(noise)})
		}
	}
	return t
}

func start(t testing.TB, ctx context.Context, catalog tree.Catalog, text string, budget *exec.Budget) tree.Rows {
	settings := &value.Settings{}
	q, err := sqltest.Bind(ctx, catalog, text, settings)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := exec.Run(ctx, q.Root, settings, budget)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func drain(ctx context.Context, rows tree.Rows) (n int, _ error) {
	defer rows.Close()
	for {
		batch, err := rows.Next(ctx)
		if n += len(batch); errors.Is(err, tree.ErrEnd) {
			return n, nil
		} else if err != nil {
			return n, err
		}
	}
}

func TestOnlyWhatHoldsRowsNeedsMemory(t *testing.T) {
	tables := sqltest.Catalog{fleet(20, 5000)}
	const tooMuch = -1
	for text, want := range map[string]int{
		"SELECT *, turbine || power FROM scada WHERE wind >= 0":                                      100_000,
		"SELECT turbine, sum(power) FROM scada GROUP BY 1":                                           20,
		"SELECT * FROM scada ORDER BY power DESC, time LIMIT 20 OFFSET 5":                            20,
		"SELECT * FROM scada JOIN (SELECT DISTINCT turbine FROM scada) t USING (turbine)":            100_000,
		"SELECT * FROM (SELECT DISTINCT turbine FROM scada) t LEFT JOIN scada USING (turbine)":       100_000,
		"SELECT DISTINCT ON (turbine) * FROM scada ORDER BY turbine, time DESC":                      20,
		"SELECT * FROM scada ORDER BY power":                                                         tooMuch,
		"SELECT DISTINCT time, turbine FROM scada":                                                   tooMuch,
		"SELECT DISTINCT ON (time, turbine) * FROM scada":                                            tooMuch,
		"SELECT count(DISTINCT time || turbine) FROM scada":                                          tooMuch,
		"SELECT array_agg(power) FROM scada":                                                         tooMuch,
		"SELECT string_agg(repeat(turbine, 20), '') FROM scada":                                      tooMuch,
		"SELECT lag(power) OVER () FROM scada":                                                       tooMuch,
		"SELECT * FROM scada a JOIN scada b USING (time, turbine)":                                   tooMuch,
		"SELECT * FROM scada EXCEPT ALL SELECT * FROM scada":                                         tooMuch,
		"SELECT 1.5 IN (SELECT power FROM scada)":                                                    tooMuch,
		"WITH w AS (SELECT * FROM scada) TABLE w UNION ALL TABLE w":                                  tooMuch,
		"SELECT " + strings.Repeat("repeat(turbine, 100000), ", 20) + "1 FROM scada":                 tooMuch,
		"SELECT (SELECT max(power) FROM scada WHERE turbine = v.name) FROM (VALUES ('T1')) v (name)": tooMuch,
	} {
		budget := exec.NewBudget(1 << 20)
		got, err := drain(t.Context(), start(t, t.Context(), tables, text, budget))
		if (sqltest.Answer{Err: err}).Code() == value.OutOfMemory {
			got, err = tooMuch, nil
		}
		if got != want || err != nil || budget.Used() != 0 {
			t.Errorf("%.100s: got %d rows and the error %v, with %d bytes kept; want %d rows", text, got, err, budget.Used(), want)
		}
	}
}

// watched is a table whose scans are counted, and may fail at their end.
type watched struct {
	*sqltest.Table
	opened, closed int
	atEnd          func() error
}

type watchedCatalog struct {
	sqltest.Catalog
	*watched
}

func (c watchedCatalog) Table(context.Context, string, string) (tree.Table, error) {
	return c.watched, nil
}

type watchedScan struct {
	tree.Rows
	table *watched
}

func (w *watched) Scan(ctx context.Context, columns []int) (tree.Rows, error) {
	rows, err := w.Table.Scan(ctx, columns)
	w.opened++
	return watchedScan{rows, w}, err
}

func (s watchedScan) Next(ctx context.Context) ([][]value.Value, error) {
	batch, err := s.Rows.Next(ctx)
	if err != nil && s.table.atEnd != nil {
		err = s.table.atEnd()
	}
	return batch, err
}

func (s watchedScan) Close() { s.table.closed++ }

// Each of these would run for hours.
func TestCancellingStopsTheWork(t *testing.T) {
	table := fleet(10, 20_000)
	for _, text := range []string{
		"SELECT count(*) FROM (SELECT max(power) FROM scada) a, generate_series(1, 1e15::int8)",
		"SELECT count(*) FROM scada a, scada b, scada c",
		"SELECT count(*) FROM scada a JOIN scada b ON a.power + b.power < 0",
		"SELECT count(*) FROM scada a WHERE EXISTS (SELECT FROM scada WHERE power + a.power < 0)",
		"SELECT max(s) FROM (SELECT stddev(power) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) s FROM scada) q",
		"SELECT count(*) FROM scada WHERE -power > ANY (SELECT power FROM scada)",
	} {
		for _, whole := range []bool{true, false} {
			ctx, cancel := context.WithCancel(t.Context())
			w := &watched{Table: table, atEnd: func() error { cancel(); return tree.ErrEnd }}
			statement, call := ctx, t.Context()
			if !whole {
				statement, call = call, statement
			}
			budget := exec.NewBudget(1 << 30)
			_, err := drain(call, start(t, statement, watchedCatalog{watched: w}, text, budget))
			if !errors.Is(err, context.Canceled) || w.closed != w.opened || budget.Used() != 0 {
				t.Errorf("%s: got the error %v, with %d of %d scans closed and %d bytes kept", text, err, w.closed, w.opened, budget.Used())
			}
		}
	}
}

func TestAScanThatBreaksOffFailsTheStatement(t *testing.T) {
	broken := fmt.Errorf("reading the answer: %w", io.EOF)
	w := &watched{Table: fleet(2, 3000), atEnd: func() error { return broken }}
	for _, text := range []string{
		"SELECT * FROM scada", "SELECT count(*) FROM scada", "SELECT * FROM scada ORDER BY power LIMIT 1", "SELECT -1 IN (SELECT power FROM scada)",
		"SELECT * FROM (VALUES (1)) v JOIN scada ON true", "SELECT * FROM scada FULL JOIN scada b USING (time, turbine)",
	} {
		rows := start(t, t.Context(), watchedCatalog{watched: w}, text, exec.NewBudget(1<<30))
		var err error
		for err == nil {
			_, err = rows.Next(t.Context())
		}
		if rows.Close(); !errors.Is(err, broken) || w.closed != w.opened {
			t.Errorf("%s: got the error %v, with %d of %d scans closed", text, err, w.closed, w.opened)
		}
	}
}

func TestAFailingAggregateEndsItsScan(t *testing.T) {
	w := &watched{Table: fleet(5, 20_000)}
	_, err := drain(t.Context(), start(t, t.Context(), watchedCatalog{watched: w}, "SELECT sum(1 / wind) FROM scada", exec.NewBudget(1<<30)))
	if (sqltest.Answer{Err: err}).Code() != value.DivisionByZero || w.closed != 1 {
		t.Errorf("got the error %v, with %d scans closed", err, w.closed)
	}
}

func TestTablesAreScannedNoMoreThanNeeded(t *testing.T) {
	table := fleet(5, 1000)
	for text, want := range map[string]int{
		"SELECT * FROM scada WHERE 1 = 0":                                                                           0,
		"SELECT * FROM scada LIMIT 0":                                                                               0,
		"WITH w AS (SELECT * FROM scada) TABLE w UNION ALL TABLE w":                                                 1,
		"SELECT * FROM scada s WHERE power > (SELECT avg(power) FROM scada WHERE turbine = s.turbine)":              2,
		"SELECT * FROM scada WHERE (turbine, time) IN (SELECT turbine, max(time) FROM scada GROUP BY 1)":            2,
		"SELECT * FROM scada s, LATERAL (SELECT * FROM scada WHERE time = s.time ORDER BY power DESC LIMIT 1) best": 2,
	} {
		w := &watched{Table: table}
		rows := start(t, t.Context(), watchedCatalog{watched: w}, text, exec.NewBudget(1<<30))
		if _, err := drain(t.Context(), rows); err != nil || w.opened != want {
			t.Errorf("%s: got %d scans and the error %v, want %d", text, w.opened, err, want)
		}
	}
}

func TestClosingEarlyEndsEveryScan(t *testing.T) {
	w, budget := &watched{Table: fleet(5, 1000)}, exec.NewBudget(1<<30)
	rows := start(t, t.Context(), watchedCatalog{watched: w}, "SELECT * FROM scada a, scada b, scada c", budget)
	_, err := rows.Next(t.Context())
	if rows.Close(); err != nil || w.opened != 3 || w.closed != 3 || budget.Used() != 0 {
		t.Errorf("got the error %v, with %d of %d scans closed and %d bytes kept", err, w.closed, w.opened, budget.Used())
	}
}

func TestAJoinWithASmallTableKeepsTheOrderOfTheLeft(t *testing.T) {
	got := sqltest.Run(t.Context(), sqltest.Catalog{}, sqltest.Statement{Text: "SELECT a FROM (VALUES (900), (3), (50)) v (a) JOIN generate_series(1, 1000) b ON a = b"})
	if text := fmt.Sprint(got.Rows, got.Err); text != "[[900] [3] [50]] <nil>" {
		t.Error(text)
	}
}

func BenchmarkParseAndBind(b *testing.B) {
	tables, settings := sqltest.Catalog{fleet(0, 0)}, &value.Settings{}
	for b.Loop() {
		const text = "SELECT turbine, max(power) FROM scada WHERE time > now() - interval '7 days' AND wind > 3 GROUP BY 1 ORDER BY 2 DESC LIMIT 20"
		if _, err := sqltest.Bind(b.Context(), tables, text, settings); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkRun(b *testing.B) {
	table := fleet(200, 5000)
	for _, c := range [][2]string{
		{"scan", "SELECT * FROM scada"},
		{"filter", "SELECT * FROM scada WHERE wind > 12 AND turbine <> 'T7'"},
		{"computed filter", "SELECT * FROM scada WHERE power IS NOT NULL AND power > wind * 90"},
		{"project", "SELECT time, power * 0.001 + wind FROM scada"},
		{"sum", "SELECT sum(power), count(*) FROM scada"},
		{"by turbine", "SELECT turbine, avg(power), max(wind), count(*) FROM scada GROUP BY 1"},
		{"by window", "SELECT turbine, date_bin('10 minutes', time, '2000-01-01'), sum(power * wind) FROM scada WHERE wind > 3 GROUP BY 1, 2"},
		{"by hour", "SELECT extract(hour FROM time), avg(power) FROM scada GROUP BY 1"},
		{"by local day", "SELECT date_trunc('day', time, 'Europe/Oslo'), avg(power) FROM scada GROUP BY 1"},
		{"by epoch", "SELECT floor(extract(epoch FROM time) / 300) * 300, avg(power) FROM scada GROUP BY 1"},
		{"by wind", "SELECT floor(wind * 2), avg(power) FROM scada GROUP BY 1"},
		{"many groups", "SELECT turbine, time, sum(power) FROM scada GROUP BY 1, 2"},
		{"top", "SELECT * FROM scada ORDER BY power DESC LIMIT 20"},
		{"latest", "SELECT * FROM scada WHERE turbine <> '' ORDER BY turbine DESC, time DESC LIMIT 20"},
		{"sort", "SELECT * FROM scada ORDER BY power"},
		{"sort by time", "SELECT * FROM scada ORDER BY time, turbine"},
		{"join", "SELECT * FROM scada JOIN (SELECT 'T' || i AS turbine FROM generate_series(1, 20) i) t USING (turbine)"},
		{"moving mean", "SELECT avg(power) OVER (PARTITION BY turbine ORDER BY time ROWS 599 PRECEDING) FROM scada"},
		{"distinct on", "SELECT DISTINCT ON (turbine) * FROM scada ORDER BY turbine, time DESC"},
	} {
		b.Run(c[0], func(b *testing.B) {
			for b.Loop() {
				if _, err := drain(b.Context(), start(b, b.Context(), sqltest.Catalog{table}, c[1], exec.NewBudget(1<<30))); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(table.Rows)), "ns/row")
		})
	}
}

func TestALongArrayTakesLittleMoreThanItsSize(t *testing.T) {
	const arrays = "(SELECT array_agg(power) a, array_agg(turbine) b FROM scada) q"
	for text, want := range map[string]int{
		"SELECT unnest(a), b FROM " + arrays:                    100_000,
		"SELECT length(a::text), a @> a, b && b FROM " + arrays: 1,
	} {
		got, err := drain(t.Context(), start(t, t.Context(), sqltest.Catalog{fleet(20, 5000)}, text, exec.NewBudget(64<<20)))
		if got != want || err != nil {
			t.Errorf("%s: got %d rows and the error %v, want %d rows", text, got, err, want)
		}
	}
}
