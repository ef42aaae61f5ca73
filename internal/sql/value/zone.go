package value

import (
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // a machine may have no zones of its own
)

var posixZone = regexp.MustCompile(`^(?:(?i:UTC|GMT)|<[-+\w:]+>)?([-+]?)(\d\d?)(?::([0-5]\d))?$`)

// ParseZone reads a zone as AT TIME ZONE does: a name such as Europe/Oslo, or an offset in the form of POSIX,
// in which +01:00 is west. Abbreviations such as CET are refused, as PostgreSQL reads them in two ways.
func ParseZone(name string) (*time.Location, error) {
	if upper := strings.ToUpper(name); upper == "UTC" || upper == "Z" || upper == "GMT" {
		return time.UTC, nil
	}
	if m := posixZone.FindStringSubmatch(name); m != nil && digits(m[2]) < 24 {
		return time.FixedZone(name, int(-signOf(m[1])*(digits(m[2])*3600+digits(m[3])*60))), nil
	}
	if strings.Contains(name, "/") {
		if zone, err := time.LoadLocation(name); err == nil {
			return zone, nil
		}
	}
	return nil, Errorf(FeatureNotSupported, "the time zone %q is not supported: name it as in Europe/Oslo", name)
}

// offsetAt is how many microseconds the zone's clocks are ahead of UTC at an instant.
func offsetAt(instant int64, zone *time.Location) int64 {
	_, seconds := time.UnixMicro(instant).In(zone).Zone()
	return int64(seconds) * MicrosPerSecond
}

// ToLocal makes a Timestamp of a Timestamptz.
func ToLocal(instant int64, zone *time.Location) int64 { return instant + offsetAt(instant, zone) }

// FromLocal makes a Timestamptz of a Timestamp. A time that the clocks skipped is read with the offset from before,
// and one that they repeated with the offset from after, as in PostgreSQL.
func FromLocal(local int64, zone *time.Location) int64 {
	before, after := offsetAt(local-MicrosPerDay, zone), offsetAt(local+MicrosPerDay, zone)
	if offsetAt(local-after, zone) == after {
		return local - after
	}
	return local - before
}
