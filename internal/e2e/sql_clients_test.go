package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

const windLines = `scada,site=north,turbine=T1 power=1.5,mode="RUN" 1772323200
scada,site=north,turbine=T1 power=2.5 1772323800
scada,site=north,turbine=T1 mode="STOP" 1772324400
scada,site=south,turbine=T2 power=4 1772323200
scada,site=south,turbine=T2 power=-1 1772409600`

func sqlClientFile(name string) string { return must(filepath.Abs("testdata/sql/" + name)) }

// Each program prints what the file of its name in testdata/sql has. One that is not installed is skipped.
func TestRealClientsBrowseAndQuery(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?db=wind&precision=s "+windLines, "204")
	address := s.startSQL()
	url := "postgresql://me@" + address + "/wind"
	const debianPython, jdbc = "/usr/bin/python3", "/usr/share/java/postgresql.jar"
	python, superset := cmp.Or(os.Getenv("PYTHON"), debianPython), os.Getenv("SHARDLINE_SUPERSET_PYTHON")
	adbc := cmp.Or(os.Getenv("SHARDLINE_ADBC_PYTHON"), python)
	for name, c := range map[string]struct{ needs, run []string }{
		"psql":       {[]string{"psql", "--version"}, []string{"psql", "-XAq", "-v", "ON_ERROR_STOP=1", "-f", sqlClientFile("psql.sql"), url}},
		"psycopg":    {[]string{python, "-c", "import psycopg"}, []string{python, sqlClientFile("notebook.py"), "psycopg", url}},
		"sqlalchemy": {[]string{python, "-c", "import pandas, psycopg, sqlalchemy"}, []string{python, sqlClientFile("notebook.py"), "sqlalchemy", url}},
		"adbc":       {[]string{adbc, "-c", "import adbc_driver_postgresql"}, []string{adbc, sqlClientFile("notebook.py"), "adbc", url}},
		"odbc": {
			[]string{debianPython, "-c", "import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()"},
			[]string{debianPython, sqlClientFile("notebook.py"), "odbc", url},
		},
		"jdbc": {
			[]string{"javap", "-cp", jdbc, "org.postgresql.Driver"},
			[]string{"java", "-Duser.timezone=Europe/Oslo", "-cp", jdbc, sqlClientFile("Browse.java"), "jdbc:postgresql://" + address + "/wind?user=me"},
		},
		"superset": {[]string{superset, "--version"}, []string{superset, sqlClientFile("superset_chart.py"), url}},
	} {
		t.Run(name, func(t *testing.T) {
			if err := exec.Command(c.needs[0], c.needs[1:]...).Run(); err != nil {
				t.Skipf("%q: %v", c.needs, err)
			}
			got, err := s.run(c.run[0], c.run[1:]...)
			if want := string(must(os.ReadFile(sqlClientFile(name + ".txt")))); err != nil || got != want {
				t.Errorf("it ended with %v, and printed:\n%swant:\n%s", err, got, want)
			}
		})
	}

	t.Run("pgx", func(t *testing.T) {
		conn := must(pgx.Connect(t.Context(), url))
		defer conn.PgConn().Conn().Close()
		if err := conn.Ping(t.Context()); err != nil {
			t.Error(err)
		}
		first := time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
			var got struct {
				modes []string
				began time.Time
				took  time.Duration
				power float64
			}
			err := conn.QueryRow(t.Context(), `SELECT array_agg(mode ORDER BY time) FILTER (WHERE mode IS NOT NULL), min(time), max(time) - min(time), sum(power)
				FROM scada WHERE turbine = ANY($1) AND time >= $2 LIMIT $3`, mode, []string{"T1", "T9"}, first, 1).Scan(&got.modes, &got.began, &got.took, &got.power)
			if err != nil || strings.Join(got.modes, " ") != "RUN STOP" || !got.began.Equal(first) || got.took != 20*time.Minute || got.power != 4 {
				t.Errorf("with %v: got %+v, %v", mode, got, err)
			}
		}
	})
}

// Neither tool is run. These statements have the constructs and catalogues of those that their sources and users' logs show.
func TestSQLHasWhatGrafanaAndPowerBIUse(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?db=wind&precision=s "+windLines, "204")
	a := s.signIn(s.startSQL(), "wind", "")

	// Grafana's editor, and then its macros for a time's group and range.
	const path = "string_to_array(current_setting('search_path'), ',')"
	const searched = `(SELECT CASE WHEN trim(names[k]) = '"$user"' THEN user ELSE trim(names[k]) END
		FROM generate_series(array_lower(` + path + `, 1), array_upper(` + path + `, 1)) k, ` + path + ` names)`
	a.want("SELECT current_setting('server_version_num')::int / 100, (SELECT extversion FROM pg_extension)", "1500|null")
	a.want("SELECT quote_ident(table_schema) || '.' || quote_ident(table_name) FROM information_schema.tables WHERE quote_ident(table_schema) IN "+searched, "public.scada")
	a.want(`SELECT quote_ident(column_name), data_type FROM information_schema.columns
		WHERE table_name = (parse_ident('public."scada"'))[array_length(parse_ident('a.b'), 1)] AND ordinal_position IN (1, 6) ORDER BY 1`,
		`"time"|timestamp with time zone`, "power|double precision")
	a.want(`SELECT floor(extract(epoch from "time") / 3600) * 3600 AS "time", turbine AS metric, avg(power) FROM scada
		WHERE "time" BETWEEN '2026-03-01T00:00:00Z' AND '2026-03-01T06:00:00.5Z' GROUP BY 1, 2 ORDER BY 1, 2`, "1772323200|T1|2", "1772323200|T2|4")

	// Power BI's driver loads the types, and its navigator then reads the tables, their keys and some rows.
	a.want(`SELECT t.typname, CASE WHEN proname = 'array_recv' THEN 'a' ELSE t.typtype END,
			CASE WHEN proname = 'array_recv' THEN t.typelem WHEN t.typtype = 'r' THEN rngsubtype ELSE 0 END
		FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace JOIN pg_proc ON pg_proc.oid = typreceive
			LEFT OUTER JOIN pg_class c ON c.oid = typrelid LEFT OUTER JOIN pg_range ON rngtypid = t.oid
		WHERE t.oid IN (25, 701, 1009, 1184) AND (typtype IN ('b', 'e') OR relkind = 'c') ORDER BY t.oid`, "text|b|0", "float8|b|0", "_text|a|25", "timestamptz|b|0")
	a.want("SELECT pg_type.oid, enumlabel FROM pg_type JOIN pg_enum ON enumtypid = pg_type.oid ORDER BY oid, enumsortorder")
	a.want("SELECT attname FROM pg_attribute JOIN pg_type ON typrelid = attrelid WHERE attnum > 0 AND NOT attisdropped")
	a.want("select CHARACTER_SET_NAME from INFORMATION_SCHEMA.CHARACTER_SETS", "UTF8")
	a.want("select TABLE_NAME, TABLE_TYPE from INFORMATION_SCHEMA.TABLES where TABLE_SCHEMA not in ('pg_catalog', 'information_schema')", "scada|BASE TABLE")
	a.want("select IS_NULLABLE, DATA_TYPE || '!' from INFORMATION_SCHEMA.COLUMNS where COLUMN_NAME = 'time_ns' and DATA_TYPE like '%int%'", "NO|bigint!")
	a.want(`select k.CONSTRAINT_SCHEMA || '_' || k.COLUMN_NAME as N
		from (select distinct UNIQUE_CONSTRAINT_NAME from INFORMATION_SCHEMA.REFERENTIAL_CONSTRAINTS) r
			inner join INFORMATION_SCHEMA.KEY_COLUMN_USAGE k on k.CONSTRAINT_NAME = r.UNIQUE_CONSTRAINT_NAME
			inner join INFORMATION_SCHEMA.TABLE_CONSTRAINTS c on c.TABLE_NAME = k.TABLE_NAME and c.CONSTRAINT_TYPE in ('PRIMARY KEY') order by N`)
	a.want(`select "rows"."turbine", sum(cast("rows"."power" as decimal)) as "a0"
		from (select "$Table".* from "public"."scada" "$Table" where "$Table"."time" >= timestamp '2026-03-01 00:00:00') "rows"
		group by "turbine" order by 1 limit 1000001`, "T1|4.0", "T2|3")
	a.want("DISCARD ALL")
}
