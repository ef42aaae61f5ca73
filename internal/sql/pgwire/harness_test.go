package pgwire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

func smallTable() *sqltest.Table {
	t := &sqltest.Table{Name: "t", Of: []value.Column{{Name: "n", Type: value.Int8}, {Name: "s", Type: value.Text}}, BatchRows: 2}
	for i, s := range []value.Value{value.NewText("a"), value.Null, value.NewText(""), value.NewText("x,\t\"y\"\\\n"), value.NewText(`\.`)} {
		t.Rows = append(t.Rows, []value.Value{value.NewInt(int64(i + 1)), s})
	}
	return t
}

// harness is a server of tables in memory. At its test's end, all that it took must have been given back.
type harness struct {
	t       testing.TB
	address string
	budget  *exec.Budget
	tables  atomic.Pointer[sqltest.Catalog]
	// A scan of the table stalled says so here, and then waits for its context.
	stalled      chan struct{}
	opened, open atomic.Int64 // snapshots
}

type memorySnapshot struct {
	sqltest.Catalog
	h *harness
}

func (s memorySnapshot) Databases(context.Context) ([]string, error) { return []string{"wind"}, nil }
func (memorySnapshot) Take(context.Context) error                    { return nil }
func (memorySnapshot) CheckToken(context.Context) error              { return nil }
func (s memorySnapshot) Close()                                      { s.h.open.Add(-1) }

func (s memorySnapshot) Table(ctx context.Context, schema, name string) (tree.Table, error) {
	switch name {
	case "stalled":
		return stalledTable{smallTable(), s.h.stalled}, nil
	case "cut":
		return brokenTable{smallTable(), io.EOF}, nil
	case "hung_up":
		return brokenTable{smallTable(), fmt.Errorf("posting: %w", io.EOF)}, nil
	}
	return s.Catalog.Table(ctx, schema, name)
}

type stalledTable struct {
	tree.Table
	began chan struct{}
}

func (t stalledTable) Scan(ctx context.Context, _ []int) (tree.Rows, error) {
	t.began <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

func start(t testing.TB, cfg Config, password string) *harness {
	h := &harness{t: t, budget: exec.NewBudget(8 << 20), stalled: make(chan struct{}, 8)}
	h.tables.Store(&sqltest.Catalog{smallTable()})
	cfg.Budget = h.budget
	cfg.SignIn = func(_ context.Context, _, given string, _ *exec.Budget) (func() Snapshot, error) {
		if given != password {
			return nil, value.Errorf(value.InvalidPassword, "wrong password")
		}
		return func() Snapshot {
			h.opened.Add(1)
			h.open.Add(1)
			return memorySnapshot{*h.tables.Load(), h}
		}, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	h.check(err)
	h.address = listener.Addr().String()
	var serving sync.WaitGroup
	ctx := t.Context()
	serving.Go(func() { Serve(ctx, listener, cfg) })
	t.Cleanup(func() {
		if serving.Wait(); h.open.Load() != 0 || h.budget.Used() != 0 {
			t.Errorf("%d snapshots and %d bytes were not given back", h.open.Load(), h.budget.Used())
		}
	})
	return h
}

func (h *harness) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) tryToConnect(options string) (*pgconn.PgConn, error) {
	conn, err := pgconn.Connect(h.t.Context(), "postgresql://me@"+h.address+"/wind?"+options)
	if err == nil {
		h.t.Cleanup(func() { conn.Conn().Close() })
	}
	return conn, err
}

func (h *harness) connect() *pgconn.PgConn {
	h.t.Helper()
	conn, err := h.tryToConnect("")
	h.check(err)
	return conn
}

func (h *harness) run(conn *pgconn.PgConn, sql string) error {
	return conn.Exec(h.t.Context(), sql).Close()
}

func (h *harness) wantCode(err error, code value.Code) {
	h.t.Helper()
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != string(code) {
		h.t.Errorf("got %v, want SQLSTATE %s", err, code)
	}
}

func (h *harness) eventually(what string, is func() bool) {
	h.t.Helper()
	for limit := time.Now().Add(time.Minute); !is(); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			h.t.Fatal("it is still not so that " + what)
		}
	}
}
