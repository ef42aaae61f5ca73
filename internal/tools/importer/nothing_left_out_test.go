package importer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
)

func TestNoHeadingExcusesNumbersThatAreLeftOut(t *testing.T) {
	file := func(headings string, cell func(i int) string) string {
		return headings + "\n" + rowsOf(20, func(i int) string { return fmt.Sprintf("%s,%d,%s", when(i), i, cell(i)) })
	}
	p := pointsOf("p", 20, func(i int) (int, float64) { return i, float64(i) })
	torque := pointsOf("Tz", 20, func(i int) (int, float64) { return i, float64(-i%7 - 1) })
	expectDoubts(t, []doubt{
		{
			name: "hexadecimal alarms", content: file("time,p,alarm", func(i int) string { return fmt.Sprintf("0x%02X", i+16) }),
			message: "--skip-column", after: Options{SkipColumns: []string{"alarm"}}, want: p,
		},
		{
			name: "directions with a unit", content: file("time,p,Wind direction", func(i int) string { return fmt.Sprint(200+i, "deg") }),
			message: "--skip-column", after: Options{SkipColumns: []string{"Wind direction"}}, want: p,
		},
		{
			name: "a torque", content: file("time,p,Tz", func(i int) string { return fmt.Sprint(-i%7 - 1) }),
			message: "--value-column", after: Options{ValueColumns: []string{"Tz"}, SkipColumns: []string{"p"}}, want: torque,
		},
	})
	west := file("time,p,tz", func(int) string { return "-5" })
	expect(t, west, Options{}, `!--time-column "tz"`)
	expect(t, west, Options{TimeColumns: []string{"time", "tz"}}, pointsOf("p", 20, func(i int) (int, float64) { return i + 300, float64(i) }))
	expectListed(t, "Logger 7,2\nOkt 20 2024 13:00,5\n2024-01-01,1\n2024-01-02,2\n", Options{NoHeadings: true}, "column_2"+day1+"1"+day2+"2", 2)
}

func TestASensorsOwnTimesInAnotherFormStopAnImport(t *testing.T) {
	unix := func(minutes int) int64 { return time.Date(2025, 5, 14, 0, minutes, 0, 0, time.UTC).Unix() }
	file := func(headings string, first, own func(int) string) string {
		return headings + "\n" + rowsOf(9, func(i int) string { return fmt.Sprintf("%s,%d,%s,1", first(i), i, own(7*i)) })
	}
	count := func(minutes int) string { return fmt.Sprint(unix(minutes)) }
	parts := func(minutes int) string { return at(minutes, "2006-01-02,15:04:05") }
	clock := func(minutes int) string { return at(minutes, time.TimeOnly) }
	for _, content := range []string{
		file("t1,power,t2,wind", count, count),
		file("time,power,wind_time,wind", when, count),
		file("Date,Time,power,Time wind,wind", parts, clock),
		file("t_power,power,t_wind,wind", count, count),
		file("t1 [s],power,t2 [s],wind", count, count),
		file("time,power,wind_time,wind_speed", when, count),
		file("Date,Time,power,Time wind,wind (m/s)", parts, clock),
	} {
		expect(t, content, Options{}, "!hold different times")
	}
	for _, content := range []string{
		file("time,power,boot_time,wind", when, func(int) string { return count(-60) }),
		file("time,energy,energy_lifetime,wind", when, func(i int) string { return fmt.Sprint(900_000_000 + i) }),
		file("time,power,shift,wind", when, func(i int) string { return fmt.Sprint(1+i/30, "A") }),
		file("Date,Time,Gust,Gust time,wind", parts, clock),
	} {
		if _, err := newFakeCluster(t).load(t, content, Options{}); err != nil {
			t.Errorf("%.40q: %v", content, err)
		}
	}
}

func TestRowsInAnotherEncodingAreNoFooter(t *testing.T) {
	const top, more = "time,v\r\n2024-01-01,1\r\n2024-01-02,2\r\n", "2024-01-03,3\r\n"
	wide := func(text string) string { return strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	expectListed(t, strings.Repeat("A long title ", 20)+"\r\n"+top+wide(more), Options{}, twoDays, 5)
	expectListed(t, "\xff\xfe"+wide(top)+more+more, Options{}, twoDays, 4)
	expectListed(t, "\xff\xfe"+wide(top)+strings.Repeat("2024-01-03,33\n", 200), Options{}, twoDays, 4)
	for _, footer := range []string{"\x00\x00\x00\x00", "\x1a", "Ende der Messung\tgeprüft\r\n", "数据结束\r\n"} {
		expect(t, top+footer, Options{}, twoDays)
	}
}

func parquetOf[T any](t *testing.T, n int, record func(i int) T) string {
	var b bytes.Buffer
	records := make([]T, n)
	for i := range records {
		records[i] = record(i)
	}
	if err := parquet.Write(&b, records); err != nil {
		t.Fatal(err)
	}
	return b.String()
}

func TestAnUnnamedIndexMayNameDevices(t *testing.T) {
	type indexed[T any] struct {
		Time  string  `parquet:"time"`
		P     float64 `parquet:"p"`
		Index T       `parquet:"__index_level_0__"`
	}
	level := func(i int) float64 { return float64(i + i%2*2000) }
	expect(t, parquetOf(t, 40, func(i int) indexed[string] { return indexed[string]{when(i), level(i), fmt.Sprint("T", i%2)} }), Options{}, "!--tag-column")
	expect(t, parquetOf(t, 40, func(i int) indexed[int] { return indexed[int]{when(i), level(i), i % 2} }), Options{}, "!--tag-column")
	expect(t, parquetOf(t, 40, func(i int) indexed[int] { return indexed[int]{when(i), level(i), 3 * (i % 20)} }), Options{},
		pointsOf("p", 40, func(i int) (int, float64) { return i, level(i) }))
}

func TestOldParquetTimesAreInTheStatedZone(t *testing.T) {
	type record struct {
		Time deprecated.Int96 `parquet:"time"`
		V    float64          `parquet:"v"`
	}
	const julianDay = 2460311 // 2024-01-01
	file := parquetOf(t, 2, func(i int) record { return record{deprecated.Int96{0, 0, uint32(julianDay + i)}, float64(i + 1)} })
	expect(t, file, Options{}, twoDays)
	expect(t, file, zone("-01:00"), strings.ReplaceAll(twoDays, "T00", "T01"))
}

func TestCountsFromOtherYearsAreNoUnixTimes(t *testing.T) {
	expect(t, "time,v\n638396640000000000,1\n638397504000000000,2\n", Options{}, "!ticks")
	expect(t, "time,v\n3913056000,1\n3913142400,2\n", Options{}, "!NTP")
	expect(t, "time,v\n3913056000,1\n", Options{Epoch: "s"}, "v 2093-12-31T00:00:00=1")
}

func TestDataAboveTheHeadingsStopsAnImport(t *testing.T) {
	const midnight = 1747180800 // of the day that at counts from
	unix := func(from, n int, more string) string {
		return rowsOf(n, func(i int) string { return fmt.Sprintf("%d,%d%s", midnight+60*(from+i), from+i, more) })
	}
	parts := func(from, n int, more string) string {
		return rowsOf(n, func(i int) string { return fmt.Sprintf("2025,5,14,0,%d,%d%s", from+i, from+i, more) })
	}
	dated := func(from, n int, id string) string {
		return rowsOf(n, func(i int) string { return fmt.Sprintf("%s%s,%d", id, when(from+i), from+i) })
	}
	const calendar = "Year,Month,Day,Hour,Minute,p"
	for name, content := range map[string]string{
		"a sensor is added":               "time,p\n" + unix(0, 20, "") + "time,p,w\n" + unix(20, 5, ",1"),
		"after one row":                   "time,p\n" + unix(0, 1, "") + "time,p,w\n" + unix(1, 5, ",1"),
		"to a time in parts":              calendar + "\n" + parts(0, 20, "") + calendar + ",w\n" + parts(20, 5, ",1"),
		"to one row of those":             calendar + "\n" + parts(0, 1, "") + calendar + ",w\n" + parts(1, 5, ",1"),
		"all sensors are new":             calendar + "\n" + parts(0, 20, "") + "Year,Month,Day,Hour,Minute,v,w\n" + parts(20, 5, ",1"),
		"the first headings are lost":     unix(0, 1, "") + "time,p\n" + unix(1, 5, ""),
		"so are those of a time in parts": parts(0, 1, "") + calendar + "\n" + parts(1, 5, ""),
		"the time moves":                  "time,p\n" + dated(0, 3, "") + "id,time,p\n" + dated(3, 9, "7,"),
		"the delimiter changes":           strings.ReplaceAll("time,p\n"+dated(0, 300, ""), ",", ";") + "time,p,w\n" + rowsOf(100, func(i int) string { return when(300+i) + ",1,2" }),
		"and has another name":            "stamp,q\n" + dated(0, 3, "") + "id,time,p\n" + dated(3, 9, "7,"),
	} {
		t.Run(name, func(t *testing.T) { expect(t, content, Options{}, "!above the headings") })
	}

	want := pointsOf("p", 5, func(i int) (int, float64) { return i, float64(i) })
	expect(t, unix(9, 3, "")+"time,p\n"+unix(0, 5, ""), Options{HeadingLine: 4}, want)
	expect(t, "month,year\n1,2012\n2,2009\ntime,p,\n"+unix(0, 5, ","), Options{}, want)
	for _, titles := range []string{
		"Station,Elevation,Installed\nA7,120,2020-03-01\n",
		"Channel,Height,Slope\n1,80,0.765\n2,60,0.761\n",
		"lat,lon\n48.2,16.4\n",
		"Serial,Height\n1500000001,80\n1500000002,60\n",
		"690150,PALMS,CA,34.3\n",
	} {
		expect(t, titles+"time,p\n"+unix(0, 5, ""), Options{}, want)
	}
}
