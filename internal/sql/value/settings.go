package value

import "time"

// Settings is all that a statement's answer depends on, beside its tables. The zero Settings is in UTC.
type Settings struct {
	Zone           *time.Location
	Now            int64 // what now() gives, in microseconds from 1970
	User, Database string

	// Show gives a parameter of the connection, as SHOW does. It may be nil.
	Show func(name string) (string, error)
	// Names is for regclass and its like. Without it they are read and written as numbers.
	Names Names
}

// Names translates between the OIDs and names of what a catalogue holds. The type is Regclass or its like.
type Names interface {
	NameOf(t Type, oid int64) (string, bool)
	OIDOf(t Type, name string) (int64, error)
}

// Location is Zone, or else UTC.
func (s *Settings) Location() *time.Location {
	if s == nil || s.Zone == nil {
		return time.UTC
	}
	return s.Zone
}
