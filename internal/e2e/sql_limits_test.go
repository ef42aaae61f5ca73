package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shardline/shardline/client"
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
	const steps = 16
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
	if reads > 10*steps {
		t.Errorf("the plan of %d steps reads a column in %d places", steps, reads)
	}
}

func TestARankingCountsTowardsSQLsMemory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.write("scada,turbine=T1 power=1500 1")
	snapshot, _ := s.openSource("", 0)
	const ranked = `SELECT max(length(a)) FROM scada
		JOIN (SELECT 'T' || g AS t, repeat('x', 20000) || g AS a FROM generate_series(1, 1000) g LIMIT 1000) top ON turbine = t`
	for memory, want := range map[int64]value.Code{4 << 20: value.OutOfMemory, 64 << 20: ""} {
		if got := sqltest.Run(t.Context(), snapshot, sqltest.Statement{Text: ranked, Memory: memory}, pushing); got.Code() != want {
			t.Errorf("with %d bytes it gave %v, %v", memory, got.Rows, got.Err)
		}
	}
}

var (
	greedySeed   = flag.Uint64("sql-greedy-seed", 1, "for the statements that want too much memory or time")
	greedyCount  = flag.Int("sql-greedy", 30, "how many of those to make at random")
	peakResident = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)
)

// outlast runs statements that may be refused, but must end and leave the connection open. It calls after with the name of each.
func (a *analyst) outlast(timeout string, statements map[string]string, after func(name string)) {
	for _, name := range slices.Sorted(maps.Keys(statements)) {
		ctx, cancel := context.WithTimeout(a.t.Context(), time.Minute) // far more than a busy host adds
		began := time.Now()
		err := a.conn.Exec(ctx, "SET statement_timeout = '"+timeout+"'; "+statements[name]).Close()
		cancel()
		refusal, refused := errors.AsType[*pgconn.PgError](err)
		if err != nil && (!refused || refusal.Severity != "ERROR" || refusal.Code[:2] == "XX" || refusal.Code[:2] == "42") {
			a.t.Fatalf("%s: %.300v", name, err)
		}
		a.t.Logf("%.60s: %v: %.70v", name, time.Since(began).Round(time.Millisecond), err)
		after(name)
	}
}

func TestNoStatementTakesSQLPastItsMemory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	table := s.storeMeasurement("scada", 1, 300)
	address, pid := s.startSQLProcess("--memory", "32MiB")
	checkPeak := func(name string) {
		const promised, program = 2*32 + 128, 64
		if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)); err == nil { // only Linux tells
			if peak := must(strconv.Atoi(string(peakResident.FindSubmatch(status)[1]))) >> 10; peak > promised+program {
				t.Fatalf("%s took the process to %d MiB", name, peak)
			}
		}
	}
	random := map[string]string{}
	for g := sqltest.NewGenerator(*greedySeed, table); len(random) < *greedyCount; {
		text := g.Greedy().Text
		random[text] = text
	}
	a := s.signIn(address, "_none", "")
	a.outlast("20s", sqltest.LargeStatements(), checkPeak)
	a.outlast("300ms", random, checkPeak)
	a.want("RESET statement_timeout; SELECT count(array_length(a, 1)) FROM (SELECT array_agg(g) a FROM generate_series(1, 200000) g) q", "1") // so nothing is kept
}

func TestNoStatementOutlastsItsTimeout(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.storeMeasurement("scada", 1, 300)
	s.signIn(s.startSQL(), "_none", "").outlast("300ms", sqltest.SlowStatements(), func(string) {})
}

// answerWatch is a transport that follows the answers to one path.
type answerWatch struct {
	path                 string
	answers, open, bytes atomic.Int64
}

type watchedBody struct {
	io.ReadCloser
	watch *answerWatch
	ended sync.Once
}

func (w *answerWatch) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && r.URL.Path == w.path {
		w.answers.Add(1)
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
	if 4*budget.Used() < watch.bytes.Load() {
		t.Errorf("a cursor has taken in %d bytes, of which %d are counted", watch.bytes.Load(), budget.Used())
	}
}

func TestSmallPagesChangeNoAnswer(t *testing.T) {
	t.Parallel()
	s, _, watch := watchLongSeries(t, 30_000, "/api/v1/aggregate")
	var lines strings.Builder
	for i := range 30_000 {
		fmt.Fprintf(&lines, "scada,turbine=T%d power=%d,mode=\"M%d\" %d\n", i%300, i*7%100, i/300%3, i/300*60)
	}
	s.writeSeconds("_none", lines.String())
	budget := exec.NewBudget(32 << 20)
	c := must(client.New(client.Config{URLs: s.URLs(), Transport: watch, Memory: budget}))
	paged := source.Open(source.Config{Client: c, Memory: smallPages{budget}})
	whole, _ := s.openSource("", 0)
	s.check(errors.Join(paged.Take(t.Context()), whole.Take(t.Context())))
	s.writeSeconds("_none", "scada,turbine=T7 power=-1 61") // after the snapshots
	for _, statement := range []sqltest.Statement{
		{Text: "SELECT turbine, date_bin('1 s', time, '1970-01-01'), avg(power), max(power), last(mode, time) FROM scada GROUP BY 1, 2"},
		{Text: "SELECT turbine, date_trunc('minute', time), sum(power) FROM scada GROUP BY 1, 2", Zone: "Europe/Oslo"},
		{Text: "SELECT * FROM states('{_measurement=\"scada\"}', '1970-01-01', '1970-01-02')"}, // of which one series is over a page
		{Text: "SELECT * FROM lttb('power', '1970-01-01', '1970-01-02', 80)"},
		{Text: "SELECT * FROM sampled('mode', '1970-01-01', '1970-01-01 02:00', '10 min')"},
	} {
		want, got := sqltest.Run(t.Context(), whole, statement), sqltest.Run(t.Context(), paged, statement, pushing)
		if err := errors.Join(sqltest.Differ(statement, want, got), got.Err); err != nil || len(got.Rows) < 3000 {
			t.Errorf("%s gave %d rows: %v", statement, len(got.Rows), err)
		}
	}
	if watch.answers.Load() < 20 {
		t.Errorf("the reports came in only %d answers", watch.answers.Load())
	}
	paged.Close()
	s.await("return of the memory", time.Minute, func() bool { return budget.Used() == 0 })

	s.check(budget.Take(32<<20 - 100<<10))
	_, err := c.Aggregate(t.Context(), &client.AggregateRequest{Scope: client.Scope{Selectors: []string{"power"}}, Every: time.Second, Functions: []client.Function{client.Max}})
	if got := (sqltest.Answer{Err: err}); got.Code() != value.OutOfMemory {
		t.Errorf("an answer that is over the memory gave %v", err)
	}
}

func TestSamplingAFleetInSmallPagesDividesItsSeries(t *testing.T) {
	t.Parallel()
	s, watch := newSite(t, 1), &answerWatch{path: "/api/v1/states"}
	var lines strings.Builder
	for turbine := range 3000 {
		fmt.Fprintf(&lines, "scada,turbine=T%d power=1 0\n", turbine)
	}
	s.write(lines.String())
	snapshot := source.Open(source.Config{Client: must(client.New(client.Config{URLs: s.URLs(), Transport: watch})), Memory: smallPages{exec.NewBudget(32 << 20)}})
	defer snapshot.Close()
	got := sqltest.Run(t.Context(), snapshot, sqltest.Statement{Text: "SELECT count(*) FROM sampled('power', '1970-01-01', '1970-01-02', '1 hour')"})
	if fmt.Sprint(got.Rows) != "[[72000]]" || watch.answers.Load() < 3 || watch.answers.Load() >= 24 {
		t.Errorf("got %v, %v in %d answers", got.Rows, got.Err, watch.answers.Load())
	}
}

type smallPages struct{ *exec.Budget }

func (smallPages) PageBytes() int { return 128 << 10 }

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
