package value

import "time"

// Settings is all that a statement's answer depends on, beside its tables. The zero Settings is in UTC, and has no limits.
type Settings struct {
	Zone           *time.Location
	Now            int64 // what now() gives, in microseconds from 1970
	User, Database string

	// Show gives a parameter of the connection, as SHOW does. It may be nil.
	Show func(name string) (string, error)
	// Names is for regclass and its like. Without it they are read and written as numbers.
	Names Names

	// Memory, if set, counts what planning and functions make. What is not given back is held until the statement ends.
	Memory Memory
	// Interrupt, if set, returns why the statement must stop, or nil. It must be cheap.
	Interrupt func() error
}

// Take draws on Memory, unless the statement must stop. All work that can be large goes through it or through Stopped.
func (s *Settings) Take(bytes int) error {
	if err := s.Stopped(); err != nil || s == nil || s.Memory == nil {
		return err
	}
	return s.Memory.Take(bytes)
}

// Give undoes Take.
func (s *Settings) Give(bytes int) {
	if s != nil && s.Memory != nil {
		s.Memory.Give(bytes)
	}
}

// Stopped calls Interrupt.
func (s *Settings) Stopped() error {
	if s == nil || s.Interrupt == nil {
		return nil
	}
	return s.Interrupt()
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
