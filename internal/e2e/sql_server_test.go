package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/value"
)

// startSQL runs shardline sql until the test ends, and returns its address.
func (s *site) startSQL(args ...string) string {
	s.t.Helper()
	address, _ := s.startSQLProcess(args...)
	return address
}

func (s *site) startSQLProcess(args ...string) (address string, pid int) {
	s.t.Helper()
	cmd := exec.Command(binary, append([]string{"sql", "--listen", "127.0.0.1:0"}, args...)...)
	cmd.Env, cmd.Stderr = s.command(binary).Env, os.Stderr
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	s.check(cmd.Start())
	s.t.Cleanup(func() {
		if err := errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait()); err != nil {
			s.t.Error("shardline sql:", err)
		}
	})
	if !lines.Scan() || !strings.Contains(lines.Text(), "ready") {
		s.t.Fatalf("shardline sql printed %q", lines.Text())
	}
	return localAddress.FindString(lines.Text()), cmd.Process.Pid
}

// analyst is a connection to shardline sql.
type analyst struct {
	*site
	conn *pgconn.PgConn
}

func (s *site) tryToSignIn(address, database, token string) (*analyst, error) {
	cfg := must(pgconn.ParseConfig("postgresql://anyone@" + address))
	cfg.Database, cfg.Password = database, token
	conn, err := pgconn.ConnectConfig(s.t.Context(), cfg)
	if err == nil {
		s.t.Cleanup(func() { conn.Conn().Close() })
	}
	return &analyst{s, conn}, err
}

func (s *site) signIn(address, database, token string) *analyst {
	s.t.Helper()
	a, err := s.tryToSignIn(address, database, token)
	s.check(err)
	return a
}

// rows returns those of the last statement, each with | between its values.
func (a *analyst) rows(sql string) (rows []string, _ error) {
	results, err := a.conn.Exec(a.t.Context(), sql).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", sql, err)
	}
	for _, row := range results[len(results)-1].Rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			if cells[i] = string(cell); cell == nil {
				cells[i] = "null"
			}
		}
		rows = append(rows, strings.Join(cells, "|"))
	}
	return rows, nil
}

func (a *analyst) want(sql string, rows ...string) {
	a.t.Helper()
	got, err := a.rows(sql)
	if err != nil {
		a.t.Error(err)
		return
	}
	a.wantPrinted(sql, got, rows...)
}

func (a *analyst) wantRefusal(sql string, code value.Code) {
	a.t.Helper()
	_, err := a.rows(sql)
	a.wantState(err, code)
}

func (s *site) wantState(err error, code value.Code) {
	s.t.Helper()
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != string(code) {
		s.t.Errorf("got %v, want SQLSTATE %s", err, code)
	}
}

const listColumns = `SELECT table_name, string_agg(column_name, ' ' ORDER BY ordinal_position) FROM information_schema.columns
	WHERE table_schema = 'public' GROUP BY 1 ORDER BY 1`

func TestSQLGivesEveryNameAColumnOfItsOwn(t *testing.T) {
	t.Parallel()
	s, long := newSite(t, 1), strings.Repeat("é", 31)
	s.write(`m,site=a,time_ns=label x=1,x_text=2,site=3,site_2=4 1999
m,site=a,time_ns=label x="Bad" 1999
m x="Worse" -1
pg_class,` + long + `long=a ` + long + `longer=1 1`)
	must(s.client.WriteBulk(t.Context(), []client.Points{
		{Series: client.Series{Name: "time"}, T: []int64{5}, V: []float64{1}},
		{Series: client.Series{Name: "up", Labels: map[string]string{"_measurement": "_none"}}, T: []int64{5}, V: []float64{2}},
	}))
	a := s.signIn(s.startSQL(), "any", "")
	a.want(listColumns,
		"_none|time time_ns time_2 up",
		"m|time time_ns site time_ns_2 site_3 site_2 x x_text x_text_2",
		"pg_class|time time_ns "+long+"l "+long[2:]+"_2")
	a.want("SELECT * FROM m ORDER BY time",
		"1969-12-31 23:59:59.999999+00|-1|null|null|null|null|null|null|Worse",
		"1970-01-01 00:00:00.000001+00|1999|a|label|3|4|1|2|Bad")
	a.want("SELECT site, max(site_3), count(x_text_2) FROM m WHERE time_ns_2 = 'label' GROUP BY 1", "a|3|1")
	a.want("SELECT time_2, up FROM _none ORDER BY 1", "1|null", "null|2")
	a.want("SELECT "+long+"long FROM public.pg_class", "a")
	a.want("SELECT oid::regclass FROM pg_class WHERE relname = 'pg_class' ORDER BY oid", "pg_class", "public.pg_class")
}

func TestSQLNeverMixesDatabases(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	address := s.startSQL()
	early := s.signIn(address, "other", "")
	early.want(listColumns)
	early.want(`SELECT * FROM lttb('x', 'epoch', now(), 3)`)
	s.wantAnswer(0, "", "POST /write?db=wind m x=1 1", "204")
	early.want("SELECT x FROM m", "1")

	s.wantAnswer(0, "", "POST /write?db=wind&rp=raw m x=2,y=2 1", "204")
	s.wantAnswer(0, "", "POST /write m x=3 1\nm,_db=wind,_rp=autogen x=4 1\nm,_db=wind/raw x=5 1\nm,_db=_none x=6 1", "204")
	early.wantRefusal("SELECT x FROM m", value.InvalidCatalogName)
	_, err := s.tryToSignIn(address, "other", "")
	s.wantState(err, value.InvalidCatalogName)
	for database, want := range map[string][]string{"wind": {"1", "4"}, "wind/autogen": {"1", "4"}, "wind/raw": {"2", "5"}, "_none": {"3", "6"}} {
		a := s.signIn(address, database, "")
		a.want("SELECT x FROM m ORDER BY x", want...)
		a.want("SELECT min(x), max(x), count(x) FROM m", strings.Join(want, "|")+"|2")
		a.want(`SELECT value FROM lttb('x', 'epoch', now(), 3) ORDER BY 1`, want...)
		a.want(`SELECT value FROM states('x', 'epoch', now()) ORDER BY 1`, want...)
		a.want(`SELECT count(*) FROM episodes('{_measurement="m"}', 'epoch', now(), 'x > 0')`, "2")
	}
	a := s.signIn(address, "wind", "")
	a.want(listColumns, "m|time time_ns x")
	a.want("SELECT datname FROM pg_database ORDER BY 1", "_none", "wind", "wind/raw")
	a.want(`SELECT value FROM lttb('x{_rp="raw"}', 'epoch', now(), 3)`)
}

func TestSQLKeepsToTheTokensScope(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?db=wind m,site=north power=1,price=2 1\nm,site=north price=2 2\nm,site=south,owner=x power=3 1\nrents rent=4 1", "204")
	s.wantAnswer(0, rootToken, "POST /write?db=secret m,site=south power=5 1", "204")
	reader, writer := s.asRoot("token", "create", "r", "--read", `power{site="north"}`), s.asRoot("token", "create", "w", "--write", `{site="north"}`)
	address := s.startSQL()
	for token, code := range map[string]value.Code{"": value.InvalidPassword, "wrong": value.InvalidPassword, writer: value.InsufficientPrivilege} {
		_, err := s.tryToSignIn(address, "wind", token)
		s.wantState(err, code)
	}
	s.signIn(address, "wind", rootToken).want("SELECT count(*) FROM m", "3")

	a := s.signIn(address, "wind", reader)
	a.want(listColumns, "m|time time_ns site power")
	a.want("SELECT datname FROM pg_database", "wind")
	a.want("SELECT time_ns, site, power FROM m", "1|north|1")
	a.want("SELECT count(*), sum(power) FROM m", "1|1")
	a.want(`SELECT name, value FROM lttb('{site!=""}', 'epoch', now(), 3)`, "power|1")
	a.wantRefusal("TABLE rents", value.UndefinedTable)
	a.wantRefusal("SELECT price FROM m", value.UndefinedColumn)
	s.asRoot("token", "revoke", "r")
	a.wantRefusal("TABLE m", value.InvalidPassword)
}

func TestARevokedTokenGetsNoFurtherRow(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write m x=1 1\nm x=2 2\nm x=3 3", "204")
	token, address := s.asRoot("token", "create", "r", "--read", "{}"), s.startSQL()
	var readers []*analyst
	for _, query := range []string{"SELECT x FROM m", "SELECT x FROM m ORDER BY -x DESC", "SELECT value FROM lttb('x', 'epoch', now(), 3)"} {
		a := s.signIn(address, "any", token)
		a.want("DECLARE c CURSOR WITH HOLD FOR "+query+"; FETCH c", "1")
		a.want("FETCH c", "2")
		readers = append(readers, a)
	}
	s.asRoot("token", "revoke", "r")
	for _, a := range readers {
		a.wantRefusal("FETCH c", value.InvalidPassword)
	}
}

func TestAnotherDatabaseNeverStandsInForAnEmptiedOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?db=test m x=1 1", "204")
	s.wantAnswer(0, "", "POST /write?db=plant m x=2 1", "204")
	a := s.signIn(s.startSQL(), "test", "")
	must(s.client.Delete(t.Context(), client.Deletion{Selectors: []string{`{_db="test"}`}}))
	a.wantRefusal("SELECT x FROM m", value.UndefinedTable)
	a.want(`SELECT value FROM lttb('x', 'epoch', now(), 3)`)
}

func TestSQLTableFunctions(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?precision=s m,id=A x=0 10\nm,id=A x=9 20\nm,id=A x=1 30\nm,id=A x=\"Bad\" 35\nm,id=A x=1 50\nm,id=B x=7 0", "204")
	a := s.signIn(s.startSQL(), "any", "")
	const minute, seconds = "'epoch', '1970-01-01 00:01Z'", "time_ns / 1000000000"
	a.want(`SELECT * FROM lttb('x{id="B"}', `+minute+`, 3)`, `x|{"id": "B", "_measurement": "m"}|1970-01-01 00:00:00+00|0|7`)
	a.want(`SELECT value FROM lttb('x{id="A"}', '0001-01-01', '9999-01-01', 3) ORDER BY time`, "0", "9", "1")
	a.want(`SELECT `+seconds+`, seconds, value, value_text FROM states('x{id="A"}', `+minute+`, '12 s') ORDER BY time`,
		"10|10|0|null", "20|10|9|null", "30|5|1|null", "35|12|null|Bad", "50|10|1|null")
	a.want(`SELECT labels->>'id', `+seconds+`, end_time FROM episodes('{id!=""}', `+minute+`, 'x > 5') ORDER BY 1`,
		"A|20|1970-01-01 00:00:30+00", "B|0|1970-01-01 00:01:00+00")
	a.want(`SELECT `+seconds+`, value, value_text FROM sampled('x{id="A"}', '1970-01-01 00:00:05Z', '1970-01-01 00:01:05Z', '15 s') ORDER BY time`,
		"20|9|null", "35|null|Bad", "50|1|null")
	a.want(`SELECT count(*) FROM sampled('x{id="B"}', `+minute+`, '1 s', '10 s')`, "10")
	a.want(`SELECT id, (SELECT max(value) FROM lttb('x{id="' || id || '"}', `+minute+`, 3)) FROM (SELECT DISTINCT id FROM m) d ORDER BY 1`, "A|9", "B|7")
	for _, empty := range []string{"lttb(NULL, " + minute + ", 3)", "states('x', now(), 'epoch')", "sampled('none', " + minute + ", '1 s')"} {
		a.want("SELECT * FROM " + empty)
	}
	for _, bad := range []string{
		"lttb('x{', " + minute + ", 3)", "lttb('', " + minute + ", 3)", "lttb('x', " + minute + ", 0)",
		"sampled('x', " + minute + ", '0 s')", "states('x', " + minute + ", '-1 s')", `episodes('{id="A"}', ` + minute + ", 'x >')",
	} {
		a.wantRefusal("SELECT * FROM "+bad, value.InvalidParameterValue)
	}
	a.wantRefusal("SELECT * FROM sampled('x', "+minute+", '1 month')", value.FeatureNotSupported)
}

// writeLargeTable stores more rows than a scan or the sockets hold at once, and returns how many.
func (s *site) writeLargeTable() int {
	const devices, times = 8, 100_000
	for d := range devices {
		p := client.Points{Series: client.Series{Labels: map[string]string{"_measurement": "m", "id": fmt.Sprint(d)}}}
		for i := range times {
			p.T, p.V = append(p.T, int64(i)*1e9), append(p.V, float64(i))
		}
		for _, p.Name = range []string{"x", "y"} {
			must(s.client.WriteBulk(s.t.Context(), []client.Points{p}))
		}
	}
	s.check(s.client.Seal(s.t.Context()))
	return devices * times
}

func TestSQLSamplesDenseSeriesAtStepsOfAnyLength(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.writeLargeTable()
	a := s.signIn(s.startSQL(), "any", "")
	for step, rows := range map[string]string{"7 s": "14286", "10 hours": "3"} {
		a.want(`SELECT count(*), bool_and(value = floor(time_ns / 1e9)) FROM sampled('x{id="3"}', '1970-01-01 00:00:00.5Z', to_timestamp(100000), '`+step+`')`, rows+"|t")
	}
}

func TestSQLScansMoreDevicesThanOneListHas(t *testing.T) {
	t.Parallel()
	const devices = 10_500
	s := newSite(t, 1)
	var lines strings.Builder
	for d := range devices {
		fmt.Fprintf(&lines, "m,site=S%d,id=%d|%d x=%[2]d,y=1 1\n", d%7, d, d%3)
	}
	s.write(lines.String() + "m,site=S0,id=only y=1 1")
	s.signIn(s.startSQL(), "any", "").want("SELECT count(*), count(DISTINCT id || site), sum(x * y) FROM m", fmt.Sprint(devices+1, "|", devices+1, "|", devices*(devices-1)/2))
}

func TestSQLReadsOneSnapshotThoughANodeIsLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	rows := s.writeLargeTable()
	a := s.signIn(s.startSQL(), "any", "")
	a.want("BEGIN; DECLARE c CURSOR FOR SELECT id, x, y FROM m; FETCH c", "0|0|0")
	s.shardline("admin", "delete", `{id="7"}`, "--yes")
	s.write("m,id=6 x=1,y=1 5\nm,id=9 x=1 1")
	s.KillNode(0)

	seen, rest := map[string]bool{"0|0|0": true}, must(a.rows("FETCH ALL c"))
	for _, row := range rest {
		cells := strings.Split(row, "|")
		seen[row] = cells[0] < "8" && cells[1] == cells[2]
		if !seen[row] {
			t.Fatalf("the cursor has the row %s", row)
		}
	}
	if len(seen) != rows || len(rest) != rows-1 {
		t.Errorf("the cursor has %d rows, of which %d differ, want %d", len(rest)+1, len(seen), rows)
	}
	a.want("SELECT count(*) FROM m", fmt.Sprint(rows/8*7+2))
}

func TestACursorOverATableFunctionKeepsTheSnapshotOfItsDeclaration(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.write("m,id=a x=1 1000")
	a := s.signIn(s.startSQL(), "any", "")
	must(a.rows("BEGIN; DECLARE c CURSOR FOR SELECT value FROM lttb('x', '1970-01-01', '1970-01-02', 10)"))
	s.write("m,id=a x=2 2000")
	a.want("FETCH ALL c", "1")
}

// Each request of a scan fails in turn, and the statement with it. A cancel withdraws the request that is waiting.
func TestSQLIsWholeOrAnError(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	rows := s.writeLargeTable()
	var allowed atomic.Int64
	var stalls atomic.Bool
	stalled, withdrawn := make(chan bool, 1), make(chan bool, 1)
	node := httputil.NewSingleHostReverseProxy(must(url.Parse(s.URLs()[0])))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/health" || r.URL.Path == "/api/v1/gateways" || r.URL.Query().Has("renew") || allowed.Add(-1) >= 0:
			node.ServeHTTP(w, r)
		case stalls.CompareAndSwap(true, false):
			_, _ = io.Copy(io.Discard, r.Body) // a server notices a hang-up only after the body
			stalled <- true
			<-r.Context().Done()
			withdrawn <- true
		default:
			http.Error(w, `{"code": "snapshot_expired", "message": "gone"}`, http.StatusGone)
		}
	}))
	t.Cleanup(proxy.Close)
	allowed.Store(2) // to sign in: the database of that name, and then any
	a := s.signIn(s.startSQL("--url", proxy.URL), "any", "")
	const sql = "SELECT count(x * y) FROM m"
	requests := int64(0)
	for ; ; requests++ {
		allowed.Store(requests)
		got, err := a.rows(sql)
		if err == nil {
			a.wantPrinted(sql, got, fmt.Sprint(rows))
			break
		}
		if s.wantState(err, value.SnapshotTooOld); t.Failed() {
			return
		}
	}
	if requests < 5 {
		t.Errorf("the scan took only %d requests", requests)
	}

	allowed.Store(requests - 1)
	stalls.Store(true)
	go func() {
		<-stalled
		_ = a.conn.CancelRequest(context.WithoutCancel(t.Context())) // or else the statement never ends
	}()
	a.wantRefusal(sql, value.QueryCanceled)
	<-withdrawn
}

func TestSQLFollowsItsCertificate(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	for _, dir := range []string{"old", "new"} {
		s.shardline("secure", "--out", dir, "--host", "127.0.0.1")
	}
	s.check(os.Symlink("old", filepath.Join(s.dir, "used")))
	address := s.startSQL("--tls-cert", filepath.Join(s.dir, "used/cert.pem"), "--tls-key", filepath.Join(s.dir, "used/key.pem"))
	trusting := func(dir string) error {
		_, err := s.tryToSignIn(address+"?sslmode=verify-full&sslrootcert="+filepath.Join(s.dir, dir, "cert.pem"), "any", "")
		return err
	}
	s.check(os.Remove(filepath.Join(s.dir, "used")))
	if s.check(trusting("old")); trusting("new") == nil {
		t.Error("a client that trusts another certificate connected")
	}
	s.check(os.Symlink("new", filepath.Join(s.dir, "used")))
	s.check(trusting("new"))
}

func TestSQLStartsOnlyWhereItIsSafe(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.fails("off loopback", "sql", "--listen", "0.0.0.0:0")
	s.fails("off loopback", "sql", "--listen", ":0")
	s.fails("go together", "sql", "--tls-cert", "cert.pem")
	s.fails("no such file", "sql", "--tls-cert", "cert.pem", "--tls-key", "key.pem")
	s.fails("--listen", "sql", "--listen", "5432")
	s.fails("not of the form", "sql", "--url", "ftp://127.0.0.1")
	s.fails("at least", "sql", "--memory", "1MiB")

	// Nor does it take the address or the memory of a node whose environment it has.
	cmd := s.command(binary, "sql")
	cmd.Env = append(cmd.Env, "SHARDLINE_LISTEN=127.0.0.1:1", "SHARDLINE_MEMORY=1", "SHARDLINE_SQL_LISTEN=nowhere")
	out, _ := cmd.CombinedOutput()
	s.wantText(string(out), "nowhere")
}

func TestSQLOverTheWireAnswersAsPostgreSQLDoes(t *testing.T) {
	t.Parallel()
	postgres, s := sqltest.StartPostgres(t), newSite(t, 1)
	ours := s.signIn(s.startSQL(), "any", "").conn
	byTime := regexp.MustCompile(`((?:first|last)\(\w+), time\)`) // the cluster tells the rows of one microsecond apart
	runs, withRows, wrong := 0, 0, 0
	for seed := uint64(101); seed < 101+*sqlSeeds && wrong < 10; seed++ {
		tables := sqltest.Catalog{s.storeMeasurement(fmt.Sprint("scada", seed), seed, 60), s.storeMeasurement(fmt.Sprint("mast", seed), ^seed, 20)}
		postgres.Load(t, tables...)
		for g, i := sqltest.NewGenerator(seed, tables...), 0; i < 100; i++ {
			statement := []func() sqltest.Statement{g.Query, g.Report}[i%2]()
			statement.Text = byTime.ReplaceAllString(statement.Text, "$1, time_ns)")
			want, got := sqltest.Ask(t.Context(), postgres.Conn, statement), sqltest.Ask(t.Context(), ours, statement)
			if runs++; want.Err != nil { // a row that is not read raises no error
				continue
			}
			if len(got.Rows) > 0 {
				withRows++
			}
			if err := sqltest.Differ(statement, want, got); err != nil {
				t.Errorf("seed %d: %v", seed, err)
				wrong++
			}
		}
	}
	if t.Logf("%d of %d statements had rows", withRows, runs); 2*withRows < runs {
		t.Error("that tests too little")
	}
}
