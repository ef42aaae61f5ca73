package arrowio

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

func encode(t testing.TB, h Header, lines []chart.Line) []byte {
	var out bytes.Buffer
	w := NewWriter(&out, h)
	for i := range lines {
		if err := w.WriteLine(&lines[i]); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

// decode returns each row as text.
func decode(data []byte) (Header, []string, error) {
	r, err := NewReader(bytes.NewReader(data))
	if err != nil {
		return Header{}, nil, err
	}
	for rows := []string(nil); ; {
		line, err := r.Next()
		if errors.Is(err, io.EOF) {
			return r.Header, rows, nil
		} else if err != nil {
			return r.Header, rows, err
		}
		rows = append(rows, fmt.Sprint(*line))
	}
}

func exampleLines(count, points int) []chart.Line {
	lines := []chart.Line{{Series: series.Series{Name: "empty"}}}
	for i := range count {
		line := chart.Line{
			Series:    series.Series{Name: "wind é", Device: series.NewDevice(map[string]string{"a": "b", "turbine": fmt.Sprint(i)})},
			RawPoints: int64(i),
			Gaps:      []chart.Gap{{BeforeT: 1, AfterT: 2, BeforeV: 3, AfterV: 4}}[:i%2],
		}
		for k := range points {
			line.T, line.V = append(line.T, math.MinInt64+int64(k)), append(line.V, -float64(k*i)/10)
		}
		lines = append(lines, line)
	}
	return lines
}

func TestRoundTrip(t *testing.T) {
	header := Header{Snapshot: "s", Start: math.MinInt64, End: 7, Chart: true, Gaps: true}
	for _, lines := range [][]chart.Line{nil, exampleLines(0, 0), exampleLines(3000, 1), exampleLines(50, 1500)} {
		var want []string
		for _, line := range lines {
			want = append(want, fmt.Sprint(line))
		}
		if h, got, err := decode(encode(t, header, lines)); err != nil || h != header || !slices.Equal(got, want) {
			t.Fatalf("%d lines: got %d, header %v, %v", len(lines), len(got), h, err)
		}
	}
}

func TestOnlyTheSameLabelsAreTakenForTheLastRows(t *testing.T) {
	device := []byte("a\xffb\xffc\xffd\xff")
	for labels, want := range map[string]bool{
		"a b c d": true, "a b": false, "a b c d e f": false, "c d a b": false, "a b c e": false, "a b\xffc\xffd": false, "a b c ": false,
	} {
		var raw []series.RawLabel
		for pair := range slices.Chunk(bytes.Split([]byte(labels), []byte(" ")), 2) {
			raw = append(raw, series.RawLabel{Name: pair[0], Value: pair[1]})
		}
		if areOf(raw, device) != want {
			t.Errorf("%q: want %v", labels, want)
		}
	}
}

func TestEveryCutIsAnError(t *testing.T) {
	data := encode(t, Header{}, exampleLines(2, 3))
	for n := range data {
		if _, _, err := decode(data[:n]); !errors.Is(err, errCutShort) {
			t.Fatalf("cut at %d of %d: %v", n, len(data), err)
		}
	}
}

// foreign builds a compressed stream with the library's own builders.
func foreign(t testing.TB, timeType arrow.DataType, rows string) []byte {
	return foreignOf(t, timeType, arrow.PrimitiveTypes.Float64, rows)
}

func foreignOf(t testing.TB, timeType, valueType arrow.DataType, rows string) []byte {
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "v", Type: arrow.LargeListOf(valueType), Nullable: true},
		{Name: "t", Type: arrow.ListOf(timeType)},
		{Name: "name", Type: arrow.BinaryTypes.LargeString},
	}, nil)
	record, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(rows))
	if err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	w := ipc.NewWriter(&out, ipc.WithSchema(schema), ipc.WithLZ4())
	if err := errors.Join(w.Write(record), w.Close()); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestOtherWritersStreams(t *testing.T) {
	for _, c := range []struct {
		times      arrow.DataType
		rows, want string
	}{
		{arrow.PrimitiveTypes.Int64, `[{"name":"a","t":[1,2],"v":[3,4]}]`, "[{a 0 [1 2] [3 4] [] <nil> <nil> 0 [] <nil> []}] <nil>"},
		{arrow.FixedWidthTypes.Timestamp_s, `[{"name":"a","t":[-2],"v":[3]}]`, "[{a 0 [-2000000000] [3] [] <nil> <nil> 0 [] <nil> []}] <nil>"},
		{arrow.FixedWidthTypes.Timestamp_s, `[{"name":"a","t":[9223372037],"v":[3]}]`, "outside 1677 to 2262"},
		{arrow.PrimitiveTypes.Float64, `[]`, `column "t" is`},
		{arrow.PrimitiveTypes.Int64, `[{"name":"a","t":[1],"v":[null]}]`, "has nulls"},
		{arrow.PrimitiveTypes.Int64, `[{"name":"a","t":[1],"v":[]}]`, "1 times and 0 values"},
		{arrow.PrimitiveTypes.Int64, `[{"name":"","t":[1],"v":[1]}]`, "no name"},
	} {
		_, rows, err := decode(foreign(t, c.times, c.rows))
		if got := fmt.Sprint(rows, " ", err); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", c.rows, got, c.want)
		}
	}
}

func TestAnInexactIntegerSpoilsNoOtherRow(t *testing.T) {
	whole := arrow.PrimitiveTypes.Int64
	_, rows, err := decode(foreignOf(t, whole, whole, `[{"name":"a","t":[1],"v":[5]},{"name":"b","t":[1],"v":["9007199254740993"]}]`))
	if len(rows) != 1 || !errors.Is(err, ErrInexact) {
		t.Errorf("got %v and %v", rows, err)
	}
}

func realStreams(t testing.TB) map[string][]byte {
	streams := map[string][]byte{}
	for _, name := range []string{"polars", "polars_struct", "duckdb", "duckdb_views"} {
		var err error
		streams[name], err = os.ReadFile("testdata/" + name + ".arrows")
		if err != nil {
			t.Fatal(err)
		}
	}
	return streams
}

func TestStreamsOfPolarsAndDuckDB(t *testing.T) {
	want := fmt.Sprint(chart.Line{
		Series: series.Series{Name: "generator_bearing", Device: series.NewDevice(map[string]string{"site": "Far out in the North Sea"})},
		T:      []int64{1e9, 2e9}, V: []float64{3, 4},
	})
	for name, data := range realStreams(t) {
		if _, rows, err := decode(data); err != nil || !slices.Equal(rows, []string{want}) {
			t.Errorf("%s: got %v, %v", name, rows, err)
		}
	}
}

func TestDamagedStringViewsTakeLittleMemory(t *testing.T) {
	whole := realStreams(t)["polars"]
	var before, after runtime.MemStats
	for at := 0; at < len(whole); at += 4 {
		data := slices.Clone(whole)
		copy(data[at:], "\x00\x00\x00\x20")
		runtime.ReadMemStats(&before)
		_, _, err := decode(data)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 16<<20 {
			t.Fatalf("damage at byte %d took %d bytes; error %v", at, took, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	for _, data := range realStreams(f) {
		f.Add(data)
	}
	f.Add(encode(f, Header{Chart: true, Gaps: true}, exampleLines(2, 2)))
	f.Add(foreign(f, arrow.PrimitiveTypes.Int64, `[{"name":"a","t":[1,2],"v":[3,4]}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := NewBoundedReader(bytes.NewReader(data), func(bytes int64) error {
			if bytes > 1<<20 {
				return io.ErrShortBuffer
			}
			return nil
		})
		for err == nil || errors.Is(err, ErrBadSeries) {
			var line *chart.Line
			line, err = r.Next()
			if err == nil && (len(line.T) != len(line.V) || line.Series.Name == "") {
				t.Fatalf("bad row %v", line)
			}
		}
	})
}

func BenchmarkWriteDashboard(b *testing.B) {
	lines := exampleLines(200, 1500)
	for b.Loop() {
		w := NewWriter(io.Discard, Header{Chart: true})
		for i := range lines {
			_ = w.WriteLine(&lines[i])
		}
		_ = w.Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*200*1500), "ns/point")
}
