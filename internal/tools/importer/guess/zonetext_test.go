package guess

import (
	"testing"
	"time"
)

func FuzzZoneText(f *testing.F) {
	for _, s := range []string{"Time zone (IANA): Europe/Berlin", "TimeUTC+1 [dd.mm.yy]", "Offset from GMT", "From 10:00+02:00, New York time"} {
		f.Add(s, "-05:00")
	}
	f.Fuzz(func(t *testing.T, cell, beside string) {
		heading, _ := readZone(cell, inHeading)
		for _, s := range append(titleZones(sample{{Cells: []string{cell, beside}}}), heading) {
			if s.zone != nil && (s.local || offsetAt(winter, s.zone).Abs() > 19*time.Hour) {
				t.Errorf("%q read as %+v", cell, s)
			}
		}
	})
}
