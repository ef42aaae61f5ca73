package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/pushdown"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

var sqlSeeds = flag.Uint64("sql-seeds", 3, "how many seeds of random statements to run through a cluster")

// storeRows writes some rows of a sqltest.Measurement.
func (s *site) storeRows(table *sqltest.Table, rows [][]value.Value) {
	const firstLabel, firstField = 2, 4
	var batch []client.Points
	for _, row := range rows {
		labels := map[string]string{"_measurement": table.Name}
		for i := firstLabel; i < len(row); i++ {
			p := client.Points{Series: client.Series{Name: table.Of[i].Name, Labels: labels}, T: []int64{row[1].Int()}}
			switch {
			case row[i].IsNull():
			case i < firstField:
				labels[p.Name] = row[i].Text()
			case table.Of[i].Type == value.Text:
				p.Text = []string{row[i].Text()}
				batch = append(batch, p)
			default:
				p.V = []float64{row[i].Float()}
				batch = append(batch, p)
			}
		}
	}
	must(s.client.WriteBulk(s.t.Context(), batch))
}

// storeMeasurement leaves some of a table's points in slices, some late in heads, and deletes some.
func (s *site) storeMeasurement(name string, seed uint64, rows int) *sqltest.Table {
	table := sqltest.Measurement(name, seed, rows)
	s.storeRows(table, table.Rows[:rows*2/3])
	s.check(s.client.Seal(s.t.Context()))
	s.storeRows(table, table.Rows[rows*2/3:])
	const turbine, wind = 3, 6
	at := table.Rows[0][1].Int()
	from, until := at-int64(time.Hour), at+int64(time.Hour)
	must(s.client.Delete(s.t.Context(), client.Deletion{
		Selectors: []string{fmt.Sprintf(`wind{_measurement=%q,turbine=%q}`, name, table.Rows[0][turbine].Text())},
		Start:     client.At(time.Unix(0, from)), End: client.At(time.Unix(0, until)),
	}))
	for _, row := range table.Rows {
		if row[turbine].Text() == table.Rows[0][turbine].Text() && row[1].Int() >= from && row[1].Int() < until {
			row[wind] = value.Null
		}
	}
	table.Rows = slices.DeleteFunc(table.Rows, func(row []value.Value) bool { return row[4].IsNull() && row[5].IsNull() && row[wind].IsNull() })
	return table
}

func pushing(ctx context.Context, root tree.Node, settings *value.Settings) (tree.Node, error) {
	return pushdown.Rewrite(ctx, root, settings, exec.NewBudget(1<<20))
}

// explaining is a rewrite that notes the plan.
func explaining(plan *string) sqltest.Rewrite {
	return func(_ context.Context, root tree.Node, settings *value.Settings) (tree.Node, error) {
		*plan = strings.Join(exec.Explain(root, settings), "\n") + "\n"
		return root, nil
	}
}

var byTime = regexp.MustCompile(`((?:first|last)\(\w+), time\)`)

// compareWithModel holds a statement that is pushed down to the engine on the same rows in memory, which sqltest compares with
// PostgreSQL. It returns the plan, unless the model fails: a row that is not read raises no error.
func compareWithModel(ctx context.Context, model sqltest.Catalog, snapshot *source.Snapshot, statement sqltest.Statement) (plan string, _ error) {
	got := sqltest.Run(ctx, snapshot, statement, pushing, explaining(&plan))
	if strings.Contains(plan, "aggregate of") { // the cluster tells the rows of one microsecond apart
		statement.Text = byTime.ReplaceAllString(statement.Text, "$1, time_ns)")
	}
	want := sqltest.Run(ctx, model, statement)
	if want.Err != nil {
		return "", nil //nolint:nilerr // see above
	}
	if err := sqltest.Differ(statement, want, got); err != nil || got.Refused() {
		return plan, fmt.Errorf("%w\n%s", errors.Join(err, got.Err), plan)
	}
	return plan, nil
}

func TestPushingDownChangesNoAnswer(t *testing.T) {
	t.Parallel()
	s, runs, pushed, wrong := newSite(t, 3), 0, 0, 0
	for seed := uint64(1); seed <= *sqlSeeds && wrong < 10; seed++ {
		tables := sqltest.Catalog{s.storeMeasurement(fmt.Sprint("scada", seed), seed, 150)}
		snapshot, _ := s.openSource("", 0)
		for g, i := sqltest.NewGenerator(seed, tables...), 0; i < 300; i++ {
			statement := g.Report()
			if i%10 == 0 {
				statement = g.Query()
			}
			plan, err := compareWithModel(t.Context(), tables, snapshot, statement)
			if plan != "" {
				runs++
			}
			if strings.Contains(plan, "aggregate of") {
				pushed++
			}
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
				wrong++
			}
		}
		snapshot.Close()
	}
	if t.Logf("%d of %d statements had an aggregate pushed down", pushed, runs); 4*pushed < runs {
		t.Error("that tests too little")
	}
}

func TestUsualStatementsArePushedDown(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	tables := sqltest.Catalog{s.storeMeasurement("scada", 1, 300)}
	snapshot, _ := s.openSource("", 0)
	const ranking = "SELECT turbine AS t, avg(power) AS m FROM scada GROUP BY 1 ORDER BY 2 DESC"
	for _, c := range []struct{ zone, text, want string }{
		{"", "SELECT date_bin('10 minutes', time, '2001-01-01'), sum(power) FROM scada GROUP BY 1", "every 10m0s: sum of power"},
		{"", "SELECT turbine, max(power) FROM scada WHERE power IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2", "by turbine: max of power\n"},
		{"", "SELECT floor(extract(epoch FROM time) / 300) * 300, avg(wind) FROM scada WHERE turbine IN ('T1', 'T2') GROUP BY 1", "every 5m0s: mean of wind"},
		{"", "SELECT site, count(*) FROM scada WHERE wind > 3 AND status <> 'ok' GROUP BY 1", "where (wind > 3.0 AND status <> 'ok')"},
		{"", "SELECT turbine, last(status, time), max(time) FROM scada GROUP BY 1", "last of status"},
		{"", "SELECT count(DISTINCT turbine), min(upper(site)) FROM scada", "by site, turbine"},
		{"", "SELECT t, max(p) FROM (SELECT turbine AS t, power AS p FROM scada) q WHERE lower(t) <> 't1' GROUP BY t", "by turbine: max of power"},
		{"", "SELECT date_trunc('hour', time), turbine, avg(power) FROM scada JOIN (" + ranking + " LIMIT 2) r ON turbine = t GROUP BY 1, 2", "by turbine every 1h"},
		{"", "SELECT turbine, count(power) FROM scada WHERE turbine IN (SELECT t FROM (" + ranking + " LIMIT 3) r) GROUP BY 1", "by turbine: count"},
		{"", "SELECT time, power / m FROM scada JOIN (" + ranking + " LIMIT 1) r ON t = turbine", `"turbine"=~"`},
		{"", "SELECT count(wind) FROM scada JOIN (SELECT site AS s FROM scada ORDER BY time_ns, turbine LIMIT 9) r ON s = site", "Join"}, // which repeats rows
		{"", "SELECT count(wind) FROM scada JOIN (" + ranking + " LIMIT 2 OFFSET 9) r ON t = turbine", "count of wind"},
		{"Europe/Oslo", "SELECT date_trunc('day', time), avg(power) FROM scada GROUP BY 1", "every 1d in Europe/Oslo"},
		{"Europe/Oslo", "SELECT date_trunc('hour', time), avg(power) FROM scada GROUP BY 1", "aggregate of"},
		{"", "SELECT date_trunc('month', time AT TIME ZONE 'America/New_York'), sum(power) FROM scada GROUP BY 1", "every 1mo in America/New_York"},
		{"", "SELECT time, power FROM scada WHERE power > 0 AND turbine LIKE 'T_' AND time >= '2024-06-01'", "from 2024-06-01T00:00:00Z, at the times of power"},
	} {
		statement, plan := sqltest.Statement{Text: c.text, Zone: c.zone, Loose: true}, ""
		got := sqltest.Run(t.Context(), snapshot, statement, pushing, explaining(&plan))
		if err := sqltest.Differ(statement, sqltest.Run(t.Context(), tables, statement), got); err != nil || len(got.Rows) == 0 || !strings.Contains(plan, c.want) {
			t.Errorf("%s gave %d rows, %v, %v. Want %q in\n%s", c.text, len(got.Rows), got.Err, err, c.want, plan)
		}
	}
}

func TestSQLTotalsOverTimeFollowTheLines(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?precision=h m,turbine=A power=0,wind=5 0\nm,turbine=A power=30,wind=5 3\nm,turbine=A power=30,wind=1 4\n"+
		"m,turbine=B power=8,wind=5 0\nm,turbine=B power=8,wind=5 1\n", "204")
	snapshot, _ := s.openSource("", 0)
	for text, want := range map[string]string{
		"SELECT energy(power, time), time_weighted_mean(power, time), count(power) FROM m WHERE turbine = 'A'": "[[75 18.75 3]]",
		"SELECT energy(power, time), energy(power, time) FILTER (WHERE wind > 3) FROM m":                       "[[83 53]]",
		"SELECT energy(power, time), coalesce(max(power), -1) FROM m GROUP BY date_trunc('hour', time) ORDER BY date_trunc('hour', time)": "" +
			"[[13 8] [15 8] [25 -1] [30 30] [0 30]]",
		"SELECT e FROM (SELECT date_trunc('hour', time) h, energy(power, time) e FROM m GROUP BY 1) r WHERE h = '1970-01-01 02:00Z'": "[[25]]",
		"SELECT energy(power, time) FROM m GROUP BY turbine, time::date HAVING turbine = 'B' AND time::date = '1970-01-01'":          "[[8]]",
		"SELECT count(*) FROM (SELECT energy(power, time) FROM m GROUP BY date_trunc('hour', time)) r":                               "[[5]]",
		"SELECT count(*) FROM (SELECT time_weighted_mean(power, time) FROM m GROUP BY date_trunc('hour', time)) r":                   "[[4]]",
		"SELECT count(*), count(w) FROM (SELECT time_weighted_mean(power, time) w FROM m GROUP BY date_trunc('hour', time)) r":       "[[4 4]]",
	} {
		if got := sqltest.Run(t.Context(), snapshot, sqltest.Statement{Text: text}, pushing); fmt.Sprint(got.Rows) != want {
			t.Errorf("%s gave %v, %v; want %s", text, got.Rows, got.Err, want)
		}
	}
	refused := sqltest.Run(t.Context(), snapshot, sqltest.Statement{Text: "SELECT energy(power, time), count(*) FROM m"}, pushing)
	s.wantText(fmt.Sprint(refused.Err), "only where the cluster can compute all", "0A000")
	s.wantAnswer(0, "", `POST /api/v1/aggregate {"series":["power"],"functions":["energy","max"]}`, "400", "a request of its own")
}

func TestPushedAggregatesComeWholeInPages(t *testing.T) {
	t.Parallel()
	_, paging, pages := newPagedSite(t)
	snapshot := source.Open(source.Config{Client: paging, Memory: new(gauge)})
	defer snapshot.Close()
	for _, text := range []string{
		`SELECT site, id, date_trunc('second', time), sum(power), count("wind speed"), last(mode, time) FROM m GROUP BY 1, 2, 3`,
		`SELECT id, date_bin('2 seconds', time, '2000-01-01'), max(power), count(*) FROM m WHERE "wind speed" < 3 GROUP BY 1, 2`,
	} {
		statement, plan, before := sqltest.Statement{Text: text}, "", pages.Load()
		got := sqltest.Run(t.Context(), snapshot, statement, pushing, explaining(&plan))
		if !strings.Contains(plan, "aggregate of") || pages.Load() < before+5 || len(got.Rows) < 20 {
			t.Errorf("%s gave %d rows in %d requests, and %v, by\n%s", text, len(got.Rows), pages.Load()-before, got.Err, plan)
		}
		if err := sqltest.Differ(statement, sqltest.Run(t.Context(), snapshot, statement), got); err != nil {
			t.Error(err)
		}
	}
}

func TestAnAggregatesConditionIsCheckedUpFront(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.write("m,id=A power=1,wind=5 1\nm,id=A power=2,wind=1 2\nm,id=A power=4 3\n")
	for members, want := range map[string][]string{
		`"series":["{id=\"A\"}"],"where":"wind > 3","fields":["power"]`:   {"200", `"sum":[1]`},
		`"series":["{id=\"A\"}"],"where":"wind > 3"`:                      {"400", "it goes with fields"},
		`"series":["power"],"where":"wind > 3","fields":["power"]`:        {"400", "name no series"},
		`"series":[{"name":"power"}],"where":"wind > 3","fields":["p"]`:   {"400", "only selectors"},
		`"series":["{id=\"A\"}"],"where":"wind > > 3","fields":["power"]`: {"400", "where"},
	} {
		s.wantAnswer(0, "", `POST /api/v1/aggregate {"functions":["sum"],`+members+"}", want[0], want[1])
	}
}

func TestAGroupComesThoughOnlyAnotherFieldHasPointsThere(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?precision=s m,id=A,site=n power=1 0\nm,id=A,site=n power=2 1\nm,id=B,site=n wind=1 2\nm,id=C mode=\"off\" 1\n", "204")
	snapshot, _ := s.openSource("", 0)
	const byWindow = "SELECT count(power) FROM m WHERE time_ns >= 0 AND time_ns < %d GROUP BY date_trunc('second', time) ORDER BY 1"
	for text, want := range map[string]string{
		fmt.Sprintf(byWindow, int(2e9)):                                      "[[1] [1]]",
		fmt.Sprintf(byWindow, int(3e9)):                                      "[[0] [1] [1]]",
		"SELECT count(power) FROM m GROUP BY id ORDER BY 1":                  "[[0] [0] [2]]",
		"SELECT count(power) FROM m GROUP BY site ORDER BY 1":                "[[0] [2]]",
		"SELECT count(power) FROM m WHERE id < 'C' GROUP BY site ORDER BY 1": "[[2]]",
	} {
		if got := sqltest.Run(t.Context(), snapshot, sqltest.Statement{Text: text}, pushing); fmt.Sprint(got.Rows) != want {
			t.Errorf("%s gave %v, %v; want %s", text, got.Rows, got.Err, want)
		}
	}
}

// Each word is in turn the name of a field and a label, a label's value and a string. Pushdown spells it in selectors and formulas.
func TestPushingDownTakesAnyNameAndString(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	words := []string{
		"plain", "time", "TIME", "select", "true", "null", "and", "inf", "now", "7", "1h", "*", "$x", "/a/", "--", "/*", "a.b", "a::float", "a|b", "(", "{a}", "a,b=c", " ", "a ",
		`"`, `a"b`, "'", `\`, `a\nb`, "a\nb", "a\rb", "a\r\nb", "a\tb", "\x01", "%", "_", "é", "\ufffd", "\ufeff", "\u2028", "😀", "__name__x", "_field", "#text", "a_text", strings.Repeat("long", 60),
	}
	for i, word := range words {
		var batch []client.Points
		for k, id := range []string{word, word + word, "other", ""} {
			labels := map[string]string{"_measurement": fmt.Sprint("m", i), word: id}
			series := func(name string) client.Series { return client.Series{Name: name, Labels: labels} }
			batch = append(batch,
				client.Points{Series: series(word), T: []int64{1, 2, 3}, V: []float64{float64(k), 5, 9}},
				client.Points{Series: series(word), T: []int64{1, 2, 4, 5}, Text: []string{word, "b", word + word, ""}},
				client.Points{Series: series("x"), T: []int64{1, 3, 4, 5}, V: []float64{1, 2, 4, 8}})
		}
		must(s.client.WriteBulk(t.Context(), batch))
	}
	snapshot, _ := s.openSource("", 0)
	for i, word := range words {
		table := fmt.Sprint("m", i)
		names := []string{"TABLE", table, "WORD", "'" + strings.ReplaceAll(word, "'", "''") + "'"}
		stored := s.sourceTable(snapshot, table)
		for k, m := range stored.Members {
			if m.Name == word {
				names = append(names, []string{"LABEL", "NUMBER", "STRING"}[len(names)/2-2], `"`+strings.ReplaceAll(stored.Columns()[k].Name, `"`, `""`)+`"`)
			}
		}
		for _, text := range []string{
			"SELECT sum(x), count(*) FROM TABLE WHERE NUMBER > 1",
			"SELECT sum(NUMBER) FROM TABLE WHERE x < NUMBER OR NUMBER = 0",
			"SELECT sum(x) FROM TABLE WHERE STRING = WORD",
			"SELECT sum(x) FROM TABLE WHERE STRING NOT IN (WORD, '')",
			"SELECT sum(x) FILTER (WHERE STRING = ''), last(STRING, time_ns) FILTER (WHERE x < 5) FROM TABLE",
			"SELECT LABEL, sum(NUMBER), first(STRING, time_ns) FROM TABLE GROUP BY 1",
			"SELECT LABEL, count(x) FROM TABLE WHERE LABEL = WORD GROUP BY 1",
			"SELECT LABEL, max(NUMBER) FROM TABLE WHERE LABEL <> WORD AND x > 0 GROUP BY 1",
			"SELECT * FROM TABLE WHERE LABEL IN (WORD, 'other') AND STRING IS NOT NULL",
			"SELECT NUMBER FROM TABLE WHERE (LABEL LIKE '_%' OR LABEL IS NULL) AND NUMBER > 0",
		} {
			statement := sqltest.Statement{Text: strings.NewReplacer(names...).Replace(text)}
			want, got := sqltest.Run(t.Context(), snapshot, statement), sqltest.Run(t.Context(), snapshot, statement, pushing)
			if err := sqltest.Differ(statement, want, got); err != nil || got.Err != nil || len(want.Rows) == 0 {
				t.Errorf("%q: %s gave %v, %v; want %v, %v", word, text, got.Rows, got.Err, want.Rows, want.Err)
			}
		}
	}
}

func TestPushedAggregatesTakeManyLongNames(t *testing.T) {
	t.Parallel()
	s, fields, sums := newSite(t, 1), []string{"on=1"}, []string{}
	for i := range 130 {
		name := fmt.Sprint(i, strings.Repeat(".", 240))
		fields, sums = append(fields, name+"=1"), append(sums, `sum("`+name+`")`)
	}
	s.write("m " + strings.Join(fields, ",") + " 1")
	snapshot, _ := s.openSource("", 0)
	got := sqltest.Run(t.Context(), snapshot, sqltest.Statement{Text: "SELECT " + strings.Join(sums, " + ") + ` FROM m WHERE "on" > 0`}, pushing)
	if fmt.Sprint(got.Rows) != "[[130]]" {
		t.Errorf("got %v, %v", got.Rows, got.Err)
	}
}
