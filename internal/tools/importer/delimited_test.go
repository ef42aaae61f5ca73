package importer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardline/shardline/internal/base/shareddata"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

func gzipped(s string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write([]byte(s))
	_ = w.Close()
	return b.String()
}

func berlin() *time.Location {
	zone, _ := ParseZone("Europe/Berlin")
	return zone
}

// Each of these files says the same.
func TestSpellings(t *testing.T) {
	const want = "kw 2024-03-20T10:00:00=1234.5 2024-03-20T22:10:00=-2"
	const plain = "time,kw\n2024-03-20 10:00:00,1234.5\n2024-03-20 22:10:00,-2\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	for name, content := range map[string]string{
		"plain":               plain,
		"gzip":                gzipped(plain),
		"UTF-16":              utf16,
		"BOM and CRLF":        "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"CR":                  strings.ReplaceAll(plain, "\n", "\r"),
		"no last line end":    strings.TrimSpace(plain),
		"tabs, empty cell":    "time\tnote\tkw\n2024-03-20 10:00\t\t1234.5\n2024-03-20 22:10\tok\t-2\n",
		"decimal commas":      "sep=;\nZeit;kw\n20.03.2024 10:00;1.234,5\n20.03.2024 22:10;-2,0\n",
		"grouped, US dates":   "time,kw\n3/20/2024 10:00 AM,\"1,234.5\"\n3/20/2024 10:10 PM,−2\n",
		"month names":         "time,kw\n\"Wed, 20 Mar 2024 10:00:00 GMT\",1234.5\n\"March 20, 2024 22:10\",-2\n",
		"offsets":             "time,kw\n2024-03-20T11:00:00+01:00,1.2345e3\n20240320T171000-0500,-2\n",
		"date and clock":      "Date,Time,kw\n2024-03-20,10:00,1234.5\n2024-03-20,22:10,-2\n",
		"time last, unsorted": "kw,when\n-2,2024-03-20 22:10\n1234.5,2024-03-20 10:00\n",
		"seconds":             "kw,ts\n1234.5,1710928800\n-2,1710972600.000\n",
		"milliseconds":        "x;kw\n1710928800000;1234,5\n1710972600000;-2\n",
		"numpy seconds":       "t,kw\n1.710928800000e+09,1234.5\n1.710972600000e+09,-2\n",
		"compact dates":       "time,kw\n202403201000,1234.5\n202403202210,-2\n",
		"titles and units":    "Site,North\nExported,2024-04-01\n\ntime,kw\nUTC,kW\n" + plain[8:] + "End of report\n",
		"narrow TOA5":         "TOA5,mast\nTIMESTAMP,kw\nTS,kW\n,Avg\n" + plain[8:],
		"late first number":   "time,kw\n" + strings.Repeat("2024-03-19 00:00,\n", 600) + plain[8:],
		"joined files":        "time,kw\n2024-03-20 10:00,1234.5\n\ufefftime,kw\n2024-03-20 22:10,-2\n",
		"missing values":      "time,kw\n2024-03-19 00:00,\n2024-03-19 01:00,NAN\n2024-03-19 02:00,fault\n" + plain[8:],
		"text with quotes":    "time,note,kw\n2024-03-20 10:00,5\" pipe,1234.5\n2024-03-20 22:10,\"a,\nb\",-2\n",
		"full-width digits":   "time,kw\n2024-03-20 10:00,１２３４.５\n2024-03-20 22:10,-2\n",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			if report, err := f.load(t, content, Options{}); err != nil || report.Refused > 0 || f.String() != want {
				t.Errorf("stored %s; error %v; problems %v", f, err, report.Problems)
			}
		})
	}
}

// Each of these files stores nothing and names a flag, and is read rightly with it.
func TestAmbiguities(t *testing.T) {
	const autumn = "time,v\n2024-10-27 01:30,1\n2024-10-27 02:30,2\n2024-10-27 02:30,3\n2024-10-27 03:30,4\n"
	for _, tc := range []struct {
		name, content, message string
		before, after          Options
		want                   string
	}{
		{"day first", "time,v\n01/02/2024,1\n", "--day-first", Options{}, Options{DateOrder: mapping.DayFirst}, "v 2024-02-01T00:00:00=1"},
		{"month first", "time,v\n01/02/2024,1\n", "--month-first", Options{}, Options{DateOrder: mapping.MonthFirst}, "v 2024-01-02T00:00:00=1"},
		{"wrong order", "time,v\n13/02/2024,1\n", "--day-first", Options{DateOrder: mapping.MonthFirst}, Options{}, "v 2024-02-13T00:00:00=1"},
		{"short year", "time,v\n24/03/20,1\n", "--time-format", Options{}, Options{TimeLayout: "06/01/02"}, "v 2024-03-20T00:00:00=1"},
		{
			"repeated hour", autumn, "line 3: \"2024-10-27 02:30\" is ambiguous", Options{Zone: berlin()}, Options{Zone: berlin(), RepeatedHour: mapping.InOrder},
			"v 2024-10-26T23:30:00=1 2024-10-27T00:30:00=2 2024-10-27T01:30:00=3 2024-10-27T02:30:00=4",
		},
		{
			"repeated hour, newest first", "time,v\n2024-10-27 03:30,4\n2024-10-27 02:30,3\n", "oldest first",
			Options{Zone: berlin(), RepeatedHour: mapping.InOrder}, Options{Zone: berlin(), RepeatedHour: mapping.Second}, "v 2024-10-27T01:30:00=3 2024-10-27T02:30:00=4",
		},
		{"skipped hour", "time,v\n2024-03-31 02:30,1\n", "--timezone +01:00", Options{Zone: berlin()}, Options{Zone: must(ParseZone("+01:00"))}, "v 2024-03-31T01:30:00=1"},
		{"1.234", "time;v\n2024-01-01;1.234\n", "--decimal", Options{}, Options{Decimal: mapping.Comma}, "v 2024-01-01T00:00:00=1234"},
		{"1,234", "time,v\n2024-01-01,\"1,234\"\n", "--decimal", Options{}, Options{Decimal: mapping.Comma}, "v 2024-01-01T00:00:00=1.234"},
		{"small numbers", "time,v\n5,1\n", "--epoch", Options{}, Options{Epoch: "ms"}, "v 1970-01-01T00:00:00.005=1"},
		{"serial dates", "time,v\n45371.4166666667,1\n", "excel", Options{}, Options{Epoch: parse.Excel}, "v 2024-03-20T10:00:00=1"},
		{"hours or seconds", "time,v\n2024032010,1\n", "--time-format", Options{}, Options{TimeLayout: "2006010215"}, "v 2024-03-20T10:00:00=1"},
		{
			"alternating devices", "time,k,v\n2024-01-01,7,0.5\n2024-01-01,8,0.25\n", `--tag-column "k"`, Options{}, Options{TagColumns: []string{"k"}},
			`v{k="7"} 2024-01-01T00:00:00=0.5; v{k="8"} 2024-01-01T00:00:00=0.25`,
		},
		{
			"devices that share no time", "time,Turbine,v\n2024-01-01,A,1\n2024-01-02,B,2\n", `--tag-column "Turbine"`, Options{}, Options{SkipTagCheck: true},
			"v 2024-01-01T00:00:00=1 2024-01-02T00:00:00=2",
		},
		{"Latin-1", "time,\xb0C\n2024-01-01,1\n", "--encoding", Options{}, Options{Encoding: "latin1"}, `{"°C"} 2024-01-01T00:00:00=1`},
		{"two heading rows", "a,b\nc,d\n2024-01-01,1\n", "--heading-line", Options{}, Options{HeadingLine: 1}, "b 2024-01-01T00:00:00=1"},
		{"units in cells", "time,a,b\n2024-01-01,1.5 kW,2\n", `--skip-column "a"`, Options{}, Options{SkipColumns: []string{"a"}}, "b 2024-01-01T00:00:00=2"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			f := newFakeCluster(t)
			if _, err := f.load(t, tc.content, tc.before); err == nil || !strings.Contains(err.Error(), tc.message) || len(f.points) > 0 {
				t.Errorf("stored %s, with the error %v", f, err)
			}
			if report, err := f.load(t, tc.content, tc.after); err != nil || report.Refused > 0 || f.String() != tc.want {
				t.Errorf("stored %s; error %v; problems %v", f, err, report.Problems)
			}
		})
	}
}

func TestFilesThatStoreNothing(t *testing.T) {
	whole := gzipped("time,v\n" + strings.Repeat("2024-01-01,1\n", 200_000))
	for message, content := range map[string]string{
		"is empty":      "\n",
		"one order":     "time,v\n13/01/2024,1\n01/14/2024,2\n",
		"decimal comma": "time;v\n2024-01-01;1.5\n2024-01-02;1,5\n",
		"another table": "time,a,b\n2024-01-01,1,2\ntime,b,a\n2024-01-02,2,1\n",
		"not closed":    "time,v,note\n2024-01-01,1,\"oops\n2024-01-02,2,ok\n",
		"no row fits":   "time,v\n2024-01-01,1,5\n",
		"cut short":     whole[:len(whole)-5],
		"Excel":         "PK\x03\x04",
	} {
		f := newFakeCluster(t)
		if _, err := f.load(t, content, Options{}); err == nil || !strings.Contains(err.Error(), message) || len(f.points) > 0 {
			t.Errorf("want an error with %q; got %v, and stored %.100s", message, err, f)
		}
	}
}

func TestBadCellsAreListedAndTheRestIsStored(t *testing.T) {
	f := newFakeCluster(t)
	report, err := f.load(t, `time,a,b
2024-01-01,1,9007199254740993
2024-01-02,inf,9007199254740992
2024-01-03,1.5x,true

2024-02-30,1,1
2024-01-04,1,2,5
2024-01-01,2,
9999-01-01,1,
Total,4,
2024-01-05,1`, Options{})
	const want = "a 2024-01-01T00:00:00=1; b 2024-01-02T00:00:00=9.007199254740992e+15 2024-01-03T00:00:00=1"
	if err != nil || f.String() != want || !slices.Equal(problemLines(report), []int{2, 3, 4, 6, 7, 8, 9, 10, 11}) {
		t.Errorf("stored %s; error %v; problems %v", f, err, report.Problems)
	}
}

func TestFirstRowWithABadTimeIsNotTakenForUnits(t *testing.T) {
	for content, want := range map[string][]int{
		"time,note,v\nNaT,ok,2.5\n2024-01-01,ok,1\n": {2},
		"time,p,v\nUTC+1,kW,1\n2024-01-01,1,1\n":     nil,
	} {
		if report, err := newFakeCluster(t).load(t, content, Options{}); err != nil || !slices.Equal(problemLines(report), want) {
			t.Errorf("%q: error %v; problems %v", content, err, report.Problems)
		}
	}
}

// What settles a file may lie far below its first rows.
func TestEvidenceAtTheEnd(t *testing.T) {
	var b strings.Builder
	b.WriteString("time;early;late;mixed\n")
	for i := range 50_000 {
		fmt.Fprintf(&b, "02/01/2024 00:00:00.%06d;1,234;;%d\n", i, i)
	}
	b.WriteString("02/13/2024;0,5;7;broken\n")
	f := newFakeCluster(t)
	report, err := f.load(t, b.String(), Options{})
	first := time.Date(2024, 2, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	if err != nil || report.Refused > 0 || f.points["early"][first] != 1.234 || len(f.points["late"]) != 1 || len(f.points["mixed"]) != 50_000 {
		t.Fatalf("error %v; report %+v", err, report)
	}
	if notes := strings.Join(report.Notes, "\n"); !strings.Contains(notes, `"broken" on line 50002`) {
		t.Errorf("the text among numbers is not noted in %s", notes)
	}
}

func TestDevicesOneAfterAnother(t *testing.T) {
	var b strings.Builder
	b.WriteString("time,k,v\n")
	for i := range 100_000 {
		fmt.Fprintf(&b, "%d,%d,%d.5\n", 1700000000+i%50_000, i/50_000, i)
	}
	if _, err := newFakeCluster(t).load(t, b.String(), Options{}); err == nil || !strings.Contains(err.Error(), `--tag-column "k"`) {
		t.Errorf("got %v", err)
	}
}

func TestConflictsAcrossBatchesAndReruns(t *testing.T) {
	var b strings.Builder
	b.WriteString("time,a,b\n")
	for i := range 100 {
		fmt.Fprintf(&b, "%d,%d.5,1.5\n", 1700000000+i%97, i)
	}
	f := newFakeCluster(t)
	f.file.requestSize = 8
	for _, replays := range []int{3, 197} {
		report, err := f.load(t, b.String(), Options{})
		if err != nil || !slices.Equal(problemLines(report), []int{99, 100, 101}) || report.Replays != replays || report.Points != 197 {
			t.Fatalf("error %v; report %+v", err, report)
		}
	}
	if got := f.points["a"][1700000000e9]; got != 0.5 {
		t.Errorf("the later line won, with %v", got)
	}
}

func TestSensorFiles(t *testing.T) {
	for _, tc := range []struct {
		file                      string
		opts                      Options
		series, points, conflicts int
		first                     string
	}{
		{"nrel_turbine_scada_10min_2010", Options{}, 3, 144_000, 0, "2010-02-17T19:30:00Z"},
		{"hill_of_towie_tblSCTurFlag_2024_07", Options{TagColumns: []string{"StationId"}}, 21 * 42, 2000 * 42, 0, "2024-07-01T00:00:00Z"},
		{"nab_machine_temperature", Options{}, 1, 22_695 - 12, 12, "2013-12-02T21:15:00Z"},
		{"mhkit_three_phase_50khz", Options{}, 6, 24_000, 0, "2020-02-24T18:15:21.499998208Z"},
		{"brightwind_met_mast_toa5", Options{DateOrder: mapping.DayFirst}, 32, 188 * 32, 0, "2016-01-09T15:30:00Z"},
		{"brightwind_floating_lidar", Options{}, 4, 4*1634 - 183, 0, "2012-10-23T13:10:00Z"},
	} {
		t.Run(tc.file, func(t *testing.T) {
			path := shareddata.Path(t, tc.file+".csv")
			r, err := run(t.Context(), newFakeCluster(t).client, path, nil, tc.opts)
			if err != nil || r.Series != tc.series || r.Points != tc.points || r.Refused != tc.conflicts ||
				len(r.Problems) != tc.conflicts || formatTime(r.First) != tc.first {
				t.Errorf("error %v; report %+v", err, r)
			}
		})
	}
}

func FuzzImport(f *testing.F) {
	f.Add("time,a\n2024-01-01 10:00:00.5+01:00,1.5\n")
	f.Add("title\nt;a;b\ns;kW;m\n1700000000,5;1.234,5;(2)\n")
	f.Add("Date\tTime\tx\n1 Feb 24\t1:02 pm\t1e3\n")
	f.Add("# Time zone: UTC+1 (no DST)\nid,Time (ship),tz,a\nA,May 14 25 13.50,+02:00,1\nSite:,B\n,14-May-25,,\"2\n")
	f.Add("id,date,hour,min,msec,t (s since 2000)\nA,2024-01-01,1,2,3,757382400\n")
	f.Add("# DDL\nDROP USER a\n# DML\nm,t=a f=1 1700000000\n")
	f.Add(fluxTable("double", "v", "1") + fluxTable("string", "mode", "2.10"))
	f.Add("#constant tag,a,b\n#datatype measurement,tag,field,time\n#default m\nm,h,v|long|0,t\n,a,1i,1700000000\n")
	f.Add("name,_db,time,value,type,text\nmode,d,2024-01-01,,text,\"\"\"007\"\"\"\n")
	f.Add("name,tags,time,value\nm,\"a=b,c=d\",1700000000,RUN\n")
	f.Fuzz(func(t *testing.T, content string) {
		for _, opts := range []Options{
			{}, {Zone: berlin(), RepeatedHour: mapping.InOrder, DateOrder: mapping.DayFirst, HeadingLine: 1, Epoch: "s"},
			{TagColumns: []string{"column_1"}, EmptyTag: mapping.TagAbove, DecimalHours: true, RaggedRows: true},
			{NoHeadings: true, Delimiter: ' ', TimeLayout: "2006-01-02 MST", Zone: berlin()},
		} {
			if !strings.Contains(content, "=") {
				opts.Labels = map[string]string{"_measurement": "m"}
			}
			if report, err := run(t.Context(), nil, "-", strings.NewReader(content), opts); err == nil && len(report.Problems) > report.Refused {
				t.Errorf("report %+v", report)
			}
		}
	})
}

func BenchmarkCheckAndParse(b *testing.B) {
	const rows, columns = 50_000, 10
	text := []byte("time,a,b,c,d,e,f,g,h,i,j\n")
	for i := range rows {
		text = time.Unix(1700000000+int64(i), 0).UTC().AppendFormat(text, time.DateTime)
		for c := range columns {
			text = fmt.Appendf(text, ",%.2f", float64((i*7919+c*104729)%100000)/100)
		}
		text = append(text, '\n')
	}
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		if _, err := run(b.Context(), nil, "-", bytes.NewReader(text), Options{Labels: map[string]string{"_measurement": "m"}}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*rows*columns)/b.Elapsed().Seconds(), "points/s")
}
