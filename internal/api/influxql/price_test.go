package influxql

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
)

func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestShortQueriesCannotTakeMuchMemory(t *testing.T) {
	store, keys := newFakeStore(), []string{}
	for i := range 1000 {
		name := fmt.Sprint("f", i)
		store.series = append(store.series,
			series.Series{Name: name, Device: series.NewDevice(map[string]string{"_db": "wide", "_measurement": "m"})},
			series.Series{Name: "x", Device: series.NewDevice(map[string]string{"_db": "tall", "_measurement": "m", "id": name})},
			series.Series{Name: "x", Device: series.NewDevice(map[string]string{"_db": "odd", "_measurement": "m", name: "1"})})
	}
	for i := range 5000 {
		keys = append(keys, fmt.Sprint("k", i))
	}
	repeats, many := strings.Repeat(`x{1000}`, 2000), strings.Join(keys, ",")
	for _, c := range []struct{ name, db, query, want string }{
		{"a pattern that is no UTF-8", "farm", "SHOW SERIES WHERE a =~ /\xff" + repeats + "/", "too costly"},
		{"a pattern that is sound once unescaped", "farm", `SHOW SERIES WHERE a =~ /[!-\\/-+]` + repeats + "/", "too costly"},
		{"many tags of samples", "tall", "SELECT lttb(x) FROM m GROUP BY id," + many, "GROUP BY has"},
		{"many tags of aggregates", "tall", "SELECT max(x) FROM m GROUP BY id," + many, "GROUP BY has"},
		{"many wildcards", "odd", "SELECT max(x) FROM m GROUP BY *" + strings.Repeat(",*", 5000), "GROUP BY has"},
		{"samples with keys of their own", "odd", "SELECT lttb(x) FROM m GROUP BY *", "tags in all"},
		{"aggregates with keys of their own", "odd", "SELECT max(x) FROM m GROUP BY *", "tags in all"},
		{"a long formula", "farm", "SELECT max(wind)" + strings.Repeat("+1", 5000) + " FROM scada GROUP BY time(1s)", "terms"},
		{"a long call for each field", "wide", "SELECT max(*" + strings.Repeat(",1", 200) + ")" + strings.Repeat(",max(*"+strings.Repeat(",1", 200)+")", 50) + " FROM m", "would expand"},
		{"a long name for each field", "wide", "SELECT max(*) AS " + strings.Repeat("a", 60_000) + " FROM m", "would expand"},
	} {
		var body string
		took := allocated(func() { _, body = ask(store, "db="+c.db, c.query) })
		if took > 32<<20 || !strings.Contains(body, c.want) {
			t.Errorf("%s took %d MiB, and gave %.120s", c.name, took>>20, body)
		}
	}
}

func TestShowStatementsShareOneLimit(t *testing.T) {
	defer func(n int) { plan.MaxListed = n }(plan.MaxListed)
	plan.MaxListed = 3
	for statements, fits := range map[int]bool{4: true, 5: false} {
		_, body := ask(newFakeStore(), "db=farm", strings.Repeat("SHOW SERIES;", statements))
		if strings.Contains(body, "rows in all") == fits {
			t.Errorf("%d statements gave %s", statements, body)
		}
	}
}

func TestATableIsNotEncodedWhole(t *testing.T) {
	const rows = 100_000
	long := plan.Table{T: make([]int64, rows), Cells: []plan.Cells{{Text: slices.Repeat([]string{strings.Repeat("x", 200)}, rows)}}}
	var longest longestWrite
	writeResults(&longest, []result{{tables: []plan.Table{long}}}, time.Second)
	if longest > 1<<20 {
		t.Errorf("%d bytes were in memory at once", longest)
	}
}

type longestWrite int

func (l *longestWrite) Write(b []byte) (int, error) {
	*l = max(*l, longestWrite(len(b)))
	return len(b), nil
}
