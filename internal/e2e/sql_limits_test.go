package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/pushdown"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// snapshotBy reads the site's only database through a client.
func (s *site) snapshotBy(c *client.Client, budget *exec.Budget) *source.Snapshot {
	snapshot := source.Open(source.Config{Client: c, Memory: budget})
	s.t.Cleanup(snapshot.Close)
	return snapshot
}

var inUTC = &value.Settings{Zone: time.UTC}

func planOf(ctx context.Context, tables tree.Catalog, budget *exec.Budget, text string) tree.Node {
	return must(pushdown.Rewrite(ctx, must(sqltest.Bind(ctx, tables, text, inUTC)).Root, inUTC, budget))
}

// leaveCursor reads a statement's first rows, and no more until the test ends.
func (s *site) leaveCursor(c *client.Client, budget *exec.Budget, text string) {
	ctx := s.t.Context()
	rows := must(exec.Run(ctx, planOf(ctx, s.snapshotBy(c, budget), budget, text), inUTC, budget))
	s.t.Cleanup(rows.Close)
	must(rows.Next(ctx))
}

func TestAPlanGrowsOnlyAsItsStatementDoes(t *testing.T) {
	t.Parallel()
	const steps = 12
	text := "WITH s0 AS (SELECT power AS p FROM scada)"
	for i := range steps {
		text += fmt.Sprintf(", s%d AS (SELECT CASE WHEN p > %[2]d THEN %[2]d ELSE p END AS p FROM s%[3]d)", i+1, 3000-i, i)
	}
	plan := planOf(t.Context(), sqltest.Catalog{sqltest.Measurement("scada", 1, 1)}, exec.NewBudget(1<<20), fmt.Sprint(text, " SELECT avg(p) FROM s", steps))
	reads := 0
	tree.Rewrite(plan, func(n tree.Node) tree.Node {
		for _, e := range tree.Exprs(n) {
			tree.MapColumns(e, func(c *tree.Column) tree.Expr { reads++; return c })
		}
		return nil
	})
	var broken error
	if reads > 10*steps {
		broken = fmt.Errorf("the plan of %d steps reads a column in %d places", steps, reads)
	}
	knownbug.Expect(t, "sql_holds_uncounted_memory", broken, `the plan of 12 steps reads a column in 4\d{3} places`)
}

func TestARankingCountsTowardsSQLsMemory(t *testing.T) {
	t.Parallel()
	s, budget := newSite(t, 1), exec.NewBudget(4<<20)
	s.write("scada,turbine=T1 power=1500 1")
	plan := planOf(t.Context(), s.snapshotBy(s.client, budget), budget, `SELECT max(length(a)) FROM scada
		JOIN (SELECT 'T1' AS t, repeat('x', 20000) || g AS a FROM generate_series(1, 1000) g LIMIT 1000) top ON turbine = t`)
	held := 0
	tree.Rewrite(plan, func(n tree.Node) tree.Node {
		for _, e := range tree.Exprs(n) {
			if c, ok := e.(*tree.Const); ok {
				held += c.Value.Bytes()
			}
		}
		return nil
	})
	var broken error
	if held > 4<<20 {
		broken = fmt.Errorf("the plan holds %d MB, of which %d bytes are counted", held/1e6, budget.Used())
	}
	knownbug.Expect(t, "sql_holds_uncounted_memory", broken, `the plan holds 20 MB, of which 0 bytes are counted`)
}

// answerWatch is a transport that follows the answers to one path.
type answerWatch struct {
	path        string
	open, bytes atomic.Int64
}

type watchedBody struct {
	io.ReadCloser
	watch *answerWatch
	ended sync.Once
}

func (w *answerWatch) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && r.URL.Path == w.path {
		w.open.Add(1)
		resp.Body = &watchedBody{ReadCloser: resp.Body, watch: w}
	}
	return resp, err
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.watch.bytes.Add(int64(n))
	return n, err
}

func (b *watchedBody) Close() error {
	b.ended.Do(func() { b.watch.open.Add(-1) })
	return b.ReadCloser.Close()
}

// watchLongSeries stores a series of so many seconds, and returns a client whose answers to a path are followed.
func watchLongSeries(t *testing.T, seconds int, path string) (*site, *client.Client, *answerWatch) {
	s, watch := newSite(t, 1), &answerWatch{path: path}
	p := client.Points{Series: client.Series{Name: "power", Labels: map[string]string{"_measurement": "scada"}}}
	for i := range seconds {
		p.T, p.V = append(p.T, int64(i)*1e9), append(p.V, float64(i)/7)
	}
	must(s.client.WriteBulk(t.Context(), []client.Points{p}))
	return s, must(client.New(client.Config{URLs: s.URLs(), Transport: watch})), watch
}

func TestAPageOfGroupsCountsTowardsSQLsMemory(t *testing.T) {
	t.Parallel()
	s, c, watch := watchLongSeries(t, 60_000, "/api/v1/aggregate")
	budget := exec.NewBudget(256 << 20)
	s.leaveCursor(c, budget, `SELECT date_bin('1 s', time, '1970-01-01'), avg(power), min(power), max(power) FROM scada
		WHERE time >= '1970-01-01' AND time < '1970-01-02' GROUP BY 1`)
	var broken error
	if watch.bytes.Load() > 4*budget.Used() {
		broken = fmt.Errorf("a cursor has taken in %d bytes, of which %d are counted", watch.bytes.Load(), budget.Used())
	}
	knownbug.Expect(t, "sql_holds_uncounted_memory", broken, `a cursor has taken in \d{7} bytes, of which \d{1,6} are counted`)
}

// A node runs 16 exports for one client, so that many such cursors leave none for other statements.
func TestAnIdleCursorKeepsNoExportOpen(t *testing.T) {
	t.Parallel()
	s, c, watch := watchLongSeries(t, 2_000_000, "/api/v1/export")
	s.leaveCursor(c, exec.NewBudget(256<<20), "SELECT * FROM scada")
	var broken error
	if open := watch.open.Load(); open > 0 {
		broken = fmt.Errorf("open exports: %d", open)
	}
	knownbug.Expect(t, "idle_cursors_hold_up_sql", broken, "open exports: 1")
}

func TestAWideDatabaseLeavesTheOthersToSQL(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.writeSeconds("wind", "scada,turbine=T1 power=1500 1")
	var tags strings.Builder
	for tag := range 100_001 {
		fmt.Fprintf(&tags, "plant tag%d=1 1\n", tag)
	}
	s.writeSeconds("historian", tags.String())
	snapshot, _ := s.openSource("wind", 0)
	knownbug.Expect(t, "one_wide_database_shuts_sql", snapshot.Take(t.Context()), `over_budget: the series have over 100000 pairs .*`)
}

func TestATableFunctionIsDividedIntoPages(t *testing.T) {
	t.Parallel()
	s, paging, _ := newPagedSite(t)
	call := sqltest.Statement{Text: "SELECT count(*) FROM lttb('power', '1970-01-01', '1970-01-02', 4)"}
	s.check(sqltest.Run(t.Context(), s.snapshotBy(s.client, exec.NewBudget(1<<20)), call).Err)
	got := sqltest.Run(t.Context(), s.snapshotBy(paging, exec.NewBudget(1<<20)), call)
	knownbug.Expect(t, "table_functions_refuse_a_fleet", got.Err, "over_budget: too many rows")
}

func TestAFilterOnAReportsDaysLeavesItToTheCluster(t *testing.T) {
	t.Parallel()
	s, budget := newSite(t, 1), exec.NewBudget(1<<20)
	s.write("scada,turbine=T1 power=1500 1")
	isPushedDown := func(condition string) bool {
		plan := planOf(t.Context(), s.snapshotBy(s.client, budget), budget,
			"SELECT * FROM (SELECT turbine, date_trunc('day', time) AS day, avg(power) FROM scada GROUP BY 1, 2) report WHERE "+condition)
		return strings.Contains(strings.Join(exec.Explain(plan, inUTC), "\n"), "aggregate of")
	}
	if !isPushedDown("turbine = 'T1'") {
		t.Fatal("the cluster does not compute the report at all")
	}
	var broken error
	if !isPushedDown("day >= '1970-01-01'") {
		broken = errors.New("every row is read")
	}
	knownbug.Expect(t, "filter_on_a_report_reads_all_rows", broken, "every row is read")
}
