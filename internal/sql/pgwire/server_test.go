package pgwire

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

func TestWhatCannotBeHonouredIsRefused(t *testing.T) {
	h := start(t, Config{}, "")
	h.tables.Store(&sqltest.Catalog{smallTable(), {Name: "zero", Of: textColumns("s"), Rows: [][]value.Value{{value.NewText("a\x00b")}}}})
	conn := h.connect()
	for _, sql := range []string{
		"INSERT INTO t VALUES (1)", "DELETE FROM t", "DROP TABLE t", "COPY t FROM STDIN", "COPY t TO '/tmp/t'", "SELECT * INTO u FROM t",
		"BEGIN ISOLATION LEVEL REPEATABLE READ", "SET default_transaction_isolation = serializable",
		"SET DateStyle = German", "SET IntervalStyle = iso_8601", "SET client_encoding = LATIN1", "SET extra_float_digits = 0",
		"SET standard_conforming_strings = off", "SET search_path = other", "SET timezone = 'Mars/Olympus'", "SET timezone = 'NaN'",
		"SET server_version = 16", "SET work_mem = 1", "SHOW work_mem", "COPY t TO STDOUT (FORMAT csv, QUOTE '*')",
		"SELECT * FROM zero", "COPY zero TO STDOUT", "COPY zero TO STDOUT BINARY",
	} {
		if err := h.run(conn, sql); err == nil {
			t.Errorf("%s succeeded", sql)
		} else {
			h.wantCode(fmt.Errorf("%s: %w", sql, err), value.FeatureNotSupported)
		}
	}
	h.wantCode(h.run(conn, "SELECT '\xff'"), value.CharacterNotInRepertoire)
	h.tables.Store(&sqltest.Catalog{{Name: "wide", Of: textColumns(strings.Split(strings.Repeat("x", 1<<15), "")...)}})
	h.wantCode(h.run(conn, "TABLE wide"), "54011")
	h.wantCode(h.run(conn, "SELECT '"+strings.Repeat("x", maxMessageBytes)+"'"), value.ProgramLimitExceeded)
}

func TestAConnectionBeginsWithItsOptions(t *testing.T) {
	h := start(t, Config{}, "")
	conn, err := h.tryToConnect("max_protocol_version=3.2&application_name=a&options=-c%20TimeZone%3DAsia/Tokyo%20--search-path%3Dpublic")
	h.check(err)
	h.check(h.run(conn, "SET timezone = UTC; SET application_name = b"))
	h.check(h.run(conn, "DISCARD ALL"))
	if got := conn.ParameterStatus("TimeZone") + " " + conn.ParameterStatus("application_name"); got != "Asia/Tokyo a" {
		t.Errorf("the parameters went back to %s", got)
	}
	_, err = h.tryToConnect("DateStyle=German")
	h.wantCode(err, value.FeatureNotSupported)
}

func TestAnExposedServerNeedsTLSAndAPassword(t *testing.T) {
	withCertificate := httptest.NewTLSServer(nil)
	withCertificate.Close()
	cfg := Config{Exposed: true, TLS: &tls.Config{Certificates: withCertificate.TLS.Certificates}}
	h := start(t, cfg, "secret")
	_, err := h.tryToConnect("sslmode=disable&password=secret")
	h.wantCode(err, value.InvalidAuthorization)
	for _, wrong := range []string{"", "other", "a%0Ab"} {
		_, err = h.tryToConnect("sslmode=require&password=" + wrong)
		h.wantCode(err, value.InvalidPassword)
	}
	conn, err := h.tryToConnect("sslmode=require&password=secret")
	h.check(err)
	h.check(h.run(conn, "TABLE t"))

	_, err = start(t, cfg, "").tryToConnect("sslmode=require")
	h.wantCode(err, value.InvalidAuthorization)
}

func TestACancelStopsTheStatementEvenOnAFullServer(t *testing.T) {
	h := start(t, Config{MaxConnections: 1}, "")
	conn := h.connect()
	_, err := h.tryToConnect("")
	h.wantCode(err, value.TooManyConnections)
	h.check(conn.CancelRequest(t.Context())) // between statements it does nothing

	ended := make(chan error, 1)
	go func() { ended <- h.run(conn, "TABLE stalled") }()
	<-h.stalled
	wrong, _ := (&pgproto3.CancelRequest{ProcessID: conn.PID(), SecretKey: []byte{^conn.SecretKey()[0], 0, 0, 0}}).Encode(nil)
	if h.send(t, wrong); h.open.Load() != 1 || len(ended) > 0 {
		t.Error("a wrong secret ended the statement")
	}
	h.check(conn.CancelRequest(t.Context()))
	h.wantCode(<-ended, value.QueryCanceled)

	h.check(h.run(conn, "SET statement_timeout = '10ms'"))
	h.wantCode(h.run(conn, "TABLE stalled"), value.QueryCanceled)
	h.wantCode(h.run(conn, "SELECT count(*) FROM generate_series(1, 1000000000000)"), value.QueryCanceled)
}

// send writes some bytes on a connection of their own, and returns once the server has closed that.
func (h *harness) send(t *testing.T, input []byte) {
	socket, err := net.Dial("tcp", h.address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go func() {
		_, _ = socket.Write(input) // the server may hang up first
		time.Sleep(time.Millisecond)
		_ = socket.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(io.Discard, socket)
}

func TestLeavingStopsTheStatement(t *testing.T) {
	h := start(t, Config{}, "")
	conn := h.connect()
	conn.Exec(t.Context(), "BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH c; TABLE stalled")
	<-h.stalled
	conn.Conn().Close()
	h.eventually("its snapshots are closed", func() bool { return h.open.Load() == 0 })
}

func TestAnUnreadResultIsGivenUp(t *testing.T) {
	h := start(t, Config{Idle: 200 * time.Millisecond}, "")
	conn := h.connect()
	h.check(h.run(conn, "BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH c"))
	h.eventually("the cursor's snapshot is closed", func() bool { return h.open.Load() == 0 })
	h.wantCode(h.run(conn, "FETCH c"), value.SnapshotTooOld)

	h.connect().Exec(t.Context(), "SELECT generate_series(1, 1000000000000)")
	h.eventually("a stream that nobody reads has ended", func() bool { return h.opened.Load() == 2 && h.open.Load() == 0 })
}

func TestStatementsShareOneBudget(t *testing.T) {
	h := start(t, Config{}, "")
	conn := h.connect()
	h.check(h.run(conn, "SELECT n, repeat('x', 100) FROM generate_series(1, 200000) n"))
	h.wantCode(h.run(conn, "SELECT n, repeat('x', 100) FROM generate_series(1, 200000) n ORDER BY -n"), value.OutOfMemory)
	err := h.run(conn, "BEGIN")
	for i := 0; err == nil && i < 1000; i++ {
		err = h.run(conn, fmt.Sprintf("DECLARE c%d CURSOR FOR TABLE t", i))
	}
	h.wantCode(err, value.OutOfMemory)
	h.check(h.run(conn, "ROLLBACK; TABLE t"))
}

func TestAPreparedStatementReadsAFreshSnapshot(t *testing.T) {
	h := start(t, Config{}, "")
	conn := h.connect()
	h.check(conn.ExecParams(t.Context(), "TABLE t", nil, nil, nil, nil).Read().Err)
	_, err := conn.Prepare(t.Context(), "all", "TABLE t", nil)
	h.check(err)

	changed := smallTable()
	changed.Rows = changed.Rows[:1]
	h.tables.Store(&sqltest.Catalog{changed})
	if result := conn.ExecPrepared(t.Context(), "all", nil, nil, nil).Read(); len(result.Rows) != 1 {
		t.Errorf("got %+v, want the one row that is left", result)
	}
	h.tables.Store(&sqltest.Catalog{{Name: "t", Of: textColumns("n", "s")}})
	h.wantCode(conn.ExecPrepared(t.Context(), "all", nil, nil, nil).Read().Err, value.FeatureNotSupported)
}

func TestNowIsTheTransactionsStart(t *testing.T) {
	h := start(t, Config{}, "")
	conn := h.connect()
	now := func() string {
		time.Sleep(time.Millisecond)
		return string(conn.ExecParams(t.Context(), "SELECT now()", nil, nil, nil, nil).Read().Rows[0][0])
	}
	before := now()
	h.check(h.run(conn, "BEGIN"))
	first, second := now(), now()
	if h.check(h.run(conn, "COMMIT")); before == first || first != second || second == now() {
		t.Errorf("now() was %s, and in a transaction %s and %s", before, first, second)
	}
}

func FuzzMessages(f *testing.F) {
	for _, script := range []string{
		"Query BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH 2 c; COPY t TO STDOUT CSV; SET timezone = 1",
		"Parse q SELECT s, $2::int[] FROM t WHERE n > $1\nDescribe S q\nBind p q 1 1 {1}\nDescribe P p\nExecute p 1\nClose P p",
		"Parse - DECLARE c CURSOR WITH HOLD FOR TABLE t\nBind p - 0\nExecute p 0\nExecute p 0\nExecute c 1",
		"Parse - FETCH c\nBind p - 0\nQuery DECLARE c CURSOR WITH HOLD FOR TABLE t\nExecute p 0",
	} {
		var input []byte
		for line := range strings.Lines(script) {
			input, _ = messageOf(strings.TrimSpace(line)).Encode(input)
		}
		f.Add(input)
	}
	startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "me"}}).Encode(nil)
	log := &bytes.Buffer{} // which only a bug writes to
	h := start(f, Config{Log: slog.New(slog.NewTextHandler(log, nil))}, "")
	f.Fuzz(func(t *testing.T, input []byte) {
		h.send(t, input)
		if h.send(t, append(startup[:len(startup):len(startup)], input...)); log.Len() > 0 {
			t.Fatal(log)
		}
	})
}

type brokenRows struct {
	tree.Rows
	why error
}

func (r brokenRows) Next(ctx context.Context) ([][]value.Value, error) {
	rows, err := r.Rows.Next(ctx)
	if err != nil {
		return nil, r.why
	}
	return rows, nil
}

type brokenTable struct {
	tree.Table
	why error
}

func (t brokenTable) Scan(ctx context.Context, columns []int) (tree.Rows, error) {
	rows, err := t.Table.Scan(ctx, columns)
	return brokenRows{rows, t.why}, err
}

func TestAClosedConnectionIsNotTheLastRow(t *testing.T) {
	h := start(t, Config{}, "")
	for _, table := range []string{"cut", "hung_up"} {
		for _, sql := range []string{"TABLE %s", "SELECT count(*) FROM %s", "COPY %s TO STDOUT", "BEGIN; DECLARE c CURSOR FOR TABLE %s; FETCH ALL c"} {
			h.wantCode(h.run(h.connect(), fmt.Sprintf(sql, table)), value.SystemError)
		}
	}

	conn := h.connect()
	results := conn.Exec(t.Context(), "TABLE stalled")
	<-h.stalled
	h.check(conn.Conn().(*net.TCPConn).CloseWrite())
	if results.Close() == nil {
		t.Error("a statement that its client's half-close had stopped succeeded")
	}
}

func TestIdleCursorsLeaveRoomForOthers(t *testing.T) {
	for _, each := range []int{1, 1000} {
		h := start(t, Config{}, "")
		var conn *pgconn.PgConn
		var err error
		for i := 0; err == nil; i++ {
			if i%each == 0 {
				conn = h.connect()
				h.check(h.run(conn, "BEGIN"))
			}
			err = h.run(conn, fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT generate_series(1, 9999); FETCH c%[1]d", i))
		}
		h.wantCode(err, value.OutOfMemory)
		h.check(h.run(h.connect(), "SELECT * FROM t ORDER BY s"))
	}
}

func TestOneReaderLeavesTheLastOfTheMemory(t *testing.T) {
	h := start(t, Config{}, "")
	greedy := h.connect()
	var err error
	for i := 0; err == nil; i++ {
		_, err = greedy.Prepare(t.Context(), fmt.Sprint("s", i), "SELECT '"+strings.Repeat("x", 1000)+"'", nil)
	}
	h.wantCode(err, value.OutOfMemory)
	h.check(h.run(h.connect(), "SELECT * FROM t ORDER BY s"))
}
