package importer

import (
	"archive/tar"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// at writes a time, some minutes into a day in May.
func at(minutes int, layout string) string {
	return time.Date(2025, 5, 14, 0, minutes, 0, 0, time.UTC).Format(layout)
}

func when(minutes int) string { return at(minutes, time.DateTime) }

// rowsOf writes n lines.
func rowsOf(n int, line func(i int) string) string {
	var b strings.Builder
	for i := range n {
		b.WriteString(line(i) + "\n")
	}
	return b.String()
}

// pointsOf spells a series as a fakeCluster does.
func pointsOf(name string, n int, point func(i int) (minutes int, v float64)) string {
	for i := range n {
		minutes, v := point(i)
		name += fmt.Sprintf(" %s=%v", at(minutes, "2006-01-02T15:04:05"), v)
	}
	return name
}

func zone(name string) Options { return Options{Zone: must(ParseZone(name))} }

// doubt is a file that stores nothing and names a flag, with which it gives the wanted points.
type doubt struct {
	name, content, message string
	before, after          Options
	want                   string // empty if the file must be corrected
}

func expectDoubts(t *testing.T, doubts []doubt) {
	for _, d := range doubts {
		t.Run(d.name, func(t *testing.T) {
			expect(t, d.content, d.before, "!"+d.message)
			if d.want != "" {
				expect(t, d.content, d.after, d.want)
			}
		})
	}
}

// expectListed imports a file of which some lines are refused, and the rest is stored.
func expectListed(t *testing.T, content string, opts Options, want string, lines ...int) {
	t.Helper()
	f := newFakeCluster(t)
	if report, err := f.load(t, content, opts); err != nil || f.String() != want || !slices.Equal(problemLines(report), lines) {
		t.Errorf("%.100q: stored %.300s; error %v; problems %v", content, f, err, report.Problems)
	}
}

const (
	day1, day2, day3 = " 2024-01-01T00:00:00=", " 2024-01-02T00:00:00=", " 2024-01-03T00:00:00="
	twoDays          = "v" + day1 + "1" + day2 + "2"
)

func TestEveryCellWithADigitIsAccountedFor(t *testing.T) {
	const spaced = "time;v;w\n2024-01-01;999,5;1\n2024-01-02;1\xa0000,5;\n2024-01-03;1\xa0001,5;\n"
	tagged := Options{TagColumns: []string{"id"}}
	expectDoubts(t, []doubt{
		{"thousands in another encoding", spaced, "--encoding", Options{}, Options{Encoding: "windows-1252"}, "v" + day1 + "999.5" + day2 + "1000.5" + day3 + "1001.5; w" + day1 + "1"},
		{
			"no cell can be read", "time,v,value\n2024-01-01,1,5kWh\n2024-01-02,2,6kWh\n", `--skip-column "value"`,
			Options{SkipTagCheck: true}, Options{SkipColumns: []string{"value"}}, twoDays,
		},
		{"one number in dress among words", "time,v,lead\n2024-01-01,1,<0.1\n2024-01-02,2,nd\n2024-01-03,,nd\n", "--skip-column", Options{}, Options{SkipColumns: []string{"lead"}}, twoDays},
		{name: "open quote", content: "time,v,note\n20240101-0000,1,\"iced\n20240102-0000,2,\n", message: "not closed", before: Options{TimeLayout: "20060102-1504"}},
		{name: "open quote in a title", content: "\"Mast 1\n2024-01-01,1,\"ok\"\n2024-01-02,2,\n", message: "not closed"},
		{name: "quoted word", content: "time,note,v,status\n2024-01-01,,1,\"ok\"\n2024-01-02,\"Big\" stop,2,\"ok\"\n", message: "not closed", before: Options{RaggedRows: true}},
	})
	expectListed(t, "time,v\n2024-01-01,1\n2024-01-02,E2\n2024-01-03,E3\n", Options{SkipTagCheck: true}, "v"+day1+"1", 3, 4)
	for _, unsplit := range []string{"A;2024-01-02;2", "A\t2024-01-02\t2", "A 2024-01-02 2", `"A,2024-01-02,2"`, "A;1704153600;2"} {
		expectListed(t, "id,time,v\nA,2024-01-01,1\n"+unsplit+"\n", tagged, `v{id="A"}`+day1+"1", 3)
	}
	expect(t, "when,v\n2023-31-12 00:00,7\ntime,v\n2024-01-01,1\n2024-01-02,2\n", Options{}, "!line 2 looks like data")
	expectListed(t, "2023-31-12,7\n2024-01-01,1\n", Options{}, "column_2"+day1+"1", 1)

	fixed := "time,v\n" + rowsOf(10, func(i int) string { return when(i) + ",12.25" })
	all := func(n int) string { return pointsOf("v", n, func(i int) (int, float64) { return i, 12.25 }) }
	expect(t, fixed[:len(fixed)-1], Options{}, all(10))
	expectListed(t, fixed[:len(fixed)-2], Options{}, all(9), 11)
	expectListed(t, fixed+"2025-05-14,122.50\n", Options{}, all(10), 12)
	expect(t, "time,v\n2025-05-13 23:50,1\n2025-05-14,2\n2025-05-14 00:10,3\n", Options{}, "v 2025-05-13T23:50:00=1 2025-05-14T00:00:00=2 2025-05-14T00:10:00=3")
}

func TestRowsHaveOneShape(t *testing.T) {
	const first, second = "2024-01-01,1\n", "2024-01-02,2\n"
	one, tagged := Options{SkipTagCheck: true}, Options{TagColumns: []string{"id"}}
	const blanks = "id,time,v\nA,2024-01-01,1\n,2024-01-02,2\nB,2024-01-03,3\n"
	var archive strings.Builder
	files := tar.NewWriter(&archive)
	must(0, files.WriteHeader(&tar.Header{Name: "a.csv", Size: 2000}))
	must(files.Write([]byte("time,v\n" + strings.Repeat(first, 200))[:2000]))
	expectDoubts(t, []doubt{
		{"short row", "time,v,w\n2024-01-01,1,5\n2024-01-02,2\n", "--ragged-rows", Options{}, Options{RaggedRows: true}, twoDays + "; w" + day1 + "5"},
		{name: "blank among spaces", content: "time v w \n2024-01-01 1 5 \n2024-01-02   6 \n", message: "line 3 has 2 cells", before: Options{Delimiter: ' '}},
		{name: "delimiter in a heading", content: "time,wind (m/s, avg),v\n2024-01-01,5,1\n", message: "3 cells under 4"},
		{name: "thousands push out an empty cell", content: "time,v,w,x\n2024-01-01,999,5,\n2024-01-02,1,000,5,\n", message: "line 3 has 5 cells"},
		{"empty tag above", blanks, "--empty-tag above", tagged, Options{TagColumns: tagged.TagColumns, EmptyTag: mapping.TagAbove}, `v{id="A"}` + day1 + "1" + day2 + `2; v{id="B"}` + day3 + "3"},
		{"empty tag none", blanks, "--empty-tag none", tagged, Options{TagColumns: tagged.TagColumns, EmptyTag: mapping.NoTag}, "v" + day2 + `2; v{id="A"}` + day1 + `1; v{id="B"}` + day3 + "3"},
		{name: "tag with a no-break space", content: "id,time,v\nT 1," + first + "T\u00a01," + second, message: "spell them alike", before: tagged},
		{name: "row made a comment", content: "id,time,v\nT1," + first + "#T1," + second, message: "may be a comment", before: tagged},
		{name: "other headings", content: ",v,w\n2024-01-01,1,2\n,w,v\n2024-01-02,2,1\n", message: "another table", before: one},
		{name: "wholly other headings", content: "Time,v,w\n2024-01-01,1,2\nDay,x,y\n2024-01-02,2,1\n", message: "another table", before: one},
		{name: "other units", content: "time,v\nUTC,kW\n" + first + "time,v\nUTC,MW\n" + second, message: "line 5"},
		{name: "tar", content: archive.String(), message: "tar archive"},
		{"setting", "Turbine:,T1\ntime,v\n" + first + "Turbine:,T2\ntime,v\n" + second, "several devices", Options{}, one, twoDays},
		{name: "numeric setting", content: "Serial,17\ntime,v\n" + first + "Serial,18\ntime,v\n" + second, message: "several devices"},
		{"comment", "# North\ntime,v\n" + first + "# South\ntime,v\n" + second, "several devices", Options{}, one, twoDays},
		{"logger", "TOA5,a\ntime,v\n" + first + "TOA5,b\ntime,v\n" + second, "several devices", Options{}, one, twoDays},
		{name: "setting that only the second part has", content: "time,v\n" + first + "WTG 02,80\n" + second, message: "several devices"},
		{name: "numbers as headings", content: ",10,20\n2024-01-01,1,2\n,20,10\n2024-01-02,2,1\n", message: "another table"},
		{name: "numbered caption", content: "time,v\n" + first + "102,\n" + second, message: "several devices"},
		{"settings alone", "Site,North\nLogger,A\n" + first + second, "--no-headings", Options{}, Options{NoHeadings: true}, "column_2" + twoDays[1:]},
		{"format over the time", "Horodatage,v\nyyyy-mm-dd,Avg\n" + first + second, "--heading-line", Options{}, Options{HeadingLine: 1}, twoDays},
	})
	expect(t, "Horodatage,v\nyyyy-mm-dd,kW\n"+first+second, Options{}, twoDays)
	for _, content := range []string{
		"time,v\r2024-01-01,1\r2024-01-02,2\r\n", "time,v\r2024-01-01,1\r2024-01-02,2\n", "time\r,v\r\n2024-01-01\r,1\r\n2024-01-02\r,2\r\n",
		"time,v,comment\n" + first + "2024-01-02,2,ok\n", "time,v\n" + first + "2024-01-02,2,\n", "time,v,\n" + first + second,
		"Height:,80\nSaved:,2024-02-01 10:00\ntime,v\n" + first + "Height:,80\nSaved:,2024-03-01 11:30\ntime,v\n" + second,
		"# licence: free\ntime,v\n" + first + "# restarted at 10:00\n" + second + "Made on 2024-02-01 10:00 by Logger 3\nPage 1 of 1\n",
		"lat,utc_offset_seconds,timezone,timezone_abbreviation\n52.5,0,GMT,GMT\n\ntime,v\n" + first + second,
		"time,v,status\n2024-01-01,1,0 - OK\n2024-01-02,2,1 - iced\n",
	} {
		expect(t, content, Options{}, twoDays)
	}
	expect(t, "Height:,80\n"+first+second, Options{}, "column_2"+twoDays[1:])
	twin := File{Path: filepath.Join(t.TempDir(), "file.csv"), Namesake: "b/file.csv"}
	must(0, os.WriteFile(twin.Path, []byte("time,v\n"+first), 0o600))
	if _, err := Run(t.Context(), nil, twin); !strings.Contains(fmt.Sprint(err), "--measurement") {
		t.Errorf("files of one name gave %v", err)
	}
	twin.Labels = map[string]string{"_measurement": "m"}
	must(Run(t.Context(), nil, twin))
	files2 := []string{"a/data.csv", "b/data.csv.gz", "b/other.csv"}
	if reader.Namesake(files2[0], files2) != files2[1] || reader.Namesake(files2[2], files2) != "" {
		t.Error("the files that share a name are not told from the others")
	}
}

func TestAllThatIsSaidOfTheZoneAgrees(t *testing.T) {
	const data, right = "2024-03-20 10:00,1\n", "v 2024-03-20T08:00:00=1"
	for _, above := range []string{
		"Time (Eastern Time),v\n", "time_cet,v\n", "TimeEST,v\n", "Time (SAST),v\n", "Time AMT,v\n", "Time Berlin,v\n", "Time (ship),v\n", "Local time,v\n",
		"Time (UTC/GMT +2),v\n", "time,v\nMSK,kW\n", "Offset from UTC: +02:00\ntime,v\n", "Hours from GMT,2\ntime,v\n", "GMT,2\ntime,v\n",
		"Time zone: GMT+01:00 with daylight saving time\ntime,v\n", "Time zone: UTC+1 Amsterdam\ntime,v\n", "Mast 4 (UTC+1 and DST)\ntime,v\n",
		"Period: 2024-03-20 10:00 to 2024-03-20 11:00 (UTC+02:00)\ntime,v\n", "Start:,2024-03-20T10:00:00+02:00\ntime,v\n", "All times are Helsinki\ntime,v\n",
		"Time UTC plus 2,v\n", "Offset: +02:00\ntime,v\n", "Data 2 hours ahead of UTC\ntime,v\n", "Report (Athens time)\ntime,v\n",
	} {
		expect(t, above+data, Options{}, "!--timezone")
		expect(t, above+data, zone("+02:00"), right)
	}
	for _, above := range []string{
		"Time (Etc/GMT-2),v\n", "Local time (UTC+2),v\n", "Time zone: UTC+2 (no DST)\nLocal time,v\n", "Time zone: UTC+2,,Site: North\ntime,v\n",
		"Time zone:,+02:00\nDate et heure (JJ/MM/AAAA hh:mm),v\n", "Time zone (IANA):,Africa/Cairo\nTime [end of interval],v\n",
	} {
		expect(t, above+data, Options{}, right)
	}
	const parts = "# Time zone: UTC+01:00\ntime,v\n2024-01-01 01:00,1\n# Time zone: UTC+02:00\ntime,v\n2024-07-01 02:00,2\n"
	const both = "Local time,Time (UTC),v\n2024-03-20 10:00,2024-03-20 08:00,1\n"
	const named, layout = "time,v\n2024-11-03 01:30 EDT,1\n2024-11-03 01:30 EST,2\n", "2006-01-02 15:04 MST"
	newYork := Options{TimeLayout: layout, Zone: zone("America/New_York").Zone}
	expectDoubts(t, []doubt{
		{"later zone", parts, "two zones", Options{}, zone("Europe/Berlin"), "v" + day1 + "1 2024-07-01T00:00:00=2"},
		{name: "later zone against a flag", content: parts, message: "two zones", before: zone("+01:00")},
		{"footer", "time,v\n" + data + "All times are UTC+2\n", "--timezone", Options{}, zone("+02:00"), right},
		{"flag for the other column", both, "leave --timezone out", zone("+02:00"), Options{}, right},
		{"local column chosen", both, "--timezone", Options{TimeColumns: []string{"Local time"}, Zone: time.UTC}, Options{TimeColumns: []string{"Local time"}, Zone: zone("+02:00").Zone}, right},
		{"column of offsets", "time,offset,v\n2024-03-20 10:00,+02:00,1\n", `--time-column "offset"`, Options{}, Options{TimeColumns: []string{"time", "offset"}}, right},
		{"column of zones", "time,Zone,v\n2024-03-20 10:00,UTC+2,1\n", "--timezone", zone("+03:00"), zone("+02:00"), right},
		{"names in the times", named, "--timezone", Options{TimeLayout: layout}, newYork, "v 2024-11-03T05:30:00=1 2024-11-03T06:30:00=2"},
		{name: "two names and one offset", content: named, message: "no one offset", before: Options{TimeLayout: layout, Zone: zone("-04:00").Zone}},
		{name: "a name out of season", content: "time,v\n2024-07-01 01:30 EST,1\n", message: "offset of EST", before: newYork},
	})
	expect(t, "time,v\n2024-03-20 10:00 GMT+2,1\n", newYork, right)
	expect(t, "Time (UTC),UTC offset,v\n2024-03-20 08:00,-07:00,1\n", Options{}, right)
	expect(t, "LocalDateTime,UTCOffset,DateTimeUTC,v\n2024-03-20 01:00,-7,2024-03-20 08:00,1\n", Options{}, "UTCOffset 2024-03-20T08:00:00=-7; "+right)
}

func TestAllThatIsSaidOfTheTimeAgrees(t *testing.T) {
	pairs := func(headings string, second func(i int) int) string {
		return headings + "\n" + rowsOf(700, func(i int) string { return fmt.Sprintf("%s,1,%s,2", when(i), when(second(i))) })
	}
	level := Options{TimeColumns: []string{"column_3"}, SkipColumns: []string{"flow"}}
	late, slow := func(i int) int { return i + 180*(i/600) }, func(i int) int { return 2 * i }
	const halves = "Date,Time,v\n2025-05-14,0.00,0\n2025-05-14,0.50,1\n2025-05-14,1.00,2\n"
	stats := "date,hour,min,max\n" + rowsOf(3, func(i int) string { return fmt.Sprintf("2025-05-14,%d,%d,9", i, i) })
	every := func(name string, n, step int) string {
		return pointsOf(name, n, func(i int) (int, float64) { return step * i, float64(i) })
	}
	seconds := "Date,Time,v\n" + rowsOf(3700, func(i int) string { return fmt.Sprintf("2025-05-14,%d,1", i/3600*10000+i/60%60*100+i%60) })
	expectDoubts(t, []doubt{
		{"late gap", pairs("time,flow,time,level", late), "different times", Options{}, level, pointsOf("level", 700, func(i int) (int, float64) { return late(i), 2 })},
		{"renamed twin", pairs("Time,flow,Time.1,level", slow), "different times", Options{}, level, pointsOf("level", 700, func(i int) (int, float64) { return slow(i), 2 })},
		{name: "named after its sensor", content: "time,flow,level,level_at\n2024-01-01 10:00,1,2,2024-01-01 10:07\n", message: "different times"},
		{name: "late start", content: "time,flow,at,level\n" + rowsOf(600, func(i int) string { return when(i) + ",1,," }) + when(600) + ",1," + when(0) + ",2\n", message: "different times"},
		{name: "no year", content: "time,v\nMay 14 13:00:00,1\n", message: "--time-format"},
		{name: "no year, in numbers", content: "time,v\n 01/01  01:00:00,1\n", message: "--time-format", before: Options{DateOrder: mapping.MonthFirst}},
		{name: "hours for years", content: "time,v\nMay 14 00,1\nMay 14 01,2\n", message: "may not be the year"},
		{name: "times of day for years", content: "time,v\nMay 14 1600,1\nMay 14 2000,2\n", message: "give each date its year"},
		{"year first", "time,v\n24-Jan-01,1\n24-Jan-02,2\n", "--time-format", Options{}, Options{TimeLayout: "06-Jan-02"}, twoDays},
		{"decimal hours", halves, "--decimal-hours", Options{}, Options{DecimalHours: true}, every("v", 3, 30)},
		{"decimal hours in one cell", strings.NewReplacer("Date,", "", "14,", "14 ").Replace(halves), "--decimal-hours", Options{}, Options{DecimalHours: true}, every("v", 3, 30)},
		{"quarters", "Date,Hour,v\n2025-05-14,0,0\n2025-05-14,0.75,1\n2025-05-14,1.5,2\n", "--decimal-hours", Options{}, Options{DecimalHours: true}, every("v", 3, 45)},
		{
			"dotted minutes", halves, "--time-format", Options{}, Options{TimeColumns: []string{"Date", "Time"}, TimeLayout: "2006-01-02 15.04"},
			"v 2025-05-14T00:00:00=0 2025-05-14T00:50:00=1 2025-05-14T01:00:00=2",
		},
		{name: "seconds without their zeros", content: seconds, message: "150405"},
		{"packed date", "time,v\n2505140000,0\n2505140010,1\n", "--time-format 0601021504", Options{}, Options{TimeLayout: "0601021504"}, every("v", 2, 10)},
		{"another start", "time (seconds since 2000-01-01),v\n757382400,1\n757468800,2\n", "--epoch", Options{}, Options{Epoch: "s"}, twoDays},
		{"unknown count", "GPS time,v\n1704067200,1\n1704153600,2\n", "--epoch s", Options{}, Options{Epoch: "s"}, twoDays},
		{"minimum", stats, `--value-column "min"`, Options{}, Options{ValueColumns: []string{"min"}, SkipColumns: []string{"max"}}, every(`{"min"}`, 3, 60)},
		{
			"minute", stats, `--time-column "min"`, Options{}, Options{TimeColumns: []string{"date", "hour", "min"}},
			pointsOf(`{"max"}`, 3, func(i int) (int, float64) { return 61 * i, 9 }),
		},
		{"rain", "date,hour,mm,v\n2024-01-01,0,0,1\n", "--value-column", Options{}, Options{ValueColumns: []string{"mm"}}, "mm" + day1 + "0; v" + day1 + "1"},
		{"uptime", "time,millis\n2024-01-01 00:00:00,1234\n", "--value-column", Options{}, Options{ValueColumns: []string{"millis"}}, "millis" + day1 + "1234"},
		{"milliseconds", "time,msec,v\n2024-01-01 00:00:00,7,1\n", `--time-column "msec"`, Options{}, Options{TimeColumns: []string{"time", "msec"}}, "v 2024-01-01T00:00:00.007=1"},
	})
	expect(t, "Date,Time,v\n2025-05-14,0,0\n2025-05-14,100,1\n", Options{TimeColumns: []string{"Date", "Time"}, TimeLayout: "2006-01-02 150405"}, every("v", 2, 1))
	expect(t, "Date,HHMMSS,v\n2025-05-14,0,0\n2025-05-14,100,1\n", Options{}, every("v", 2, 1))
	expect(t, "time,v\n01-Jan-24,1\n02-Jan-24,2\n", Options{}, twoDays)
	expect(t, "time,v,received\n2024-01-01 00:00,1,2024-01-01 00:02\n2024-01-02 00:00,2,2024-01-02 00:07\n", Options{TimeColumns: []string{"time"}}, twoDays)
	expect(t, "time,v,received\n2024-01-01 10:00,1,2024-01-01 10:02\n", Options{}, "v 2024-01-01T10:00:00=1")
}

func TestNamesAreToldByWhatTheyHold(t *testing.T) {
	type rowOf func(i int) (minutes, device int, v float64)
	inTurn := func(i int) (int, int, float64) { return 10*(i/3) + i%3, i % 3, float64(i) }
	onOneGrid := func(i int) (int, int, float64) { return i, i % 3, float64(1000*(i%3) + i) }
	inBlocks := func(i int) (int, int, float64) { return 10*(i%20) + i/20, i / 20, float64(i) }
	atRandom := func(i int) (int, int, float64) {
		device := i * i / 7 % 3
		return 10*i + i*i%7, device, float64(1000*device + i)
	}
	for heading, names := range map[string][]string{
		"wea": {"100", "101", "102"}, "x": {"1.0", "2.0", "3.0"}, "direction": {"in", "out", "both"}, "State": {"TX", "OH", "NY"}, "Status": {"a", "b", "c"},
	} {
		for _, layout := range []rowOf{inTurn, onOneGrid, inBlocks, atRandom} {
			content := "time," + heading + ",v\n" + rowsOf(60, func(i int) string {
				minutes, device, v := layout(i)
				return fmt.Sprintf("%s,%s,%v", when(minutes), names[device], v)
			})
			expect(t, content, Options{}, fmt.Sprintf("!--tag-column %q", heading))
			if report, err := newFakeCluster(t).load(t, content, Options{TagColumns: []string{heading}}); err != nil || report.Series != 3 || report.Points != 60 {
				t.Errorf("with %q as a tag: error %v", heading, err)
			}
		}
	}
	for _, heading := range []string{"turbine_id", "device", "Turbine No."} {
		expect(t, "time,"+heading+",v\n2024-01-01,1.0,1\n2024-01-02,2.0,2\n", Options{}, "!--tag-column")
	}
	expect(t, "#group,false,false,true,false\n,table,_time,wea,v\n,0,2024-01-01T00:00:00Z,7,1\n,1,2024-01-02T00:00:00Z,8,2\n", Options{},
		`v{wea="7"}`+day1+`1; v{wea="8"}`+day2+"2")
	expect(t, "time,height,v\n"+rowsOf(60, func(i int) string { return fmt.Sprintf("%s,%d.5,%d.25", when(i/3), i%3, i) }), Options{}, `!--tag-column "height"`)
	// Readings that recur: a counter, the hours of daylight, a switch that is logged when it moves, and a state.
	for _, line := range []func(i int) string{
		func(i int) string { return fmt.Sprintf("%s,%d,%d.5", when(i), i%4, i) },
		func(i int) string { return fmt.Sprintf("%s,%d,%d.5", when(60*(i/12*24+i%12)), i%12, i) },
		func(i int) string { return fmt.Sprintf("%s,%d,%d.5", when(50*i+i*i*i%47), i%2, 60*(i%2)+i%3) },
		func(i int) string { return fmt.Sprintf("%s,%d,%d.5", when(i), i/15%3, 1000*(i/15%3)+i) },
	} {
		if report, err := newFakeCluster(t).load(t, "time,x,v\n"+rowsOf(60, line), Options{}); err != nil || report.Points != 120 {
			t.Errorf("%q: error %v", line(1), err)
		}
	}
}

// Numbers that hand over on one unbroken clock are the same file as a setting that was changed, so they are read as one unless stated.
func TestNumberedDevicesThatHandOver(t *testing.T) {
	content := "time,wea,v\n" + rowsOf(60, func(i int) string { return fmt.Sprintf("%s,%d,%d.5", when(i), 100+i/20, i) })
	for series, opts := range map[int]Options{2: {}, 3: {TagColumns: []string{"wea"}}} {
		if report := must(newFakeCluster(t).load(t, content, opts)); report.Series != series {
			t.Errorf("got %d series, want %d", report.Series, series)
		}
	}
}

func TestASecondDeviceFarDownTheFile(t *testing.T) {
	late := "time,wea,v\n" + rowsOf(60_000, func(i int) string { return fmt.Sprintf("%s,%d,%d.5", when(i%50_000), i/50_000, i) })
	expect(t, late, Options{}, `!--tag-column "wea"`)
}

func TestDevicesThatReportInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		noise, devices := rand.New(rand.NewPCG(seed, 1)), 2+int(seed%4)
		lines := make([]string, 40*devices)
		for i := range lines {
			lines[i] = fmt.Sprintf("%s,%d,%.2f\n", when(60*(i/devices)+i%devices+devices*noise.IntN(60/devices)), i%devices, noise.Float64())
		}
		if slices.Sort(lines); seed%2 == 0 {
			noise.Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
		}
		expect(t, "time,wea,v\n"+strings.Join(lines, ""), Options{}, `!--tag-column "wea"`)
	}
}

func TestACounterThatDevicesShareIsNoDevice(t *testing.T) {
	content := "time,count,wea,v\n" + rowsOf(300, func(i int) string { return fmt.Sprintf("%s,%d,%d,%d.5", when(600*(i/3)+i%3), i/3*3, i%3, i/3%7) })
	expect(t, content, Options{}, `!--tag-column "wea"`)
}

func TestAnIdleMachineIsNoDevice(t *testing.T) {
	for seed := range uint64(40) {
		noise, decimals, rows := rand.New(rand.NewPCG(seed, 0)), int(seed%2*3), 0
		content := "time,counter,kw,amps,volts\n" + rowsOf(7*96, func(i int) string {
			if noise.IntN(20) == 0 {
				return ""
			}
			rows++
			kw := max(50*math.Sin((float64(i%96)/4-7)/10*math.Pi), 0) * (0.6 + 0.4*noise.Float64()) * float64(oneIf(i%96 > 28 && i%96 < 68))
			return fmt.Sprintf("%s,%d,%.*f,%.2f,%.0f", when(15*i), i%16, decimals, kw, kw*1.44, 228+5*noise.Float64())
		})
		if report, err := newFakeCluster(t).load(t, content, Options{}); err != nil || report.Points != 4*rows {
			t.Errorf("seed %d: %d points; error %v", seed, report.Points, err)
		}
	}
}

func TestANameIsNoZone(t *testing.T) {
	const table = "time,v\n2024-01-01,1\n2024-01-02,2\n"
	for _, title := range []string{"TOA5,WET,CR300,1207,CR300.Std.10,CPU:MST.CR300,4410,EST", "Station:,WET", "Site: MST", "MST2"} {
		expect(t, title+"\n"+table, Options{}, twoDays)
	}
	for _, title := range []string{"WET", "WET WELL 3", "Pump_IST log", "Station: North (CET)", "Wind data CET", "Site:,North,MST", "Site time: MST"} {
		expect(t, title+"\n"+table, Options{}, "!--timezone")
	}
}

func TestALastCellThatIsCutShort(t *testing.T) {
	for name, line := range map[string]func(i int) string{
		"time,id,v": func(i int) string { return when(i) + ",T12,12.25" },
		"id,v,time": func(i int) string { return "T12,12.25," + when(i) },
		"time,v,id": func(i int) string { return when(i) + ",12.25,T12" },
		"id,time,v": func(i int) string { return "T12," + when(i) + `,"12.25"` },
	} {
		whole, want := name+"\n"+rowsOf(10, line), pointsOf(`v{id="T12"}`, 9, func(i int) (int, float64) { return i, 12.25 })
		for cut := 2 + strings.Count(line(0), `"`)/2; cut < len(line(0))-len("T12,12.25,"); cut++ {
			f := newFakeCluster(t)
			report, err := f.load(t, whole[:len(whole)-cut], Options{TagColumns: []string{"id"}})
			if err == nil && (report.Refused == 0 || f.String() != want) {
				t.Errorf("%s, less %d bytes: refused %d, and stored %s", name, cut, report.Refused, f)
			}
		}
	}
	expect(t, "time,v\n2024-01-01,\"1\"\n2024-01-02,\"2", Options{}, "!not closed")
	// Among numbers of uneven length, a file that is cut here is byte for byte a whole one.
	expect(t, "time,v\n2024-01-01,1\n2024-01-02,2", Options{}, twoDays)
}

func TestOnlyTextProvesADecimalMark(t *testing.T) {
	book := workbook(t, false, nil, [][]any{{"time", "u", "v"}, {"2024-01-01", 229.5, "49,987"}, {"2024-01-02", 1.234, nil}})
	expectDoubts(t, []doubt{
		{"true numbers", book, "--decimal", Options{}, Options{Decimal: mapping.Comma}, "u" + day1 + "229.5" + day2 + "1.234; v" + day1 + "49.987"},
		{"commas in a comma-separated file", "time,u,v\n2024-01-01,1.250,\"5,5\"\n", "--decimal", Options{}, Options{Decimal: mapping.Comma}, "u" + day1 + "1250; v" + day1 + "5.5"},
		{
			"a mark for each column", "time;u;v;w\n2024-01-01;1.250;5,5;2.5\n", "--decimal", Options{}, Options{Decimal: mapping.Point},
			"u" + day1 + "1.25; v" + day1 + "5.5; w" + day1 + "2.5",
		},
	})
}

func TestASensorsNameDoesNotMakeItsTimesAnEvent(t *testing.T) {
	for _, name := range []string{"Mine shaft", "Speaker", "Gust", "Power max"} {
		rows := rowsOf(20, func(i int) string { return fmt.Sprintf("%s,%d.5,%s,%d.7", when(i), i, when(999+2*i), i) })
		for _, pair := range []string{"Time %s,%[1]s", "Time %s,%[1]s (degC)", "%s Time,%[1]s ValueY"} {
			expect(t, "Time,Pump 1,"+fmt.Sprintf(pair, name)+"\n"+rows, Options{}, "!--time-column")
		}
	}
	for _, headings := range []string{"Power 1 min,Timestamp 15 min,Energy", "Power,Time_15min,Energy", "Pump,Time Gust sensor,Gust (m/s)", "Pump,Time Peak load,kW"} {
		rows := rowsOf(20, func(i int) string { return fmt.Sprintf("%s,%d.5,%s,%d.7", when(i), i, when(999+2*i), i) })
		expect(t, "Time,"+headings+"\n"+rows, Options{}, "!--time-column")
	}
	for _, name := range []string{"Mine shaft", "Speaker", "Augusta", "MAXWELL"} {
		rows := rowsOf(20, func(i int) string { return fmt.Sprintf("%s,%d.5,%d.7,%s", when(i), i, i, when(999+2*i)) })
		expect(t, "Time,Pump 1,"+name+",Time "+name+"\n"+rows, Options{}, "!--time-column")
	}
}

func TestModulesInSlotsAreDevices(t *testing.T) {
	rows := rowsOf(60, func(i int) string { return fmt.Sprintf("%s,%d,%d.%d", when(i), 1+i%3, 20+20*(i%3), i%7) })
	expect(t, "time,Slot,temp\n"+rows, Options{}, `!--tag-column "Slot"`)
}
