package guess

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

func FuzzZoneText(f *testing.F) {
	for _, s := range []string{"Time zone (IANA): Europe/Berlin", "TimeUTC+1 [dd.mm.yy]", "Offset from GMT", "From 10:00+02:00, New York time"} {
		f.Add(s, "-05:00")
	}
	f.Fuzz(func(t *testing.T, cell, beside string) {
		heading, _ := readHeading(cell)
		all := append(readRemarks(remarksOf(&reader.Row{Cells: []string{cell, beside}})), heading)
		if draft, _ := draftZone(all); !isZone(draft) {
			t.Errorf("%q has the draft %q", cell, draft)
		}
		for _, s := range all {
			if hasZone := s.kind == givesZone || s.kind == ofOtherTime; hasZone != (s.zone != nil) || hasZone && offsetAt(winter, s.zone).Abs() > 19*time.Hour {
				t.Errorf("%q read as %+v", cell, s)
			}
		}
	})
}

func isZone(name string) bool {
	_, err := parse.Zone(name)
	return err == nil
}
