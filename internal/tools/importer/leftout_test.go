package importer

import (
	"fmt"
	"testing"
	"time"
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
	expect(t, file("time,p,tz", func(int) string { return "-5" }), Options{}, pointsOf("p", 20, func(i int) (int, float64) { return i + 300, float64(i) }))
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
	} {
		expect(t, content, Options{}, "!hold different times")
	}
	for _, content := range []string{file("time,power,boot_time,wind", when, count), file("Date,Time,Gust,Gust time,wind", parts, clock)} {
		if _, err := newFakeCluster(t).load(t, content, Options{}); err != nil {
			t.Errorf("%.40q: %v", content, err)
		}
	}
}
