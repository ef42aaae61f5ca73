// Package zones gives every node the same time zones, whatever rules its machine has.
package zones

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"sync"
	"time"
)

// archive is the IANA database, which is in the public domain. Its comment names the release. Package time would prefer the machine's.
// To update it, unpack Debian's newest tzdata (apt-get download tzdata; dpkg-deb -x), and run scripts/zones.sh on its usr/share/zoneinfo.
//
//go:embed zoneinfo.zip
var archive string

var (
	files    = sync.OnceValues(func() (*zip.Reader, error) { return zip.NewReader(strings.NewReader(archive), int64(len(archive))) })
	byOffset = regexp.MustCompile(`^[+-]\d\d:\d\d$`)
)

// Parse reads a name such as Europe/Vienna, or an offset such as +01:00.
func Parse(name string) (*time.Location, error) {
	if t, err := time.Parse("-07:00", name); err == nil && byOffset.MatchString(name) {
		_, seconds := t.Zone()
		return time.FixedZone(name, seconds), nil
	}
	if name == "UTC" {
		return time.UTC, nil
	}
	all, err := files()
	if err != nil {
		return nil, err
	}
	rules, err := fs.ReadFile(all, name)
	if err != nil {
		return nil, fmt.Errorf("%.64q is neither a zone such as Europe/Vienna nor an offset such as +01:00", name)
	}
	return time.LoadLocationFromTZData(name, rules)
}
