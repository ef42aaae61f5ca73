package importer

import (
	"fmt"
	"strings"
	"testing"
)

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
