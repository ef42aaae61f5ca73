package importer

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/exporter"
)

func TestLineProtocol(t *testing.T) {
	f := newFakeCluster(t)
	f.file.requestSize = 30
	report, err := f.load(t, `# DDL
CREATE DATABASE farm WITH NAME autogen
m,turbine=T\ 7 a=1,b=2 1700000000
m a=1
# CONTEXT-DATABASE: farm
m a=2 1700000001
m a=3 1700000002
m a="text" 1700000003
`, Options{})
	want := []string{
		`precision=s m,turbine=T\ 7 a=1,b=2 1700000000`,
		"bucket=farm&precision=s m a=2 1700000001", "bucket=farm&precision=s m a=3 1700000002",
	}
	if err != nil || !slices.Equal(f.lines, want) || !slices.Equal(problemLines(report), []int{4, 8}) {
		t.Errorf("sent %q; error %v; problems %v", f.lines, err, report.Problems)
	}
	if _, err := f.load(t, "m a=1 1700000000\nm a=1 1700000000000\n", Options{}); err == nil || !strings.Contains(err.Error(), "--epoch") {
		t.Errorf("mixed units gave %v", err)
	}
}

func parquetFile(t testing.TB) string {
	type record struct {
		Power   *float64  `parquet:"power,optional"`
		Turbine string    `parquet:"turbine,dict"`
		At      time.Time `parquet:"at,timestamp(nanosecond)"`
		Single  float32   `parquet:"single"`
		Count   uint64    `parquet:"cycles"`
		Price   int64     `parquet:"price,decimal(3:10)"`
	}
	var b bytes.Buffer
	at := time.Unix(1582568121, 499998208)
	if err := parquet.Write(&b, []record{
		{new(math.Copysign(0, -1)), "A", at, 0.1, 1 << 63, -1234},
		{nil, "B", at, float32(math.NaN()), 1<<63 + 1, 5},
	}); err != nil {
		t.Fatal(err)
	}
	return b.String()
}

func TestParquet(t *testing.T) {
	want := strings.ReplaceAll(`cycles{turbine="A"} @=9.223372036854776e+18; power{turbine="A"} @=-0; price{turbine="A"} @=-1.234; `+
		`price{turbine="B"} @=0.005; single{turbine="A"} @=0.10000000149011612`, "@", "2020-02-24T18:15:21.499998208")
	for _, content := range []string{parquetFile(t), gzipped(parquetFile(t))} {
		f := newFakeCluster(t)
		if _, err := f.load(t, content, Options{}); err == nil || !strings.Contains(err.Error(), "--tag-column") {
			t.Errorf("two turbines gave %v", err)
		}
		report, err := f.load(t, content, Options{TagColumns: []string{"turbine"}})
		if err != nil || f.String() != want || !slices.Equal(problemLines(report), []int{2}) {
			t.Errorf("stored %s; error %v; problems %v", f, err, report.Problems)
		}
	}
}

// checkInLittleMemory does a dry run, and fails if that allocates much. Any error is fine.
func checkInLittleMemory(t *testing.T, path string, content []byte) {
	t.Helper()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := run(t.Context(), nil, path, nil, Options{TagColumns: []string{"turbine"}})
	runtime.ReadMemStats(&after)
	if took := (after.TotalAlloc - before.TotalAlloc) >> 20; took > 128 {
		t.Fatalf("%d bytes took %d MiB; error %v", len(content), took, err)
	}
}

func TestDamagedParquetTakesLittleMemory(t *testing.T) {
	whole, path := parquetFile(t), filepath.Join(t.TempDir(), "file")
	for at := len("PAR1"); at < len(whole); at++ {
		content := []byte(whole)
		copy(content[at:], "\xfe\xff\xff\xff\x01") // a length of 256 Mi or more
		checkInLittleMemory(t, path, content)
	}
}

func TestParquetPagesOfMillionsOfValuesAreRefused(t *testing.T) {
	type record struct {
		Time int64 `parquet:"time,delta"`
		V    int64 `parquet:"v,delta"`
	}
	var b bytes.Buffer
	out := parquet.NewGenericWriter[record](&b, parquet.PageBufferSize(1<<30), parquet.Compression(&parquet.Zstd))
	run := make([]record, 100_000)
	for range 100 {
		must(out.Write(run))
	}
	must(0, out.Close())
	expect(t, b.String(), Options{}, "!smaller row groups")
	checkInLittleMemory(t, filepath.Join(t.TempDir(), "file"), b.Bytes())
}

func TestEveryExportRestoresItsSeries(t *testing.T) {
	odd := map[string]string{"name": " a, \"b\"\n", "label_name": "c", "Time": "1.50", "x y": "\ufffd", "\ufffdC": "1"}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s"})
		_ = out.WritePoints(series.Series{Name: "a"}, []int64{math.MinInt64, 1, math.MaxInt64 - 1}, []float64{math.Copysign(0, -1), 1.234, 1 << 60})
		_ = out.WritePoints(series.Series{Name: "b c", Device: series.NewDevice(odd)}, []int64{7}, []float64{5e-324})
		_ = out.Close()
	}))
	defer server.Close()
	want := "a 1677-09-21T00:12:43.145224192=-0 1970-01-01T00:00:00.000000001=1.234 2262-04-11T23:47:16.854775806=1.152921504606847e+18; " +
		client.Series{Name: "b c", Labels: odd}.String() + " 1970-01-01T00:00:00.000000007=5e-324"
	for _, format := range []exporter.Format{exporter.Arrow, exporter.Parquet, exporter.CSV} {
		var b strings.Builder
		must(exporter.Write(t.Context(), must(client.New(client.Config{URLs: []string{server.URL}})), client.Scope{}, format, &b, func(exporter.Totals) {}))
		expect(t, b.String(), Options{}, want)
		expect(t, b.String(), Options{Zone: time.UTC}, "!do not apply")
		expect(t, b.String()[:b.Len()-2], Options{}, "!")
	}
	const table = "series,time,value\n\"flow\",2024-01-01T00:00:00Z,1\n"
	expect(t, table, Options{TagColumns: []string{"series"}}, `value{series="flow"} 2024-01-01T00:00:00=1`)
	bare := strings.ReplaceAll(table, `"`, "")
	expect(t, bare, Options{}, `!--name-column "series"`)
	expect(t, bare, Options{NameColumn: "series"}, "flow"+day1+"1")
	expect(t, bare, Options{SkipTagCheck: true}, "value"+day1+"1")
}

func FuzzParquet(f *testing.F) {
	f.Add([]byte(parquetFile(f)))
	path := filepath.Join(f.TempDir(), "file")
	f.Fuzz(func(t *testing.T, content []byte) { checkInLittleMemory(t, path, content) })
}

func TestArrowIsStoredOnlyWhenWhole(t *testing.T) {
	var b bytes.Buffer
	out := arrowio.NewWriter(&b, arrowio.Header{})
	for i := range int64(2) {
		_ = out.WritePoints(series.Series{Name: "a", Device: series.NewDevice(map[string]string{"k": "v"})}, []int64{i}, []float64{0.1})
		_ = out.Flush()
	}
	_ = out.Close()
	f := newFakeCluster(t)
	for n := range b.Len() {
		if _, err := run(t.Context(), f.client, "-", bytes.NewReader(b.Bytes()[:n]), Options{}); err == nil || len(f.points) > 0 {
			t.Fatalf("the first %d of %d bytes stored %s, with the error %v", n, b.Len(), f, err)
		}
	}
	if _, err := f.load(t, b.String()+b.String(), Options{}); err == nil {
		t.Error("the second of two joined streams was ignored")
	}
	if _, err := f.load(t, b.String(), Options{}); err != nil || f.String() != `a{k="v"} 1970-01-01T00:00:00=0.1 1970-01-01T00:00:00.000000001=0.1` {
		t.Errorf("stored %s, with the error %v", f, err)
	}
}

func TestParquetOfOtherPrograms(t *testing.T) {
	file := func(name string) string { return string(must(os.ReadFile("testdata/" + name + ".parquet"))) }
	expect(t, file("pandas_index"), Options{}, twoPoints)
	expect(t, file("date_first"), Options{}, twoPoints)
	expect(t, file("two_times"), Options{}, "!--time-column")
	expect(t, file("two_times"), Options{TimeColumns: []string{"at"}}, twoPoints)

	want := `n{device="12345678-9abc-def0-1234-56789abcdef0"}`
	for i := range 300 {
		if v := map[bool]float64{true: math.MinInt32, false: float64(i * i)}[i == 7]; i != 9 {
			want += fmt.Sprintf(" 2024-01-01T00:%02d:%02d=%v", i/60, i%60, v)
		}
	}
	expect(t, file("wide_deltas"), Options{TagColumns: []string{"device"}}, want)
}

func TestRetentionPoliciesStayApart(t *testing.T) {
	const export = `# CONTEXT-DATABASE:farm
# CONTEXT-RETENTION-POLICY:autogen
m a=1 1700000000
# CONTEXT-DATABASE:farm
# CONTEXT-RETENTION-POLICY:year
m a=2 1700000000
`
	for stated, database := range map[string]string{"": "farm", "other": "other"} {
		f := newFakeCluster(t)
		want := []string{"bucket=" + database + "&precision=s m a=1 1700000000", "bucket=" + database + "%2Fyear&precision=s m a=2 1700000000"}
		f.file.Database, f.file.DefaultPolicies = stated, []string{"autogen"}
		if _, err := f.load(t, export, Options{}); err != nil || !slices.Equal(f.lines, want) {
			t.Errorf("sent %q; error %v", f.lines, err)
		}
	}
	_, err := Run(t.Context(), nil, File{Path: "-", Stdin: strings.NewReader(export), Database: "farm/week"})
	if !strings.Contains(fmt.Sprint(err), "retention policy") {
		t.Errorf("a second policy gave %v", err)
	}
}

func TestLineBreakInAString(t *testing.T) {
	const point = "m a=1,s=\"one\n\n# two\nm b=2 17\nthree\" 1700000000\n"
	var sent []byte
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent = append(sent, must(io.ReadAll(r.Body))...)
		w.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	c := must(client.New(client.Config{URLs: []string{server.URL}}))
	report, err := run(t.Context(), c, "-", strings.NewReader(point+"m a=1\n"), Options{})
	if err != nil || string(sent) != point+"\n" || !slices.Equal(problemLines(report), []int{6}) {
		t.Errorf("sent %q; error %v; problems %v", sent, err, report.Problems)
	}
}
