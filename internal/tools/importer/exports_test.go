package importer

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/exporter"
)

// exported returns the export of some devices, each of which has a label name of its own and two points.
func exported(t *testing.T, format exporter.Format, devices int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s"})
		for i := range devices {
			device := series.NewDevice(map[string]string{fmt.Sprint("site", i): "a"})
			_ = out.WritePoints(series.Series{Name: "v", Device: device}, []int64{1e18, 2e18}, []float64{1.5, float64(i)})
		}
		_ = out.Close()
	}))
	defer server.Close()
	var b strings.Builder
	must(exporter.Write(t.Context(), must(client.New(client.Config{URLs: []string{server.URL}})), client.Scope{}, format, &b, func(exporter.Totals) {}))
	return b.String()
}

// stored returns what a file gives if all of it is taken.
func stored(t *testing.T, content string) string {
	f := newFakeCluster(t)
	if report, err := f.load(t, content, Options{}); err != nil || report.Refused > 0 {
		t.Fatalf("%.60q: error %v; problems %v", content, err, report.Problems)
	}
	return f.String()
}

func TestNoCutCSVExportImports(t *testing.T) {
	whole, want := exported(t, exporter.CSV, 2), stored(t, exported(t, exporter.Arrow, 2))
	f := newFakeCluster(t)
	for n := range len(whole) {
		for _, before := range []string{"", whole}[:1+oneIf(n > 30)] {
			if _, err := f.load(t, before+whole[:n], Options{}); err == nil || len(f.points) > 0 {
				t.Fatalf("%q stored %s, with the error %v", before+whole[:n], f, err)
			}
		}
	}
	if records, err := csv.NewReader(strings.NewReader(whole)).ReadAll(); err != nil || len(records) != 5 || records[4][1] != "2033-05-18T03:33:20Z" {
		t.Errorf("an ordinary reader gets %q, with the error %v", records, err)
	}
	unmarked := strings.NewReplacer(`,"2`, ",2", `Z",`, "Z,").Replace(whole) // as earlier releases wrote it
	for _, content := range []string{whole, whole + whole, unmarked, strings.ReplaceAll(whole, "\n", "\r\n")} {
		expect(t, content, Options{}, want)
	}
}

func TestExportsOfNoPointsAndOfManyLabels(t *testing.T) {
	for _, devices := range []int{0, 200} {
		for _, format := range []exporter.Format{exporter.CSV, exporter.Parquet} {
			expect(t, exported(t, format, devices), Options{}, stored(t, exported(t, exporter.Arrow, devices)))
		}
	}
}

// flipBits returns an error for the first changed bit with which a file gives other points and no error.
func flipBits(t *testing.T, whole string) error {
	want, f, path := stored(t, whole), newFakeCluster(t), filepath.Join(t.TempDir(), "file")
	for at := range len(whole) {
		flipped := []byte(whole)
		flipped[at] ^= 1 << (at % 8)
		clear(f.points)
		must(0, os.WriteFile(path, flipped, 0o600))
		if _, err := run(t.Context(), f.client, path, nil, Options{}); f.String() != map[bool]string{true: want}[err == nil] {
			return fmt.Errorf("with byte %d changed, stored %s; error %v", at, f, err)
		}
	}
	return nil
}

func TestADamagedParquetExportGivesEveryPointOrNone(t *testing.T) {
	if err := flipBits(t, exported(t, exporter.Parquet, 2)); err != nil {
		t.Error(err)
	}
}

// Without checksums, only a changed value that leaves its column's stated range can show.
func TestDamageToParquetWithoutChecksums(t *testing.T) {
	type record struct {
		Time int64   `parquet:"time,plain"`
		V    float64 `parquet:"v,plain"`
	}
	whole := withoutChecksums(t, []byte(parquetOf(t, 3, func(i int) record { return record{1704067200 + 86400*int64(i), float64(i + 1)} })))
	changed := func(from, to uint64) string {
		return string(bytes.Replace(whole, binary.LittleEndian.AppendUint64(nil, from), binary.LittleEndian.AppendUint64(nil, to), 1))
	}
	expect(t, string(whole), Options{}, twoDays+day3+"3")
	expect(t, changed(math.Float64bits(2), math.Float64bits(4)), Options{}, "!outside the range")
	expect(t, changed(1704153600, 1804153600), Options{}, "!outside the range")
	expect(t, changed(math.Float64bits(2), math.Float64bits(2.5)), Options{}, twoDays+".5"+day3+"3")
}

func TestDamagedEncodingsTakeLittleMemory(t *testing.T) {
	type record struct {
		Time    int64   `parquet:"time,delta"`
		Turbine string  `parquet:"turbine,delta"`
		V       float64 `parquet:"v,split"`
		N       *int32  `parquet:"n,optional,dict"`
	}
	path := filepath.Join(t.TempDir(), "file")
	for _, options := range [][]parquet.WriterOption{
		nil, {parquet.DataPageVersion(1)}, {parquet.Compression(&parquet.Snappy)}, {parquet.Compression(&parquet.Zstd)}, {parquet.Compression(&parquet.Lz4Raw)},
	} {
		var b bytes.Buffer
		must(0, parquet.Write(&b, []record{{1700000000, "T1", 1.5, new(int32(1))}, {1700000001, "T2", 2.5, nil}}, options...))
		whole := withoutChecksums(t, b.Bytes())
		expect(t, string(whole), Options{SkipTagCheck: true}, "n 2023-11-14T22:13:20=1; v 2023-11-14T22:13:20=1.5 2023-11-14T22:13:21=2.5")
		for at := len("PAR1"); at < len(whole)-int(binary.LittleEndian.Uint32(whole[len(whole)-8:])); at++ {
			content := bytes.Clone(whole)
			copy(content[at:], "\xfe\xff\xff\xff\x01")
			checkInLittleMemory(t, path, content)
		}
	}
}

func TestFormulasThatAreNotUpToDate(t *testing.T) {
	book := edited(workbook(t, false, nil, [][]any{{"time", "a", "b"}, {"2024-01-01", 5, 7.5}}), "<v>7.5</v>", "<f>B3*2</f><v>7.5</v>")
	for _, setting := range []string{`calcMode="manual" calcOnSave="0"`, `calcCompleted="0"`} {
		behind := edited(book, "<calcPr ", "<calcPr "+setting+" ")
		expect(t, behind, Options{}, "!recalculate")
		expect(t, behind, Options{SkipColumns: []string{"b"}}, "a"+day1+"5")
	}
	// A workbook that says nothing of the kind is believed, and the report says so.
	f := newFakeCluster(t)
	if report := must(f.load(t, book, Options{})); !strings.HasSuffix(f.String(), "=7.5") || !strings.Contains(strings.Join(report.Notes, ""), "saved results") {
		t.Errorf("stored %s, with the notes %q", f, report.Notes)
	}
}

// withoutChecksums gives each page's checksum the value 0, which stands for none, in as many bytes as it had.
func withoutChecksums(t *testing.T, content []byte) []byte {
	content = bytes.Clone(content)
	file := must(parquet.OpenFile(bytes.NewReader(content), int64(len(content))))
	for _, column := range file.Metadata().RowGroups[0].Columns {
		for _, at := range []int64{column.MetaData.DictionaryPageOffset, column.MetaData.DataPageOffset} {
			if at == 0 {
				continue
			}
			for field := range 4 { // each is a byte that names it, and a varint
				if content[at] != 0x15 {
					t.Fatalf("the page's field %d is not the next integer", field+1)
				}
				for more := true; more; more = content[at] >= 0x80 {
					if at++; field == 3 {
						content[at] &= 0x80
					}
				}
				at++
			}
		}
	}
	return content
}

func TestACSVWhoseLabelsHaveSpacesIsNoLineProtocol(t *testing.T) {
	const content = "series,time,value\n" + `"power{""Turbine ID""=""T1""}",2024-01-01T00:00:00Z,1` + "\n"
	f := newFakeCluster(t)
	if report, err := f.load(t, content, Options{}); err != nil || report.Refused > 0 || len(f.points) != 1 {
		t.Errorf("stored %s; error %v; problems %v", f, err, report.Problems)
	}
}
