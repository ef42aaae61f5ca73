package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/reader"
)

func TestAWordForNoValueMayNameADevice(t *testing.T) {
	file := func(heading string, cells ...string) string {
		return "time," + heading + ",v\n" + rowsOf(12, func(i int) string { return fmt.Sprintf("%s,%s,%d.5", when(i), cells[i*i/7%2], i) })
	}
	for _, names := range [][]string{{"NA", "EU"}, {"K", "Na"}, {"+", "-"}} {
		expect(t, file("Region", names...), Options{}, `!--tag-column "Region"`)
	}
	merged := pointsOf("v", 12, func(i int) (int, float64) { return i, float64(i) + 0.5 })
	expect(t, file("Region", "NA", "EU"), Options{SkipTagCheck: true}, merged)
	expect(t, file("Region", "", "EU"), Options{}, merged)
	expect(t, file("Comment", "-", "cleaned"), Options{}, merged)
	expect(t, file("Pump", "-", "fault"), Options{}, merged)
	expect(t, file("Spare", "NA", "null"), Options{}, merged)
}

func TestOnlyReadingsProveAnotherColumnsDecimalMark(t *testing.T) {
	file := func(other func(i int) string, mark string) string {
		return "time;other;v\n" + rowsOf(20, func(i int) string { return fmt.Sprintf("%s;%s;49%s%d", when(i), other(i), mark, 900+i) })
	}
	for _, marks := range [][2]string{{".", ","}, {",", "."}, {".", "."}, {",", ","}} {
		version := func(i int) string { return fmt.Sprint(2, marks[0], 1+i/15) }
		expect(t, file(version, marks[1]), Options{}, "!--decimal")
	}
	reading := func(i int) string { return fmt.Sprint(i, ".5") }
	expect(t, file(reading, ","), Options{}, pointsOf("other", 20, func(i int) (int, float64) { return i, float64(i) + 0.5 })+"; "+
		pointsOf("v", 20, func(i int) (int, float64) { return i, float64(49900 + i) }))
}

func TestAVersionProvesNoMarkHoweverItIsSpread(t *testing.T) {
	for _, version := range []func(i int) string{
		func(i int) string { return map[int]string{0: "2.1", 90: "2.2"}[i] },
		func(i int) string { return map[int]string{0: "updated", 90: "2.2"}[i] },
		func(i int) string { return fmt.Sprint("2.", i%10) },
	} {
		content := "time;id;other;v\n" + rowsOf(200, func(i int) string { return fmt.Sprintf("%s;T%d;%s;1,%d", when(i/10), i%10, version(i), 100+i) })
		expect(t, content, Options{TagColumns: []string{"id"}}, "!--decimal")
	}
}

func TestAWordForNoValueMayTakeTurnsWithAnyName(t *testing.T) {
	for _, other := range []string{"NO", "N", "7"} {
		content := "time,Country,v\n" + rowsOf(100, func(i int) string {
			return fmt.Sprintf("%s,%s,%d.25", when(i), []string{"NA", other}[i%2], 100*(i%2)+i%7)
		})
		expect(t, content, Options{}, `!--tag-column "Country"`)
	}
}

func TestADaysValuesTakeNoExtremesTimeUnderAnyHeading(t *testing.T) {
	for _, headings := range []string{"Tmax,Time of max", "WS_ms_Max,WS_ms_TMx", "Wind max,Gust time", "High,High time"} {
		expect(t, "Date,"+headings+",Rain\n"+rowsOf(20, func(i int) string {
			return fmt.Sprintf("%s,%d.5,%s,%d.25", at(1440*i, time.DateOnly), i, when(1440*i+600+i*i%300), i)
		}), Options{}, "!--time-column")
	}
}

func TestTheTimeOfAnExtremeIsHeldToEveryRow(t *testing.T) {
	file := func(late int) string {
		return "Time,Temp,Gust,Gust time\n" + rowsOf(4000, func(i int) string {
			return fmt.Sprintf("%s,%d.5,%d.25,%s", when(60*i), i, i, when(withinTheHour(i)+late*oneIf(i >= 2500)))
		})
	}
	expect(t, file(600), Options{}, "!--time-column")
	if _, err := newFakeCluster(t).load(t, file(0), Options{}); err != nil {
		t.Error(err)
	}
}

func TestConstantColumnsWithNoValueHideNoDevices(t *testing.T) {
	expect(t, "time,Anlage,a,b,c,d,e,f,v\n"+rowsOf(100, func(i int) string {
		return fmt.Sprintf("%s,%d,%s%d.25", when(i), 1+i%2, strings.Repeat([]string{"0,", "NaN,"}[oneIf(i == 50)], 6), 100*(i%2)+i%7)
	}), Options{}, `!--tag-column "Anlage"`)
}

func TestATabBeforeATimestampHidesNoUnit(t *testing.T) {
	f := newFakeCluster(t)
	must(f.load(t, "m v=1 1790000000\n", Options{}))
	must(f.load(t, "m v=1 \t1790000000\n", Options{Format: reader.LineProtocol}))
	if len(f.lines) != 2 || !strings.Contains(f.lines[0], "precision=s") || strings.ReplaceAll(f.lines[1], "\t", "") != f.lines[0] {
		t.Errorf("it sent %q", f.lines)
	}
}

func TestCodesProveNoMarkHoweverTheyVary(t *testing.T) {
	for _, heading := range []string{"Status code", "Alarm", "Code", "Firmware", "SW version", "Step id"} {
		expect(t, "time;"+heading+";v\n"+rowsOf(50, func(i int) string {
			return fmt.Sprintf("%s;%d.%d;1,%d", when(i), 1+i*i/7%6, 1+i*i*i/11%5, 100+i)
		}), Options{SkipTagCheck: true}, "!--decimal")
	}
}
