package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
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

// A node runs 16 exports for one client, so that many open ones would leave none for other statements.
func TestAnIdleCursorKeepsNoExportOpen(t *testing.T) {
	t.Parallel()
	const seconds = 2_000_000
	s, c, watch := watchLongSeries(t, seconds, "/api/v1/export")
	ctx, budget := t.Context(), exec.NewBudget(256<<20)
	rows := must(exec.Run(ctx, planOf(ctx, s.snapshotBy(c, budget), budget, "SELECT time_ns, power FROM scada"), inUTC, budget))
	defer rows.Close()
	for read, pauseAt := 0, 0; read < seconds; {
		for _, row := range must(rows.Next(ctx)) {
			if row[0].Int() != int64(read)*1e9 || row[1].Float() != float64(read)/7 {
				t.Fatalf("row %d is at %d, and has %v", read, row[0].Int(), row[1].Float())
			}
			read++
		}
		if read > pauseAt {
			s.await("end of the export", time.Minute, func() bool { return watch.open.Load() == 0 })
			pauseAt += seconds / 3
			s.write(fmt.Sprintf("scada power=-1 %d", int64(pauseAt)*1e9+1)) // after the snapshot
		}
	}
	if _, err := rows.Next(ctx); !errors.Is(err, tree.ErrEnd) {
		t.Errorf("after the last row comes %v", err)
	}
}

func TestAWideDatabaseLeavesTheOthersToSQL(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.writeSeconds("wind", "scada,turbine=T1 power=1500 1")
	var tags strings.Builder
	for tag := range 100_001 {
		fmt.Fprintf(&tags, "plant tag%d=1 1\n", tag)
	}
	s.writeSeconds("wind/historian", tags.String())
	s.write("met wind=7 1")
	server := s.startSQL()
	a := s.signIn(server, "wind", "")
	a.want("SELECT power FROM scada", "1500")
	a.want("SELECT datname FROM pg_database ORDER BY 1", "_none", "wind", "wind/historian")
	s.signIn(server, "_none", "").want("SELECT wind FROM met", "7")
	_, err := s.tryToSignIn(server, "postgres", "")
	s.wantState(err, value.InvalidCatalogName)
	_, err = s.tryToSignIn(server, "wind/historian", "")
	s.wantState(err, value.ProgramLimitExceeded)
}

func TestATableFunctionIsDividedIntoPages(t *testing.T) {
	t.Parallel()
	s, paging, pages := newPagedSite(t)
	s.writeSeconds("other", `m,site=n,id=1 power=-1,mode="other" 3`)
	open := func(c *client.Client) *source.Snapshot {
		snapshot := source.Open(source.Config{Client: c, Database: "_none", Memory: exec.NewBudget(16 << 20)})
		t.Cleanup(snapshot.Close)
		s.check(snapshot.Take(t.Context()))
		return snapshot
	}
	whole, paged := open(s.client), open(paging) // the pages' own writes come after both
	const span = "'1970-01-01', '1970-01-01 00:00:09'"
	for _, call := range []string{
		"lttb('power', " + span + ", 4)", `lttb('{id!="1"}', ` + span + ", 7)", `states('{site!="x"}', ` + span + ")",
		`episodes('{site!=""}', ` + span + `, '"wind speed" > 1')`, "sampled('mode', " + span + ", '4 s')",
	} {
		statement, before := sqltest.Statement{Text: "SELECT * FROM " + call}, pages.Load()
		want, got := sqltest.Run(t.Context(), whole, statement), sqltest.Run(t.Context(), paged, statement)
		if err := errors.Join(sqltest.Differ(statement, want, got), got.Err); err != nil || len(got.Rows) < 10 || pages.Load() < before+3 {
			t.Errorf("%s gave %d rows in %d requests: %v", call, len(got.Rows), pages.Load()-before, err)
		}
	}
}

func TestPagesKeepWithinTheCallersSelector(t *testing.T) {
	t.Parallel()
	s, paging, _ := newPagedSite(t)
	scope := client.Scope{
		Selectors: []string{`{_measurement="m"}`}, Derived: []client.Derived{{Name: "twice", Expr: "power * 2", Devices: `{id!=""}`}},
		Start: "0", End: "12000000000", Snapshot: must(s.client.Schema(t.Context(), client.Filter{})).Snapshot,
	}
	for _, scope.Within = range []string{"power", "twice", ` power { site != "s", } `, `{"wind speed"}`, `{__name__=~"t.*|p.*",id=~"1.*"} # a comment`, "{}"} {
		req := &client.ChartRequest{Scope: scope, Points: 5}
		linesOf := func(chart *client.Chart) (lines []string) {
			for _, line := range chart.Lines {
				lines = append(lines, fmt.Sprint(line))
			}
			return lines
		}
		var got []string
		for page, err := range paging.ChartPages(t.Context(), req) {
			s.check(err)
			got = append(got, linesOf(page)...)
		}
		s.wantPrinted(scope.Within, slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(linesOf(must(s.client.Chart(t.Context(), req)))))...)
	}
}

func TestAFilterOnAReportsDaysLeavesItToTheCluster(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	tables := sqltest.Catalog{s.storeMeasurement("scada", 1, 300)}
	snapshot, _ := s.openSource("", 0)
	const daily = "SELECT * FROM (SELECT turbine, date_trunc('day', time) AS day, avg(power) FROM scada GROUP BY 1, 2) r WHERE day = '2024-03-31'"
	plan, err := compareWithModel(t.Context(), tables, snapshot, sqltest.Statement{Text: daily})
	s.check(err)
	s.wantText(plan, "aggregate of", "from 2024-03-29T", "until 2024-04-03T")

	const reports = 400
	pushed := 0
	for g, i := sqltest.NewGenerator(*changeSeed, tables...), 0; i < reports; i++ {
		plan, err := compareWithModel(t.Context(), tables, snapshot, g.FilteredReport())
		if s.check(err); strings.Contains(plan, "aggregate of") {
			pushed++
		}
	}
	if pushed < reports/2 {
		t.Errorf("only %d of %d reports were pushed down", pushed, reports)
	}
	// Dropping rows cuts a line, which dropping its windows does not.
	const cutLine = "SELECT energy(power, time) FROM scada WHERE time::date = '2024-03-31' GROUP BY time::date"
	if got := sqltest.Run(t.Context(), snapshot, sqltest.Statement{Text: cutLine}, pushing); !got.Refused() {
		t.Errorf("%s gave %v, %v", cutLine, got.Rows, got.Err)
	}
}
