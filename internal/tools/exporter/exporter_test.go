package exporter

import (
	"bytes"
	"encoding/csv"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer"
)

// export writes n random points to w, from a node that may never finish its answer.
func export(t *testing.T, n int, finishes bool, format Format, w io.Writer) error {
	times, values, random := make([]int64, n), make([]float64, n), rand.New(rand.NewPCG(1, 2))
	for i := range times {
		times[i], values[i] = int64(i), random.Float64()
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s"})
		_ = out.WritePoints(series.Series{Name: "a"}, times, values)
		if finishes {
			_ = out.Close()
		}
	}))
	defer server.Close()
	c, _ := client.New(client.Config{URLs: []string{server.URL}})
	_, err := Write(t.Context(), c, client.Scope{}, format, w, func(Totals) {})
	return err
}

func imports(t *testing.T, file []byte) bool {
	_, err := importer.Run(t.Context(), nil, importer.File{Path: "-", Stdin: bytes.NewReader(file)})
	return err == nil
}

func TestNoCutOrDamagedBackupImports(t *testing.T) {
	var b bytes.Buffer
	if err := export(t, 50, true, ArrowZstd, &b); err != nil || !imports(t, b.Bytes()) {
		t.Fatalf("the whole export does not import: %v", err)
	}
	for n := range b.Len() {
		if imports(t, b.Bytes()[:n]) {
			t.Errorf("the first %d of %d bytes import", n, b.Len())
		}
	}
	for n := b.Len() / 2; n < b.Len(); n += 7 {
		damaged := slices.Clone(b.Bytes())
		damaged[n] ^= 0x55
		if imports(t, damaged) {
			t.Errorf("damage to byte %d went unseen", n)
		}
	}
}

func TestFailedExportFailsOrdinaryReaders(t *testing.T) {
	for format, reads := range map[Format]func(*bytes.Buffer) bool{
		ArrowZstd: func(b *bytes.Buffer) bool { return imports(t, b.Bytes()) },
		CSV: func(b *bytes.Buffer) bool {
			_, err := csv.NewReader(b).ReadAll()
			return err == nil
		},
		Arrow: func(b *bytes.Buffer) bool {
			in, err := ipc.NewReader(b)
			for err == nil && in.Next() {
			}
			return err == nil && in.Err() == nil
		},
	} {
		var b bytes.Buffer
		if err := export(t, 100_000, false, format, &b); err == nil || b.Len() == 0 && format != ArrowZstd || reads(&b) {
			t.Errorf("%s: a failed export reads cleanly; its error was %v", format, err)
		}
	}
}

func TestFailedExportKeepsTheOlderFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "backup")
	for _, finishes := range []bool{true, false} {
		err := ToFile(path, func(w io.Writer) error { return export(t, 100_000, finishes, ArrowZstd, w) })
		file, _ := os.ReadFile(path)
		if left, _ := os.ReadDir(dir); (err == nil) != finishes || !imports(t, file) || len(left) != 1 {
			t.Errorf("the error is %v, and the folder holds %v", err, left)
		}
	}
}

func TestParquetHasAColumnForEachLabel(t *testing.T) {
	long := make([]int64, runRows+1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s"})
		_ = out.WritePoints(series.Series{Name: "a"}, long, make([]float64, len(long)))
		_ = out.WritePoints(series.Series{Name: "b", Device: series.NewDevice(map[string]string{"Time": "x", "site": "N"})}, []int64{7}, []float64{0.1})
		_ = out.Close()
	}))
	defer server.Close()
	c, _ := client.New(client.Config{URLs: []string{server.URL}})
	var b bytes.Buffer
	if _, err := Write(t.Context(), c, client.Scope{}, Parquet, &b, func(Totals) {}); err != nil {
		t.Fatal(err)
	}
	type point struct {
		Name  string  `parquet:"name"`
		Label *string `parquet:"label_Time,optional"`
		Site  *string `parquet:"site,optional"`
		Time  int64   `parquet:"time,timestamp(nanosecond)"`
		Value float64 `parquet:"value"`
	}
	got, err := parquet.Read[point](bytes.NewReader(b.Bytes()), int64(b.Len()))
	want := append(slices.Repeat([]point{{Name: "a"}}, len(long)), point{"b", new("x"), new("N"), 7, 0.1})
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %d points, with the error %v", len(got), err)
	}
}
