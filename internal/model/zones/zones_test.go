package zones

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestZonesHaveTheirLatestRulesAndTheirHistory(t *testing.T) {
	for name, want := range map[string]string{
		"America/Vancouver": "2027-01-05T12:00:00-07:00", "America/Edmonton": "2027-01-05T12:00:00-06:00", "America/Winnipeg": "2027-01-05T12:00:00-05:00",
		"Africa/Casablanca": "2027-01-05T12:00:00Z", "Europe/Vienna": "2050-07-01T12:00:00+02:00", "Europe/Oslo": "1962-07-01T12:00:00+02:00",
	} {
		zone, err := Parse(name)
		if err != nil {
			t.Fatal(err)
		}
		if at, _ := time.Parse(time.RFC3339, want); at.In(zone).Format(time.RFC3339) != want {
			t.Errorf("%s has %v, want %s", name, at.In(zone), want)
		}
	}
}

func TestEveryZoneOpensAndTheDocsNameTheirRelease(t *testing.T) {
	all, err := files()
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range all.File {
		if _, err := Parse(file.Name); err != nil {
			t.Error(err)
		}
	}
	if page, err := os.ReadFile("../../../docs/reference/http-api.md"); !strings.Contains(string(page), "release "+all.Comment+" of the IANA") {
		t.Errorf("the docs do not name release %q: %v", all.Comment, err)
	}
}
