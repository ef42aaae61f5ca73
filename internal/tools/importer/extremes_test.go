package importer

import (
	"fmt"
	"sort"
	"strings"
	"testing"
	"time"
)

const extremeRows = 40

// beside writes a row for each hour, with another time at so many minutes between two values.
func beside(headings, layout string, minutes func(i int) int) string {
	return "Time," + headings + "\n" + rowsOf(extremeRows, func(i int) string {
		return fmt.Sprintf("%s,%d.5,%s,%d.25", at(60*i, layout), i, at(minutes(i), layout), i)
	})
}

func withinTheHour(i int) int { return 60*i - i*i*7%59 }

func TestTheTimeOfAnExtremeLiesInItsRowsInterval(t *testing.T) {
	for _, headings := range []string{"Gust,Gust time,Gust direction", "Tmin,Time Tmin,Tmax", "Tmax,Time Tmax,Tmin", "kw_Max,kw_TMx,volts"} {
		for name, minutes := range map[string]func(int) int{
			"before the row's time": withinTheHour,
			"after it":              func(i int) int { return withinTheHour(i) + 60 },
			"of the day so far": func(i int) int {
				return withinTheHour([]int{-5, 3, 4, 9, 17, 20, 31, 34}[sort.SearchInts([]int{2, 3, 8, 16, 19, 30, 33}, i)])
			},
		} {
			for _, layout := range []string{time.DateTime, "01/02/2006 15:04", "02.01.2006 15:04"} {
				t.Run(headings+" "+name+" "+layout, func(t *testing.T) {
					content := beside(headings, layout, minutes)
					named := newFakeCluster(t)
					must(named.load(t, content, Options{TimeColumns: []string{"Time"}}))
					if strings.Count(named.String(), "=") != 2*extremeRows {
						t.Fatalf("with the flag, it stored %.300s", named)
					}
					expect(t, content, Options{}, named.String())
				})
			}
		}
	}
}

func TestASensorsOwnClockIsNoExtremeUnderAnyHeading(t *testing.T) {
	slower, faster := func(i int) int { return 900 * i }, func(i int) int { return i }
	late, drifting := func(i int) int { return 60*i + 20 }, func(i int) int { return 61 * i }
	for _, headings := range []string{
		"Power1min,Timestamp15min,Energy", "Power_avg1min,Time_avg15min,Energy", "Flow (l/min),Time Gust sensor,Gust (m/s)",
		"Speed (1/min),Time Peak load,kW", "Gust,Gust time,Gust direction",
	} {
		for _, minutes := range []func(int) int{slower, faster, late, drifting} {
			expect(t, beside(headings, time.DateTime, minutes), Options{}, "!--time-column")
		}
	}
	for _, minutes := range []func(int) int{slower, faster} {
		expect(t, beside("Tmin,Time Tmin,Tmax", time.DateTime, minutes), Options{}, "!--time-column")
	}
	// These times may be an extreme's, but are headed as the next column's.
	for _, headings := range []string{"Power,Time Power max,Power max", "Pump,Time Gust,Gust (m/s)", "Gust,Time Gust 2,Gust 2"} {
		expect(t, beside(headings, time.DateTime, withinTheHour), Options{}, "!--time-column")
	}
}

func TestADaysValuesDoNotTakeTheTimeOfOneExtreme(t *testing.T) {
	const rows = "\n2024-01-01,1,2024-01-01 05:10,8\n2024-01-02,2,2024-01-02 06:40,9\n"
	for _, day := range []string{"Date", "Time"} {
		content := day + ",Tmin,Time Tmin,Tmax" + rows
		expect(t, content, Options{}, "!--time-column")
		expect(t, content, Options{TimeColumns: []string{day}, SkipColumns: []string{"Tmin"}}, "Tmax"+day1+"8"+day2+"9")
	}
}
