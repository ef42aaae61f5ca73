package importer

import (
	"strings"
	"testing"
)

func TestATableStoresNothingWhereverItIsCut(t *testing.T) {
	const rows = "@\"2024-01-01T00:00:00Z\",1234.25\n@2024-01-02T00:00:00Z,2\n@2024-01-03T00:00:00Z,3\n@\"2024-01-04T00:00:00Z\",45\n"
	for table, opts := range map[string]Options{
		"time,power\n" + strings.ReplaceAll(rows, "@", ""):                     {},
		"site,time,power\n" + strings.ReplaceAll(rows, "@", "N,"):              {TagColumns: []string{"site"}},
		"name,site,time,mean\n" + strings.ReplaceAll(rows, "@", "power,N,"):    {TagColumns: []string{"site"}, NameColumn: "name"},
		"name,_measurement,time,value\npower,m,2024-01-01T00:00:00Z,1234.25\n": {},
	} {
		f := newFakeCluster(t)
		for end := range len(table) {
			if _, err := f.load(t, table[:end], opts); err == nil || len(f.points) > 0 {
				t.Fatalf("%q stored %s, with the error %v", table[:end], f, err)
			}
		}
		if report := must(f.load(t, table, opts)); report.Refused > 0 || report.Points != strings.Count(table, "\n")-1 {
			t.Errorf("%q stored %s", table, f)
		}
	}
}

func TestAFileThatQuotesEveryTimeHasNoMarks(t *testing.T) {
	const rows = "time,v\n\"2024-01-01T00:00:00Z\",1\n\"2024-01-02T00:00:00Z\",2\n"
	expect(t, rows, Options{}, twoDays)
	expect(t, rows+"End of report\n", Options{}, twoDays)
	expect(t, rows+"\"2024-01-03T00:00:00Z\",3", Options{}, twoDays+day3+"3")
}
