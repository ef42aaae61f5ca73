package importer

import (
	"fmt"
	"testing"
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
