package sqltest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shardline/shardline/internal/sql/value"
)

// Postgres is a server of a test's own, which listens only on a socket in its folder.
type Postgres struct{ Conn *pgconn.PgConn }

// StartPostgres starts PostgreSQL 15 from the folder that SHARDLINE_POSTGRES names, or else from where Debian puts it.
// Without either, it skips the test.
func StartPostgres(t testing.TB) *Postgres {
	t.Helper()
	programs := os.Getenv("SHARDLINE_POSTGRES")
	if programs == "" {
		programs = "/usr/lib/postgresql/15/bin"
		if _, err := os.Stat(filepath.Join(programs, "initdb")); err != nil {
			t.Skip("PostgreSQL 15 is not installed, and SHARDLINE_POSTGRES names no folder of its programs")
		}
	}
	dir, err := os.MkdirTemp("", "postgres") // a socket's path must be short
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	owner := ownerOf(t, dir)
	command := func(name string, args ...string) *exec.Cmd {
		c := exec.Command(filepath.Join(programs, name), append([]string{"-D", filepath.Join(dir, "data")}, args...)...)
		c.Dir, c.SysProcAttr = dir, &syscall.SysProcAttr{Credential: owner}
		return c
	}
	if out, err := command("initdb", "--no-sync", "--locale=C", "--encoding=UTF8", "--auth=trust", "--username=postgres").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, out)
	}
	server := command("postgres", "-k", dir, "-p", "5432", "-c", "listen_addresses=", "-c", "fsync=off", "-c", "jit=off", "-c", "statement_timeout=60s")
	must(t, server.Start())
	t.Cleanup(func() {
		must(t, server.Process.Signal(syscall.SIGINT))
		must(t, server.Wait())
	})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		conn, err := pgconn.Connect(t.Context(), "host="+dir+" port=5432 user=postgres dbname=postgres sslmode=disable")
		if err == nil {
			p := &Postgres{conn}
			t.Cleanup(func() { _ = conn.Close(context.Background()) }) // the server stops next
			for _, column := range edges {
				p.exec(t, endpointAggregates(column.Type.Name()))
			}
			return p
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// ownerOf hands the folder to the user nobody if the test runs as root, since PostgreSQL does not.
func ownerOf(t testing.TB, dir string) *syscall.Credential {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	must(t, err)
	uid, uidErr := strconv.Atoi(nobody.Uid)
	gid, gidErr := strconv.Atoi(nobody.Gid)
	must(t, errors.Join(uidErr, gidErr))
	must(t, os.Chown(dir, uid, gid))
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}

// endpointAggregates defines first and last of a type, as the reference describes them.
func endpointAggregates(of string) (sql string) {
	for _, by := range []string{"timestamptz", "int8"} {
		sql += fmt.Sprintf(`
			CREATE TYPE %[1]s_%[2]s AS (v %[1]s, t %[2]s);
			CREATE FUNCTION add_point(all_points %[1]s_%[2]s[], v %[1]s, t %[2]s) RETURNS %[1]s_%[2]s[] STRICT RETURN all_points || (v, t)::%[1]s_%[2]s;`, of, by)
		for name, direction := range map[string]string{"first": "ASC", "last": "DESC"} {
			sql += fmt.Sprintf(`
				CREATE FUNCTION %[3]s_point(points %[1]s_%[2]s[]) RETURNS %[1]s RETURN (SELECT v FROM unnest(points) ORDER BY t %[4]s, v DESC LIMIT 1);
				CREATE AGGREGATE %[3]s(%[1]s, %[2]s) (sfunc = add_point, stype = %[1]s_%[2]s[], finalfunc = %[3]s_point, initcond = '{}');`, of, by, name, direction)
		}
	}
	return sql
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (p *Postgres) exec(t testing.TB, sql string) {
	t.Helper()
	must(t, p.Conn.Exec(t.Context(), sql).Close())
}

// Load makes the tables, in place of any that have their names.
func (p *Postgres) Load(t testing.TB, tables ...*Table) {
	t.Helper()
	for _, table := range tables {
		var columns []string
		for _, c := range table.Of {
			columns = append(columns, fmt.Sprintf("%q %s", c.Name, c.Type))
		}
		sql := fmt.Appendf(nil, "DROP TABLE IF EXISTS %[1]q; CREATE TABLE %[1]q (%s);", table.Name, strings.Join(columns, ", "))
		for _, row := range table.Rows {
			literals := make([]string, len(row))
			for i, v := range row {
				if literals[i] = "NULL"; !v.IsNull() {
					literals[i] = quote(value.Format(table.Of[i].Type, v, nil))
				}
			}
			sql = fmt.Appendf(sql, "INSERT INTO %q VALUES (%s);", table.Name, strings.Join(literals, ", "))
		}
		p.exec(t, string(sql))
	}
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
