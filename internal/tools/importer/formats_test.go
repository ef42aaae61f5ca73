package importer

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
)

func TestLineProtocol(t *testing.T) {
	defer func(n int) { requestBytes = n }(requestBytes)
	requestBytes = 30
	f := newFakeCluster(t)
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
	_, err := Run(t.Context(), nil, path, nil, Options{TagColumns: []string{"turbine"}})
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
		if _, err := Run(t.Context(), f.client, "-", bytes.NewReader(b.Bytes()[:n]), Options{}); err == nil || len(f.points) > 0 {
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
