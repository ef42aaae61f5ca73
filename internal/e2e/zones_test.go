package e2e

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Go looks for a zone's rules in $ZONEINFO and then on the machine. Here they say that Vienna keeps the time of Tokyo.
func TestZonesDoNotDependOnTheMachine(t *testing.T) {
	rules, dir := must(zip.OpenReader("../model/zones/zoneinfo.zip")), t.TempDir()
	defer func() { _ = rules.Close() }()
	if err := os.Mkdir(filepath.Join(dir, "Europe"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "Europe", "Vienna"), must(fs.ReadFile(rules, "Asia/Tokyo")), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("ZONEINFO", dir)
	s := newSite(t, 1)
	s.writeSeconds("farm", "m v=1 90000")
	s.wantRows("farm", map[string]string{
		`SELECT sum(v) FROM m WHERE time < 30h GROUP BY time(1d) tz('Europe/Vienna')`:                 "[[82800 1]]",
		`SELECT * FROM (SELECT sum(v) FROM m WHERE time < 30h GROUP BY time(1d) tz('Europe/Vienna'))`: "[[82800 1]]",
	})
	text := s.postInflux(s.URLs()[0]+"/api/v1/aggregate", `{"series": ["v"], "every": "1d", "timezone": "Europe/Vienna", "functions": ["sum"]}`)
	if !strings.Contains(string(text), `"t":[82800000000000]`) {
		t.Errorf("got %s", text)
	}
}
