package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// expect imports a file. A want that starts with "!" is part of the message of a refusal, after which nothing may be stored.
func expect(t *testing.T, content string, opts Options, want string) {
	t.Helper()
	f := newFakeCluster(t)
	report, err := f.load(t, content, opts)
	if message, refused := strings.CutPrefix(want, "!"); refused {
		if err == nil || !strings.Contains(err.Error(), message) || len(f.points) > 0 {
			t.Errorf("%.100q: want an error with %q; got %v, and stored %.200s", content, message, err, f)
		}
	} else if err != nil || report.Refused > 0 || f.String() != want {
		t.Errorf("%.100q: stored %.300s; error %v; problems %v", content, f, err, report.Problems)
	} else if report.Mapping != nil { // the printed mapping must say all that was guessed or stated
		clear(f.points)
		f.file.Mapping = must(mapping.Read([]byte(report.Mapping.String())))
		if again, err := f.load(t, content, Options{}); err != nil || again.Refused > 0 || f.String() != want {
			t.Errorf("%.100q: stored %.300s, with the error %v, under the mapping %s", content, f, err, report.Mapping)
		}
	}
}

const twoPoints = "kw 2024-03-20T09:05:00=1.5 2024-03-21T14:30:00=2.5"

func TestTimesInParts(t *testing.T) {
	for _, content := range []string{
		"Date;Time;kw\n2024-03-20;09.05.00;1,5\n2024-03-21;14.30.00;2,5\n",
		"Date;Time;kw\n2024-03-20;9.05;1,5\n2024-03-21;14.30;2,5\n",
		"Date,Time,kw\n2024-03-20,905,1.5\n2024-03-21,1430,2.5\n",
		"Date,Time (UTC),kw\n20240320,090500,1.5\n20240321,143000,2.5\n",
		"Fecha,Hora,kw\n20/03/2024,9:05:00 a. m.,1.5\n21/03/2024,2:30:00 p.\u00a0m.,2.5\n",
		"Date,Heure,kw\n20/03/2024,9h05,1.5\n21/03/2024,14h30,2.5\n",
		"Date,Time,Half,kw\n2024-03-20,9:05,AM,1.5\n2024-03-21,2:30,PM,2.5\n",
		"Date,Time,kw\n2024-03-20 00:00:00,09:05,1.5\n2024-03-21 00:00:00,14:30,2.5\n",
		"Date,Hour,Min,kw\n2024-03-20,9,5,1.5\n2024-03-21,14,30,2.5\n",
		"Year,Month,Day,Hour,Minute,kw\n2024,3,20,9,5,1.5\n2024,3,21,14,30,2.5\n",
		"kw,dd,MM,YYYY,hh,mm,ss\n1.5,20.0,Mar,2024.0,9,5,0\n2.5,21.0,Mar,2024.0,14,30,0\n",
		"Year,DOY,HHMM,kw\n2024,80,905,1.5\n2024,81,1430,2.5\n",
		"Source,Id,Lat\nModel,7,39.5\nYear,Month,Day,Hour,Minute,kw\n2024,3,20,9,5,1.5\n2024,3,21,14,30,2.5\n",
		"time,tz,kw\n2024-03-20 10:05,+01:00,1.5\n2024-03-21 16:30,+02:00,2.5\n",
		"Date,Klo,kw\n2024-03-20,0905,1.5\n2024-03-20,1000,\n2024-03-20,1100,\n2024-03-21,1430,2.5\n",
		"YYYYMMDD,HH,mm,kw\n20240320,9,5,1.5\n20240321,14,30,2.5\n",
		"time,kw\n20240320:0905,1.5\n20240321:1430,2.5\n",
		"TIMESTAMP,kw,kw_TMx\n2024-03-20 09:05,1.5,2024-03-20 09:01\n2024-03-21 14:30,2.5,2024-03-21 14:22\n",
		// Rivals that say the same, or less.
		"day,when,kw\n2024-03-20,2024-03-20 09:05,1.5\n2024-03-21,2024-03-21 14:30,2.5\n",
		"day,ts,kw\n2024-03-20,1710925500,1.5\n2024-03-21,1711031400,2.5\n",
		"Local,UTC time,kw\n2024-03-20 10:05,2024-03-20 09:05,1.5\n2024-03-21 15:30,2024-03-21 14:30,2.5\n",
		"local,ts,kw\n2024-03-20 10:05,1710925500,1.5\n2024-03-21 15:30,1711031400,2.5\n",
		"local,world,kw\n2024-03-20 10:05,2024-03-20T09:05Z,1.5\n2024-03-21 15:30,2024-03-21T14:30Z,2.5\n",
		"#group,false,false,true,false,false\n#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,double\n#default,_result,,,,\n" +
			",result,table,_start,_time,kw\n,,0,2024-03-01T01:00:00Z,2024-03-20T09:05:00Z,1.5\n\n" +
			"#group,false,false,true,false,false\n#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,double\n#default,_result,,,,\n" +
			",result,table,_start,_time,kw\n,,1,2024-03-01T01:00:00Z,2024-03-21T14:30:00Z,2.5\n",
	} {
		expect(t, content, Options{}, twoPoints)
	}
	const serial = "Date,Time,kw\n45371,09:05:00,1.5\n45372,14:30:00,2.5\n"
	expect(t, serial, Options{}, "!excel")
	expect(t, serial, Options{Epoch: parse.Excel}, twoPoints)
	expect(t, "a,b,c,d,e,kw\n2024,3,20,9,5,1.5\n2024,3,21,14,30,2.5\n", Options{TimeColumns: strings.Split("abcde", "")}, twoPoints)
	expect(t, "Date,Hour,v\n2024-03-20,24,1\n", Options{}, "v 2024-03-21T00:00:00=1")
	expect(t, "Date,Time,Millitm,v\n2024-03-20,10:00:01,7,1\n", Options{}, "v 2024-03-20T10:00:01.007=1")
}

func TestNoColumnThatMaySayWhenIsDropped(t *testing.T) {
	for content, want := range map[string]string{
		"Date,Time,v\n2024-03-20,half past two,1\n":                                     `!"Time"`,
		"Date,Time,v\n2024-03-20,870,1\n":                                               `!"Time"`,
		"Date,Time (s),v\n2024-03-20,100,1\n":                                           `!"Time (s)"`,
		"Date,Hour,v\n2024-03-20,13.50,1\n":                                             `!"Hour"`,
		"Date,Sunrise,v\n2024-03-20,06:10,1\n2024-03-21,06:08,1\n":                      `!--skip-column "Sunrise"`,
		"start,end,v\n2024-03-20 10:00,2024-03-20 10:15,1\n":                            "!--time-column",
		"day,saved,v\n2024-03-20,2024-06-01 10:15,1\n":                                  "!--time-column",
		"time,tz_cd,v\n2024-03-20 10:00,EDT,1\n":                                        "!--timezone",
		"Date,Start time,v\n2024-03-20,1430,1\n":                                        `!"Start time"`,
		"Date,Time,v\n2024-03-20,0.25,1\n":                                              "!--epoch excel",
		"time,timestamp,v\n2024-03-20 10:00,2024-03-20 10:07,1\n":                       "!--time-column",
		"Year,Week,v\n2024,3,1\n":                                                       "!--time-column",
		"d,x,v\n2024-03-20,.1,1.5\n2024-03-20,.2,2\n2024-03-20,.3,3\n2024-03-20,.4,4\n": "!no time of day",
	} {
		expect(t, content, Options{}, want)
	}
	expect(t, "Date,Time,v\n20|03|24,10:00,1\n", Options{TimeLayout: "02|01|06", Delimiter: ','}, `!"Time"`)
	expect(t, "Date,Run time\n2024-03-20,120\n", Options{TimeColumns: []string{"Date"}}, `{"Run time"} 2024-03-20T00:00:00=120`)
	expect(t, "Date,Sunrise,v\n2024-03-20,06:10,1\n", Options{SkipColumns: []string{"Sunrise"}}, "v 2024-03-20T00:00:00=1")
}

func TestAFlagThatTheFileContradicts(t *testing.T) {
	const content = "time,v\n03/04/22 12:00,1\n03/18/22 12:00,2\n"
	expect(t, content, Options{DateOrder: mapping.DayFirst}, "!--month-first")
	expect(t, content, Options{TimeLayout: "02/01/06 15:04"}, "!swapped")
	expect(t, content, Options{DateOrder: mapping.MonthFirst}, "v 2022-03-04T12:00:00=1 2022-03-18T12:00:00=2")
}

func TestStatedZones(t *testing.T) {
	const data, right = "2024-03-20 10:00,1\n", "v 2024-03-20T16:00:00=1"
	for above, want := range map[string]string{
		"\"Date Time, GMT-06:00\",v\n":                     right,
		"time (-0600),v\n":                                 right,
		"time,v\nUTC-6,kW\n":                               right,
		"Time Zone:,UTC-6:00\n\ntime,v\n":                  right,
		"# timezone = -06:00\ntime,v\n":                    right,
		"All times are UTC−06\ntime,v\n":                   right,
		"lat,lon,timezone\nN,W,America/Denver\n\ntime,v\n": right,
		"Saved 2024-04-01 12:00 GMT+2\ntime,v\n":           "!--timezone",
		"Site zone: UTC-6\ntime (UTC),v\n":                 "!--timezone",
		"Saved 2024-04-01T12:00:00Z\ntime,v\n":             "v 2024-03-20T10:00:00=1",
		"time (CST),v\n":                                   "!--timezone",
		"Time zone: Mountain\ntime,v\n":                    "!--timezone",
		"Time zone:,(UTC-07:00) Mountain Time\ntime,v\n":   "!--timezone",
		"UTC offset (min):,-360\ntime,v\n":                 "!--timezone",
		"Logger zone: UTC-6\nTime zone: UTC-7\ntime,v\n":   "!two zones",
	} {
		expect(t, above+data, Options{}, want)
		expect(t, above+data, Options{Zone: must(ParseZone("+01:00"))}, "v 2024-03-20T09:00:00=1")
	}
	expect(t, "Time zone: Mountain\ntime,v\n2024-03-20 16:00Z,1\n", Options{}, right)
}

func TestNoColumnThatMayNameSeriesIsDropped(t *testing.T) {
	rows := func(heading string, cells func(i int) (second int, name string)) string {
		text := "time," + heading + ",v\n"
		for i := range 40 {
			second, name := cells(i)
			text += fmt.Sprintf("%d,%s,%d.5\n", 1700000000+second, name, i)
		}
		return text
	}
	inTurn := func(i int) (int, string) { return i, []string{"flow", "level"}[i%2] }
	inBlocks := func(i int) (int, string) { return 10*(i%20) + i/20, []string{"flow", "level"}[i/20] }
	nowAndThen := func(i int) (int, string) { return i, []string{"on", "off"}[i/7%2] }
	for _, heading := range []string{"TagName", "VarName", "path", "entity_id", "_field"} {
		expect(t, rows(heading, func(i int) (int, string) { return i, []string{"flow", "level"}[i/7%2] }), Options{}, fmt.Sprintf("!--tag-column %q", heading))
	}
	expect(t, rows("Messstelle", inTurn), Options{}, "!--tag-column")
	expect(t, rows("Messstelle", inBlocks), Options{}, "!--tag-column")
	expect(t, rows("probe_id", func(i int) (int, string) { return i, fmt.Sprint(i % 3) }), Options{}, "!--tag-column")
	onceEach := func(i int) (int, string) { return i, fmt.Sprint("r", i) }
	handingOver := func(i int) (int, string) { return i, []string{"flow", "level"}[i/20] }
	atTheTopOfEachBlock := func(i int) (int, string) { return i, map[int]string{0: "flow", 20: "level"}[i] }
	numbered := func(i int) (int, string) { return i, fmt.Sprint(i) }
	for _, heading := range []string{"Messstelle", "id", "Attribute", "weather station", "測点", "label_value", "Thermostat"} {
		for _, cells := range []func(int) (int, string){onceEach, handingOver, atTheTopOfEachBlock} {
			expect(t, rows(heading, cells), Options{}, fmt.Sprintf("!--tag-column %q", heading))
		}
	}
	expect(t, rows("probe_id", numbered), Options{}, "!--tag-column")
	expect(t, "time,Art,sensor,v\n2024-01-01,x,a,1\n2024-01-02,y2,b,2\n", Options{}, `!--tag-column "sensor" to keep them apart, or --skip-tag-check if they are one; the same may go for "Art"`)
	for _, content := range []string{
		rows("Pumpe", nowAndThen), rows("Quality", inTurn), rows("brake_endvalue", handingOver), rows("StringValue", inTurn),
		rows("Notes", onceEach), rows("Ort", func(i int) (int, string) { return i, "Dach" }),
	} {
		f := newFakeCluster(t)
		if report, err := f.load(t, content, Options{}); err != nil || report.Points != 80 || len(f.texts) != 40 {
			t.Errorf("%.60q: error %v", content, err)
		}
	}
	if report, err := newFakeCluster(t).load(t, rows("id", numbered), Options{}); err != nil || report.Series != 2 {
		t.Errorf("with numbered rows: error %v", err)
	}
	expect(t, "time,entity_id,name,v\n2024-01-01,a,Hall,1\n2024-01-02,b,Roof,2\n", Options{TagColumns: []string{"entity_id"}},
		`v{entity_id="a"} 2024-01-01T00:00:00=1; v{entity_id="b"} 2024-01-02T00:00:00=2`)
}

func TestLayouts(t *testing.T) {
	const data = "2024-03-20 09:05\t1.5\n2024-03-21 14:30\t2.5\n"
	settings := strings.Repeat("Channel:\t1\nSince:\t2020-01-01 00:00\nPlace:\t54.5\t3.25\nNote: north, 80\n\n", 150)
	expect(t, settings+"Data\nTimestamp\tkw\n"+data, Options{}, twoPoints)
	expect(t, settings+"t\tkw\n1710925500\t1.5\n1711031400\t2.5\n", Options{}, twoPoints)
	expect(t, "time\tkw\n"+data+"\nMade by us", Options{}, twoPoints)
	expect(t, "Mast\ntime\tkw\n"+data+"# restarted\nMast\ntime\tkw\n"+data, Options{}, twoPoints)
	expect(t, data, Options{}, strings.Replace(twoPoints, "kw", "column_2", 1))
	expect(t, "Logger 7\n1.5,1710925500\n2.5,1711031400\n", Options{TimeColumns: []string{"column_2"}}, strings.Replace(twoPoints, "kw", "column_1", 1))
	expect(t, data+"time\tkw\n"+data, Options{}, "!--heading-line")
	expect(t, "time;kw\n"+data, Options{}, "!--heading-line")
	expect(t, ",I5,I5\n,a,b\n,Analog,Analog\nDD.MM.YYYY,[W],[V]\n20.03.2024,1,2\n", Options{}, "a 2024-03-20T00:00:00=1; b 2024-03-20T00:00:00=2")
	expect(t, ",T1,,T2\ntime,a,b,a\n2024-03-20,1,2,3\n", Options{HeadingLine: 1, JoinedLine: 2},
		`{"T1 a"} 2024-03-20T00:00:00=1; {"T1 b"} 2024-03-20T00:00:00=2; {"T2 a"} 2024-03-20T00:00:00=3`)
	f := newFakeCluster(t)
	f.file.Database = "farm/year"
	if must(f.load(t, "time,v\n2024-03-20,1\n", Options{})); f.String() != `v{_db="farm",_rp="year"} 2024-03-20T00:00:00=1` {
		t.Errorf("with a database, stored %s", f)
	}
}

func TestSpansOfTime(t *testing.T) {
	for _, content := range []string{
		"Date,Time,kw\n2024-03-20,09:05-10:00,1.5\n2024-03-21,14:30-15:00,2.5\n",
		"Date,Time,kw\n2024-03-20,9:05 - 19:00,1.5\n2024-03-21,14:30 – 24:00,2.5\n",
		"Date,Time,kw\n2024-03-20,9:05 AM-10:00 AM,1.5\n2024-03-21,14:30 -15:00,2.5\n",
		"Date,Time,kw\n2024-03-20,0905-1000,1.5\n2024-03-21,1430-1500,2.5\n",
		"Date,Time,kw\n2024-03-20,09:05:00-10:00:00,1.5\n2024-03-21,2:30 PM to 3:00 PM,2.5\n",
		"Slot;kw\n20.03.2024 09.05-10.00;1,5\n21.03.2024 14.30-00.00;2,5\n",
		"Period,kw\n2024-03-20 09:05 to 2024-03-20 10:00,1.5\n2024-03-21 14:30 - 2024-03-21 15:00,2.5\n",
		"Period,kw\n2024-03-20T10:05+01:00/2024-03-20T11:00+01:00,1.5\n2024-03-21T14:30Z/2024-03-21T15:00Z,2.5\n",
	} {
		expect(t, content, Options{}, "!holds two times, a start and an end: pass --span-start")
		expect(t, content, Options{SpanStart: true}, twoPoints)
	}
	expect(t, "Week,v\n2024-03-18 - 2024-03-24,1\n", Options{SpanStart: true}, "v 2024-03-18T00:00:00=1")
	// What follows the end may hold for the start too.
	for _, ending := range []string{" PM", " UTC", "+01:00"} {
		expect(t, "time,v\n2024-03-20 08:00-09:00"+ending+",1\n", Options{SpanStart: true}, "!--time-format")
	}
	const west = "v 2024-03-20T17:00:00=1"
	expect(t, "time,v\n2024-03-20 08:00-09:00,1\n", Options{TimeLayout: "2006-01-02 15:04-07:00"}, west)
	for _, when := range []string{"T08:00-09:00", " 08:00:00-09:00", " 08:00:00 AM -09:00", " 08:00-0900", " 08:00-09"} {
		expect(t, "time,v\n2024-03-20"+when+",1\n", Options{}, west)
	}
}

func TestAColumnForEachPartOfTheDay(t *testing.T) {
	numbered := func(format string) (headings string) {
		for hour := range 24 {
			headings += fmt.Sprintf(","+format, hour+1)
		}
		return headings
	}
	for _, headings := range []string{
		",00:00-12:00,12:00-00:00", ",0:30,1:00,Total", ",kWh 00:30,kWh 01:00", ",1 AM,2 AM", ",0000,1200", ",0h,12h", ",0-12,12-24",
		",0,6,12,18", ",08,16,24", numbered("%d"), numbered("HE%02d"),
	} {
		content := "Day" + headings + "\n2024-03-20" + strings.Repeat(",0.5", strings.Count(headings, ",")) + "\n"
		expect(t, content, Options{}, "!line 1 heads the columns with times")
		if report, err := newFakeCluster(t).load(t, content, Options{HeadingLine: 1}); err != nil || report.Series != strings.Count(headings, ",") {
			t.Errorf("%q as daily series: %v", headings, err)
		}
	}
}

func TestAdviceThatWorks(t *testing.T) {
	for _, tc := range []struct {
		content, message string
		advised          Options
		want             string
	}{
		{"Date,Time,kw\n45371,0.378472222222,1.5\n45372,0.604166666667,2.5\n", "--epoch excel", Options{Epoch: parse.Excel}, twoPoints},
		{"Date;Time;kw\n20.03.2024;0,378472222222;1,5\n21.03.2024;0,604166666667;2,5\n", "--epoch excel", Options{Epoch: parse.Excel}, twoPoints},
		{"Date,Time,v\n45371,0,1\n45371,0.5,2\n45371,1,3\n", "--epoch excel", Options{Epoch: parse.Excel}, "v 2024-03-20T00:00:00=1 2024-03-20T12:00:00=2 2024-03-21T00:00:00=3"},
		{"Year,DOY,PST,kw\n2024,80,105,1.5\n2024,81,630,2.5\n", "--timezone", Options{Zone: must(ParseZone("-08:00"))}, twoPoints},
		{
			"Year,DOY,Klo,v\n2024,1,0,0.5\n2024,1,930,1.5\n", "--time-column", Options{TimeColumns: []string{"Year", "DOY", "Klo"}},
			"v 2024-01-01T00:00:00=0.5 2024-01-01T09:30:00=1.5",
		},
		{
			"ean,day,v\n540000000000000123,2024-01-14,1\n", `--tag-column "ean"`, Options{TagColumns: []string{"ean"}},
			`v{ean="540000000000000123"} 2024-01-14T00:00:00=1`,
		},
		{
			"time,v,time,v\n2024-01-01 10:00,1,2024-01-01 10:07,2\n", "like column_", Options{TimeColumns: []string{"column_3"}, SkipColumns: []string{"column_2"}},
			"v 2024-01-01T10:07:00=2",
		},
	} {
		expect(t, tc.content, Options{}, "!"+tc.message)
		expect(t, tc.content, tc.advised, tc.want)
	}
	expect(t, "Date,v,Part\n45371,7.5,0.25\n45371,8.5,0.5\n", Options{Epoch: parse.Excel}, "!no time of day")
	const unnamedFraction = "Date,Part,kw\n45371,0.378472222222,1.5\n45372,0.604166666667,2.5\n"
	expect(t, unnamedFraction, Options{Epoch: parse.Excel}, `!--time-column "Date" --time-column "Part"`)
	expect(t, unnamedFraction, Options{Epoch: parse.Excel, TimeColumns: []string{"Date", "Part"}}, twoPoints)
	expect(t, "time,v,time,v\n2024-01-01 10:00,1,2024-01-01 10:07,2\n", Options{TimeColumns: []string{"time"}}, "!different times")
}

func TestTwinHeadingsStayApart(t *testing.T) {
	expect(t, "time,v,v\n2024-01-01,1,2\n", Options{}, `v 2024-01-01T00:00:00=1; {"v (column 3)"} 2024-01-01T00:00:00=2`)
	expect(t, "time,v,v\n2024-01-01,,2\n", Options{}, `{"v (column 3)"} 2024-01-01T00:00:00=2`)
	expect(t, "time,v,v\n2024-01-01,1,2\n", Options{SkipColumns: []string{"column_3"}}, "v 2024-01-01T00:00:00=1")
}

func TestPassesOfTheRepeatedHourThatAlternate(t *testing.T) {
	const content = "time,v\n2023-10-29 02:00,1\n2023-10-29 02:00,3\n2023-10-29 02:30,2\n2023-10-29 02:30,4\n"
	expect(t, content, Options{Zone: berlin(), RepeatedHour: mapping.InOrder}, "!the whole first pass comes before the second")
}
